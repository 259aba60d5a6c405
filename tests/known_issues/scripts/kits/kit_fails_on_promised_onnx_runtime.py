"""The library promises ONNX Runtime "1.20 or later". On the older of those, a Llama's kit does not load.

Needs `make phone`, and pip with an index, for two wheels of onnxruntime. They go to a temporary folder. About
90 s. --control: only the installed runtime.
"""

from tests.known_issues.rigs import contracts as rig
import torch
import transformers

RELEASES = {20: "1.20.1", 21: "1.21.1", 22: "1.22.0", 23: "1.23.2", 24: "1.24.2"}


async def case(folder):
    promised = [version for minor, version in RELEASES.items() if minor >= rig.oldest_runtime()][:2]
    torch.manual_seed(0)
    sizes = dict(
        vocab_size=150, hidden_size=32, intermediate_size=48, num_hidden_layers=2, num_attention_heads=2
    )
    llama = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes))
    turns = await rig.turns_by_runtime(folder, llama, [None] + promised * (not rig.CONTROL))
    assert turns[None]["status"] == "ok", turns[None]
    if failed := {version: turn for version, turn in turns.items() if turn["status"] != "ok"}:
        turn = next(iter(failed.values()))
        raise rig.Bug(
            f"on ONNX Runtime {', '.join(failed)} the turn ends in {turn['status']}: {turn['message']}"
        )
    return f"{len(turns)} of {len(turns)} runtimes gave a receipt"


rig.run(case)
