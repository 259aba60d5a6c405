# A round stayed open for up to two hours after its CDN shrank

**Found by.** The model of admission. It was what [an earlier fix](jammed-cdn-was-fed-more-phones.md) left.

**How it showed.** After a calm round, the CDN fell to a twentieth of what a round needs. A round of 1,000 with a deadline of 300 s then took 850 s, and 6,500 s at a fortieth. One of 5,000 took 1,500 s.
Behind a CDN with a third of what is needed, a first round of 1,000 counted as little as 35% of what it carried.

**Cause.** A round set out with as many phones as the last round's trips called for. They shared the link evenly, so none finished until nearly all did, and no layer had its quorum.
In the second case the estimate of the trip dipped under the mark for long ones as the first flight came back, and the flight trebled at once.

**Fix.** A round sends scouts first: six quorums, and at least 32. The rest follow when one is back, and fewer if that one was late. Once trips have been long, a round's flight no longer grows.

All figures are from the model with lean files, as means of one to ten seeds. The rounds are of 1,000 unless stated.

| The CDN | Before | Now |
|---|---|---|
| Falls to a half: share of what it carries | 88% | **70%** |
| Falls to a fifth | 51% | 49% |
| Falls to a tenth | 61% | 83% |
| Falls to a twentieth: length of the round | 850 s | 303 s |
| The same for 5,000, with a deadline of 600 s | 1,504 s | 603 s |
| Falls to a fortieth | 6,476 s | 303 s |
| Has a third from the start: the first round's share, in the worst seed | 35% | 77% |
| Is sound: share of the goal | 100% | 100% |
| The length of such a round, with usual phones | 264 s | **279 s** |
| The same for 5,000 | 450 s | **458 s** |
| Is sound, and the median phone needs more than `phone_s`: three rounds | 83%, 83%, 92% | **72%, 72%, 85%** |

**Test.** `tests/simulation/test_capacity.py`: `test_a_round_closes_on_time_when_the_cdn_falls_to_a_small_share_of_what_is_needed`, and `test_behind_a_jammed_cdn_even_a_small_first_round_counts_most_of_what_it_carries`, which had been an expected failure.

**Cost.** The rows in bold. At a half the scouts are on time, and the whole flight then jams the link later than it used to: one seed of three counted 36%. The constants were chosen on these same cases.

**Tries and wrong guesses.** Scouts in a first round too, where no trip is known, cut the mean share at a third from 71% to 56%. With 64 scouts the round at a fortieth took 1,250 s.
While scouts earned growth like any phone, a fifth gave 14%, and an older test fell under its limit.
Letting the flight grow with the share of scouts that are back gave 49% at a fifth, but 59% at a half, and made sound rounds 9% longer. Growth by a quarter or a half after long trips left the worst seed at 64% and 61%.

**A later try at the half, not kept.** Where trips are known, a patch let the flight pass what the schedule needed by only 0.3 for each phone that is back. From `experiments/half_a_cdn.py`:

| The round after a calm one | As it is | With the patch |
|---|---|---|
| The CDN falls to a half: share of what it carries, twelve seeds | 36% to 93%, five under 60% | 84% to 87% |
| Nothing changes: length, four seeds | 219 to 238 s | 238 to 250 s |
| Phones become twice as slow: counted of 1,000, four seeds | 965 to 1,000 | 772 to 902 |
| Three times as slow, one seed | 929 | 442 |

We concluded that longer trips look the same from either cause. That was wrong.

**The fix for the half.** Scouts find the link nearly empty, so the time by which half of them are back shows how slow this round's phones are by themselves. The flight is held to a multiple of what the schedule needs at that pace. With `experiments/half_a_cdn.py`, on ten seeds for the first row:

| The multiple | 1 | 1.25 | 1.6 | 2 |
|---|---|---|---|---|
| The CDN falls to a half | 79% to 87% | 90% to 93% | 85% to 92% | 48% to 93% |
| Nothing changes, s | 296 to 303 | 256 to 295 | 218 to 272 | 218 to 248 |
| Twice as slow | 896 to 994 | 965 to 1,001 | 965 to 1,000 | 965 to 1,000 |
| Three times as slow | 770 | 881 | 929 | 929 |

On ten other seeds 1.5 gave 70% once, and 1.35 gave 87% to 93%, so it is 1.35. **That lengthens a sound round behind a CDN,** here from 219 to 238 s, to 244 to 280 s. The test is `test_a_round_counts_most_of_what_a_cdn_carries_that_has_fallen_to_half`.
