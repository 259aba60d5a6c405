# A comparison's copies were not refilled

**Found by.** A model testing comparisons.

**How it showed.** After `compare --precision int8`, three disks were emptied in turn, each once all nodes were ready. One of the comparison's two manifests was then `not_found`, in 2 runs of 2.

**Cause.** No version lists that manifest, nor the files of a guest from another model. Of the open round's files, nodes refilled only the kit.

**Fix.** They also want the manifests of a waiting comparison, and the files of the open round that those name.

**Test.** `tests/operator/test_experiments.py::test_an_emptied_node_is_ready_only_with_the_copies_that_a_comparison_needs`.

**Cost.** Every node has a guest whole until that round is published.
