# An invitation could show one phone's norms

**Found by.** A model testing [gradient importance](importance-made-training-drift.md), before any release had it.

**How it showed.** One phone trained three layers that stayed below Q. Another phone of its maker read their norms in its invitation, and picked the first one's text out of 40 guesses.

**Cause.** `usual_norms` was the maker's median to three digits, however few phones it was of.

**Fix.** A maker's own median is shown only if it is of five phones, and in steps of 9%. Otherwise the invitation has the usual norm of all makers, if three have one, and else 0.

**Test.** `test_no_invitation_shows_the_norm_of_a_few_phones`, in `tests/learning/test_makers.py`.

**Cost.** A maker with few phones on a layer measures against all makers' norm, which brings back a little of the bias for that maker. A small cluster of one or two makers goes by prices alone.

**Tries and wrong guesses.** Steps of 41% were proposed. They were not run: a maker would stay on one step for many rounds, with an error larger than the differences between makers that had made training drift.

A manifest's clip had [the same leak](a-clip-showed-one-phones-norm.md).
