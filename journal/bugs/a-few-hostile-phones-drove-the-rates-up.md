# A few hostile phones drove the rates up

**Found by.** A model asking whether a hostile phone gains anything through whitening.

**How it showed.** From round 21, 11 of the quarter model's 1,024 phones added a clip's length along each matrix's faintest directions. They belonged to makers at random, so no maker was named. By round 80 the blocks' rates were 5 to 35 times those of a calm run, and the model had lost 30% of its gain. 0.6.0 had the same fault, but under the push whitening lost all of its lead.

**Cause.** Feedback raises a rate while the round's mean points along the trace. At a good rate the honest mean hardly does, either way. A phone that keeps to a direction of its own is soon in the trace, and then votes for a higher rate in every round. The makers' votes bound how large that agreement may be, but feedback goes by its sign. A whitened step magnifies a faint direction, so the push fills more of its trace.

**Fix.** Each receipt already has its update's length along the trace. A phone that is eight deviations from its maker's median phone is a *stray*. Where strays move a layer's mean by more than chance would, feedback [goes by the other phones](../../docs/reference/formulas.md#leans). The update itself still counts, since it was folded on arrival.

These are held-out nats a token, from 4.609, one run each:

| Rule | The phones add | Round 40 | 60 | 80 |
|---|---|---|---|---|
| Whitened | Nothing | 4.161 | 4.091 | 4.038 |
| Whitened, before the fix | A clip | 4.306 | 4.174 | 4.208 |
| 0.6.0 | A clip | 4.302 | 4.203 | 4.196 |
| **Whitened, now** | A clip | 4.166 | 4.092 | **4.040** |
| Whitened, now | 0.45 of it | 4.169 | 4.093 | 4.038 |
| 0.6.0 | 0.2 of it | 4.257 | 4.177 | 4.144 |

```sh
python -m journal.experiments.learning_variants out.jsonl quarter/today+hostile_0.01/phones=1024/rounds=80/score_every=20
```

Add `+strays_count` for the rule before the fix. Under the first form below, no phone was a stray in the 20 calm rounds, and one was in 48 calm rounds with a capped step.

**What else we tried.**

| Option | Result |
|---|---|
| Only cap the agreement, at the other phones' mean or at 0 | 4.078 at round 80. Feedback could no longer vote for a lower rate. |
| That, and no singular value of a whitened step over 1.5 times the median one | 4.177 at round 40, against 4.173 without. We had guessed that the push crowds the honest step out, but the harm was in the rates. |
| Measure strays from the median of all phones | 4.038, and the same with 0.2 of a clip. But a whole maker then counts as strays, and two tests of the makers' votes failed. |

**What remains.** The servers see a phone only through a sample of the trace's signs, and not at all under masks. On a quadratic model, two pushes stayed under the bound and still took a whitened layer's rate to its most, or nearly: one on a single weight, and one of a twentieth of the clip. Both were along a direction in which no honest phone ever pushes back. One such phone cost the others under 1% of their gain while it pushed, and two on a single weight cost 3%. We did not measure the rounds after such a push ends.

**Test.** `tests/learning/test_hostile_phones.py`.
