# On Kubernetes no kit could be stored

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** In the operator's pod `layerfold kit` said that it needs torch. Outside, it cannot reach the storage nodes.

**Cause.** One command both made the kit and stored it.

**Fix.** `kit --from FILE` stores what `kit --out` wrote elsewhere. The pod cannot run a kit to check it, so the file notes its own digest and one of the model's layout and assets, and a damaged kit or another model's is refused. Putting the extra in the image would have given every server PyTorch.

**Test.** `test_a_kit_from_a_file_needs_no_extra_and_must_be_whole_and_this_models` in `tests/operator/test_kits.py`.

**Cost.** None.
