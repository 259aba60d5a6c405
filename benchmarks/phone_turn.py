"""A turn's cost in the phone library, beside the `Trainer`'s, on one core. `make phone` builds the library.

python -m benchmarks.phone_turn [--json] [--runs 3] [--spare-mb 72] [MODEL ...]

A turn scores four batches of 128 tokens, chooses six layers by gradient importance from all of them, takes
four steps, and packs. Each run has other text and another draw, and the two sides alternate. Only the
library's time includes starting, checking hashes, loading and syncing its body. The `Trainer` computes no
block twice. `time_over_trainer` is a model's median, and the other figures are the worst run's.

Each model then takes two whole turns through a cluster, with a first download. `peak_mb` covers those too.
"""

import argparse
import asyncio
import json
import os
import statistics
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
import transformers

from benchmarks.phone_task import Task, Version, deltas_in, distance
from benchmarks.phone_whole import whole_turns
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.protocol.messages import Profile
from layerfold.protocol.scores import BASE
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.sim.standin import model as standin

MODELS = "standin", "distilbert/distilgpt2", "HuggingFaceTB/SmolLM2-135M"
TOKENS, STEPS, LAYERS = 128, 4, 6


def prepare(name, folder, count):
    """The version, and `count` batches."""
    if name == "standin":
        module = standin.StandIn(shape := standin.Shape())
        sequences = TOKENS // shape.context
        batches = np.random.default_rng(1).integers(shape.words, size=(count, sequences, shape.context + 1))
        sizes = {"sequences": sequences, "window": shape.context}
        return Version(folder, standin.checkpoint(module), module, module, **sizes), [*torch.tensor(batches)]
    options = {"dtype": torch.float32, "attn_implementation": "eager"}
    module = transformers.AutoModelForCausalLM.from_pretrained(name, **options)
    text = " ".join(" ".join(topics.values()).split()[: count * TOKENS])
    tokens = transformers.AutoTokenizer.from_pretrained(name)(text, verbose=False).input_ids
    checkpoint = open_checkpoint(name, Patterns(), {})
    version = Version(
        folder, checkpoint, module, lambda ids: module(ids, use_cache=False).logits, window=TOKENS
    )
    module.set_attn_implementation("sdpa")  # As an app has it.
    return version, [*torch.tensor(tokens[: count * TOKENS]).view(count, 1, TOKENS)]


def measure(version, task, usual):
    done = version.in_library(task)
    start = time.perf_counter()
    score, deltas = version.in_trainer(task)
    encode_update(version.layout, deltas, STEPS, "factored", {BASE: score})
    seconds = time.perf_counter() - start
    assert done.status == "ok", done.message
    sent = UpdateFormat(version.layout, LAYERS).parse(done.body)
    assert sent.layers.keys() == deltas.keys() and abs(sent.report[BASE].loss - score.loss) < 1e-3
    unpacked = version.in_library(replace(task, invitation=version.invitation(usual_norms=usual))).body
    return {
        "peak_mb": done.costs["peak_bytes"] / 1e6,
        "time_over_trainer": done.costs["seconds"] / seconds,
        "delta_error": distance(deltas_in(version.layout, unpacked), deltas),
        "read_mb": done.costs["read_bytes"] / 1e6,
        "written_mb": done.costs["written_bytes"] / 1e6,
        "seconds": done.costs["seconds"],
        "trainer_seconds": seconds,
    }


def runs_of(name, folder, options):
    version, batches = prepare(name, folder, STEPS * (2 * options.runs + 1))
    sets = (batches[start : start + STEPS] for start in range(0, len(batches), STEPS))
    every = version.trainer.train(next(sets), range(len(version.layout.layers)))
    usual = [np.linalg.norm(every.pop(index)) for index in sorted(every)]
    invitation = version.invitation(usual_norms=usual, wire="int4", factors=True)
    runs, cores = [], os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    for seed in range(options.runs):
        task = Task(invitation, Profile(LAYERS), next(sets), next(sets), seed=seed)
        task.spare_memory_bytes = options.spare_mb << 20
        runs.append(result := measure(version, task, usual))
        print(name, *(f"{key} {value:.4g}" for key, value in result.items()), sep="  ", file=sys.stderr)
    os.sched_setaffinity(0, cores)
    whole = asyncio.run(whole_turns(version, task, folder))
    print(name, whole, file=sys.stderr)
    return runs, whole


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="*", default=MODELS)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--spare-mb", type=int, default=Task.spare_memory_bytes >> 20)
    parser.add_argument("--json", action="store_true")
    options, runs, whole = parser.parse_args(), {}, {}
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    for name in options.models:
        with tempfile.TemporaryDirectory() as folder:
            runs[name], whole[name] = runs_of(name, Path(folder), options)

    def worst(key, of_runs=max):
        return max(of_runs(run[key] for run in each) for each in runs.values())

    summary = {key: worst(key) for key in ("peak_mb", "delta_error", "read_mb", "written_mb")}
    peaks = (turn["peak_mb"] for turns in whole.values() for turn in turns.values())
    summary["peak_mb"] = max(summary["peak_mb"], *peaks)
    summary["time_over_trainer"] = worst("time_over_trainer", statistics.median)
    if options.json:
        print(json.dumps(summary | {"runs": runs, "whole_turns": whole}))
    else:
        print(*(f"{key} {value:.4g}" for key, value in summary.items()), sep="\n")


if __name__ == "__main__":
    main()
