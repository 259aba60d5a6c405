# A model that nobody served hid all metrics, or passed for training

**Found by.** A model reviewing the aggregator, which then showed it on real servers.

**How it showed.** With the first model too large for `memory_gb`, `/metrics` said that the ledger was down, and had no series of the model that trained. Any other such model was listed as training, and not stalled.

**Cause.** The cluster's metrics came from the first model's status. The list believed a model's members, whom nobody was left to fence.

**Fix.** Metrics and `holders list`, which had failed too, come from the oldest model that the server can serve. A model that it cannot join is stalled unless some member has beaten within a minute. `layerfold_open_uploads` counts every model.

**Test.** `test_metrics_and_the_list_tell_of_every_model_though_nobody_serves_the_first` in `tests/aggregator/test_several_models.py`.

**Cost.** Not measured.
