"""The layers that the phone library plans for a memory, its peak, and its estimate of the energy.

python -m journal.experiments.planned_memory

The model has the shape of distilgpt2 and random weights, since only the shape decides the costs.
"""

import tempfile
from pathlib import Path

import torch
import transformers

from benchmarks.phone_task import Task, Version, run
from benchmarks.phone_turn import STEPS, TOKENS
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.protocol.messages import Profile
from layerfold.protocol.update import UpdateFormat

with tempfile.TemporaryDirectory() as folder:
    config = transformers.GPT2Config(n_layer=6, attn_implementation="eager")
    module = transformers.GPT2LMHeadModel(config).eval()
    module.save_pretrained(saved := Path(folder, "model"))
    checkpoint = open_checkpoint(str(saved), Patterns(), {})
    version = Version(
        Path(folder), checkpoint, module, lambda ids: module(ids, use_cache=False).logits, window=TOKENS
    )
    batches = list(torch.randint(config.vocab_size, (2 * STEPS, 1, TOKENS)))
    task = Task(version.invitation(wire="int4"), Profile(6), batches[:STEPS], batches[STEPS:])
    described = task.described(version.folder, version.kit_name, Path(folder, "body"))
    del described["luck"]
    devices = [{"memory_bytes": megabytes * 10**6} for megabytes in (75, 90, 120, 160, 250)]
    for joules in 1, 12, 14, 15, 16, 17:
        devices.append({"memory_bytes": 120 * 10**6, "flops_per_joule": 2e10, "battery_joules": joules})
    for device in devices:
        done = run(described | device)
        layers = done.status == "ok" and list(UpdateFormat(version.layout, 6).parse(done.body).layers)
        print(device, layers or done.message, f"peak {done.costs['peak_bytes'] / 1e6:.0f} MB", flush=True)
