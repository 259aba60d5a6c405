# A clip showed one phone's norm

**Found by.** A model testing [the same leak in invitations](invitations-showed-one-phones-norms.md).

**How it showed.** One phone trained a layer that stayed below Q. The next manifest's clip for it was three times that phone's norm, to the last bit, so any phone could test a guess at its text.

**Cause.** The usual norm was a median however few phones it was of. And a lower median of any number of phones is still exactly one phone's norm.

**Fix.** A layer's votes count once five phones have sent it something, or Q if that is fewer, since Q phones are published as a step anyway. The result is rounded to steps of 9%, as invitations are. It is rounded as it is stored, so a round that an upgrade interrupts keeps its clip.

**Test.** `test_no_clip_shows_the_norm_of_a_few_phones_or_any_norm_exactly`, in `tests/learning/test_makers.py`.

**Cost.** A clip is up to 4.5% from three medians. A layer with too few phones has the clip of an unmeasured one.

**Tries and wrong guesses.** The expected failure asked only about a lone phone. A least number of phones would have passed it, and left the exact match. The bound that other layers set on a thin one had to lose those votes too.

**Still open.** A model following the manual as a new customer showed that the five phones are counted over all makers, while the median is over makers. With five phones of one maker and one of another, the clip followed the lone phone's norm to 3%.
Dropping thin makers' votes does not end it: makers with four phones and one are both thin, and a lone honest vote is what holds a faulty maker's back. Pooling the phones would let one maker set the clip. We tried neither.
`test_no_clip_follows_the_norm_of_a_makers_only_phone` in `tests/known_issues/test_privacy_gaps.py` shows it.
