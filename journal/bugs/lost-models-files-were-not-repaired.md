# Swapping disks one at a time erased a lost model

**Found by** a model testing backup, restore and rescue.

**How it showed.** The rescue said that its files were kept. After three swaps, each with all nodes ready, `export --without-ledger` found nothing. A backup had succeeded without naming it.

**Cause.** Nodes refill only what the ledger lists, and it listed nothing of a lost model.

**Fix.** The rescue writes entries for what is left of it. Nodes mend and refill those and sweep nothing, and `nodes retire` counts them. `init --from` takes the newest whole one, whichever nodes answer. `backup` names the model as left out.

**Test.** `test_an_emptied_node_refills_a_lost_models_files` in `tests/operator/test_coming_back.py`.

**Cost.** No backup holds a lost model, and one that release 0.5.0 lost has no entries.
