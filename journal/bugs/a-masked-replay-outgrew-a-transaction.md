# A masked replay outgrew a transaction

**Found by** a model testing the system's limits.

**How it showed.** A masked model had 1,024 layers and nine makers. After one crash, every new incarnation died of "the transaction is too large". The sealed round was never published, and `end-round` did not help.

**Cause.** One transaction lists all of an aggregator's stored sums, and its replay's beside them. A plain layer has at most three parts, and the limits were sized for that. A masked layer had one for each maker, and more for full cells.
By arithmetic, a dozen makers would have stopped a commit of such a model with no crash at all.

**Fix.** A model's masked sums are stored in at most 3,072 parts, as the largest plain model's are. Past its share of those, a layer stores several of its parts in one blob. A part is only a run of cells, so no reader changes.

**Test.** `test_a_model_of_many_layers_lists_no_more_parts_than_the_largest_plain_one` in `tests/masks/test_cells.py`.

**Cost.** A change to one cell rewrites those that share its blob. With nine makers that begins at about 180 layers. Sums that an aggregator of 0.7.0 stored are listed as they were.
