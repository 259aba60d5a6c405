"""What a release in 8 bits costs a real model: `python -m benchmarks.release_in_8_bits distilgpt2`.

The model goes through a cluster to the real client. Its export must hold the same weights, and is what is
scored against the original, on held-out text.
"""

import argparse
import asyncio
import json
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

from benchmarks.study import subjects
from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator import fragility
from layerfold.operator.export import export
from layerfold.protocol import tokens
from layerfold.sim.bench.local import round_settings

SOURCES, WINDOWS, TOKENS = ("brown", "overheard", "tweets"), 32, 128


async def shipped(model, scratch):
    folder = Path(transformers.utils.cached_file(subjects.HUB[model], "model.safetensors")).parent
    checkpoint, _ = fragility.marked(open_checkpoint(str(folder), Patterns(), {}))
    async with LocalCluster(scratch / "cluster", 1, 1, ledger="sqlite") as cluster:
        await cluster.init(checkpoint, round_settings(100, None, {}))
        await cluster.operator.release(0, precision="int8")
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
        async with Client(cluster.urls, token) as phone:
            got = await phone.download((await phone.release()).target)
        await export(got.manifest, cluster.operator.file, scratch / "export", "int8")
    module = transformers.AutoModelForCausalLM.from_pretrained(scratch / "export").eval()
    for spec in (spec for layer in got.manifest.layout.layers for spec in layer.tensors):
        assert np.array_equal(module.state_dict()[spec.name], got.tensors[spec.name])
    return module, got.manifest


@torch.no_grad()
def scores(model, lean):
    """By window: the loss in float32, its rise, the divergence, and how often the first choice stays."""
    exact, rng = subjects.load(model), np.random.default_rng(0)
    for source in SOURCES:
        for text in torch.from_numpy(
            subjects.windows(subjects.tokens(model, source)[1], WINDOWS, TOKENS, rng)
        ):
            given, wanted = text[None, :-1], text[1:]
            old, new = exact.logits(given)[0].log_softmax(-1), lean(given).logits[0].log_softmax(-1)
            before, after = (torch.nn.functional.nll_loss(one, wanted) for one in (old, new))
            same = (old.argmax(-1) == new.argmax(-1)).float().mean()
            yield before, after - before, (old.exp() * (old - new)).sum(-1).mean(), same


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=subjects.HUB)
    model = parser.parse_args().model
    with tempfile.TemporaryDirectory() as scratch:
        lean, manifest = asyncio.run(shipped(model, Path(scratch)))
        rows = np.array(list(scores(model, lean)), float)
    figures = dict(
        zip(("float32_nats", "added_nats", "divergence_nats", "same_top_1"), rows.mean(0), strict=True)
    )
    figures["added_nats_standard_error"] = rows[:, 1].std(ddof=1) / len(rows) ** 0.5
    for precision in "average", "int8":
        figures[f"{precision}_mb"] = sum(file.size_bytes for file in manifest.layer_files(precision)) / 1e6
    figures["frozen_mb"] = manifest.frozen.size_bytes / 1e6
    print(json.dumps({"model": model} | {name: round(value, 5) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
