# A clip showed one phone's norm

**Found by.** A model testing [the same leak in invitations](invitations-showed-one-phones-norms.md).

**How it showed.** One phone trained a layer that stayed below Q. The next manifest's clip for it was three times that phone's norm, to the last bit, so any phone could test a guess at its text.

**Cause.** The usual norm was a median however few phones it was of. And a lower median of any number of phones is still exactly one phone's norm.

**Fix.** A layer's votes count once five phones have sent it something, or Q if that is fewer, since Q phones are published as a step anyway. The result is rounded to steps of 9%, as invitations are. It is rounded as it is stored, so a round that an upgrade interrupts keeps its clip.

**Test.** `test_no_clip_shows_the_norm_of_a_few_phones_or_any_norm_exactly`, in `tests/learning/test_makers.py`.

**Cost.** A clip is up to 4.5% from three medians. A layer with too few phones has the clip of an unmeasured one.

**Tries and wrong guesses.** The expected failure asked only about a lone phone. A least number of phones would have passed it, and left the exact match. The bound that other layers set on a thin one had to lose those votes too.

## The second time

**How it showed.** A model following the manual as a new customer saw that the five phones were counted over all makers, while the median is over makers. Beside 20 phones of one maker, the next clip was 2.94 to 3.10 times the norm of another's only phone.
The same vote set the bound on every other layer, the invitation's `usual_norms` for small makers, and the usual examples, which any phone can read in its own weight.

| Way | Why not, or why |
|---|---|
| Drop the votes of makers with under five phones | Nine makers with two phones each on a low layer would have no clip, and one large faulty maker would have the only vote. |
| One median over all phones | The largest maker sets the clip. |
| Keep the votes where there are three or more | A lone phone between two makers is then the median. |
| Small makers vote for the median of all their phones | No vote is of fewer than five phones. But a faulty maker with four of seven gets three votes. |
| The same, and among three or more makers one that is over ten times away adds its whole powers of ten | Chosen. A fault is outvoted to within ten times, and only such an outlier's order of magnitude can show. |

**Fix.** Votes are made showable before anything is computed from them, so the bound from other layers needs no rule of its own. A layer below Q also states no `damping`, which three phones could set.

**Test.** `test_nothing_that_phones_read_follows_one_phones_norm_or_examples`, in `tests/learning/test_makers.py`.

**Cost.** Up to four phones of small makers on a layer have no say, even against a faulty maker. That maker is still bounded by the other layers' votes.

**What remains without a budget.** A median of five is still the middle phone's norm, to 4%, between its neighbours'. And a manifest states the weight and the hash of a layer's total even for one phone.
We kept those, because they are how an auditor checks that an update to a layer below Q was counted exactly once. Only a budget gives a guarantee.
