"""An adapter's kit holds the whole base. Nothing asks whether it fits, and one download passes `memory_gb`.

The base has 266 million values. The control's has 5 million. Needs `make phone`, the `kit` extra, peft, 6 GB
of memory and 4 GB of disk.
"""

import re
from pathlib import Path

import psutil
from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, say, tiny, word_tokenizer

MEMORY_GB = 0.7


def adapter_in(folder):
    import peft
    import torch

    base = tiny(1000 if CONTROL else 260_000, hidden_size=512).to(torch.bfloat16)
    base.name_or_path = str(saved(folder / "base", base))
    module = peft.get_peft_model(base, peft.LoraConfig(task_type="CAUSAL_LM"))
    return saved(folder / "adapter", module, word_tokenizer()[0])


async def case(folder):
    adapter = adapter_in(folder)
    async with Rig(folder, aggregator_settings={"memory_gb": MEMORY_GB, "commit_interval_s": 0.1}) as rig:
        await rig.init(adapter, "recipe.window=16")
        made = await rig.cli("kit", check=False)
        if made.refused and "memory" in made.err and not CONTROL:
            return f"`kit` refused: {made.why}"
        assert not made.status, made.err
        say(made.out)
        turn = await rig.native(batches=[[[3, 4, 5, 6]]])
        server = next(each for each in psutil.Process().children(True) if "aggregator" in each.cmdline())
        peak_gb = (
            int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1]) * 1024 / 1e9
        )
        is_warned = "memory" in (await rig.cli("status", check=False)).out
    told = f"after one phone's turn ({turn['status']}) the aggregator has peaked at {peak_gb:.2f} GB of {MEMORY_GB}"
    if peak_gb > 1.1 * MEMORY_GB:
        raise Bug(f"`kit` passed, and {told}. `status` {'warns' if is_warned else 'says nothing'}")
    assert turn["status"] == "ok", turn
    return told


run(case)
