# No backup held a lost model

- **Found by** a model testing recovery.
- **How it showed.** After a rescue, the weights of a model that the ledger had forgotten were only on the nodes. The loss of those would have ended them.
- **Cause.** A backup's index needs records that such a model lacks.
- **Fix.** A backup copies its newest whole weights to `lost/`, laid out as on a node's disk, where `export --disk` reads them.
- **Test.** `test_an_emptied_node_refills_a_lost_models_files` in `tests/operator/test_coming_back.py`.
- **Cost.** Each backup copies them again, until the model is deleted. Not measured. A restore does not bring it back, and one that release 0.5.0 gave up has no list of versions, and is not saved.
