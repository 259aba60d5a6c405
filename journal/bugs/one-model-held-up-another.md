# One model held up another

A model testing several models on real servers found these, before any release. Each has a test in `tests/aggregator/test_several_models.py`.

| What happened | Cause | Fix |
|---|---|---|
| A phone that offered two models, with a token for the second, got the final answer `forbidden`: 215 times in one server's start. | A token that could not be checked from memory went to the first offer, which then read the ledger and answered for itself alone. | Read first, and then choose. The same goes for a model that the server has yet to hear of. |
| A phone that was invited by a private model was told to stay away for up to three days, though its plain model wanted it in 2 s. | The rest between private turns was added to the phone's one clock. | No rest is added if it offers another model. |
| After a restart an experiment had the memory, and a production model stayed out. | Models took their parts in the order of a race. | Each waits up to `fence_after_s` for the older ones. |
| With the first model's manifest lost, no new phone could use any model. | `/v1/info` was the first model's to answer, and it has the keyring. | Any model that can gives it. |

The first two have one root: the desk of one model answered as if the phone had no other.

**Cost.** It was not recorded.
