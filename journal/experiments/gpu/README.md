# A simulator for rival rules of learning

It plays federated rounds with PyTorch, under the product's own `Policy`, with many more switches than the product has. [Large rounds](../../large-rounds.md) and [whitening](../../whitening.md) have its results. Nothing in the product, its tests or its demo uses it.

**It was written for a GPU, and has never run on one.** All of its results so far are from a CPU.

| File | Job |
|---|---|
| `job.py`, `plans.py` | The switches, and the lists of runs. |
| `run.py`, `steps.py` | One run, and the servers' rival steps. |
| `model.py`, `fused.py`, `pythia.py`, `pretrain.py` | The phones' models. `fused.py` has the Triton kernels. |
| `prepare.py`, `text.py` | Pack a model and its text into under 50 MB, and deal the text out. |
| `main.py`, `cpu.py` | Play a plan on a GPU, or on a CPU with the study's C kernel. |
| `served.py`, `makers.py` | On a CPU: pythia under the product's own step, and the makers' share of a mean's noise. |
| `check.py` | On a CPU, compares gradients and steps with the product's. On a GPU, compares the kernels with plain PyTorch. |
| `product.py`, `evidence.py` | Load the policy without its compiled parts, and keep each round's leans. |

Run these in this folder, with the repository's root and `src` on `PYTHONPATH`. A machine with a GPU needs only PyTorch, Triton, `msgspec` and `ml_dtypes`.

```sh
python check.py
python cpu.py out.jsonl proxy              # about four core-minutes a run
python prepare.py quarter DATA             # or standin, or pythia
python main.py DATA OUT confirm 7 300      # seven workers, for 300 s. SMOKE=1 plays a few tiny rounds.
```

On a CPU, its Muon, whitened and Adam steps matched the product's to 2e-5, and a phone's delta matched to 3e-4 or better.

On a GPU, play `confirm` first: its `today`, which is the rule of 0.6.0, should end near 3.615. Then play `standin` and `pythia`, which compare that rule with `step="product"`. The plans `first`, `confirm`, `standin` and `pythia` have not been played.
Its pythia has a cut vocabulary and rounded weights. Its head needs a rate near 4e-6: the plan `pythia-duel` had 1e-4, and gained nothing.
