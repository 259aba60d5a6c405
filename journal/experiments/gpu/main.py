"""Plays a plan of `plans.py` on a GPU, or with $SMOKE a few tiny rounds of it on a CPU. README.md says more.

python main.py DATA OUT PLAN WORKERS SECONDS
"""

import dataclasses
import gc
import json
import multiprocessing
import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import model as nn
import numpy as np
import plans
import pretrain
import pythia
import text
import torch
from job import Job
from run import Run, tensor

SMOKE = bool(os.environ.get("SMOKE"))
MOST_WINDOWS = {"quarter": 2560, "standin": 1280, "pythia": 512}
"""In one pass through the model."""


def load(job, data, scratch, windows):
    """The model and its first weights."""
    if job.model == "pythia":
        return pythia.load(data, windows)
    path = data / "weights.pt"
    if job.model == "standin":
        path = scratch / "weights.pt"
        try:
            path.with_suffix(".claim").touch(exist_ok=False)
        except FileExistsError:
            for _ in range(900):
                time.sleep(0 if path.exists() else 0.1)
        else:
            found = pretrain.pretrained(256, text.tokens(scratch, "generic"), *([(2, 2), 4] if SMOKE else []))
            torch.save(found, path.with_suffix(".part"))
            path.with_suffix(".part").replace(path)
    start, embedding = torch.load(path, map_location=nn.DEVICE)
    model = nn.StandIn(nn.Shape(embedding.shape[1], words=len(embedding) - nn.T), windows)
    model.embedding.copy_(embedding)
    return model, start


def work(data, out, scratch, plan, turn, began_s, deadline_s):
    streams = [tensor(text.tokens(scratch, maker), torch.int16) for maker in range(text.MAKERS)]
    held_out = tensor(text.tokens(scratch, "held_out"), torch.long).view(-1, nn.T + 1)[:: 256 if SMOKE else 1]
    jobs, loaded, failures = list(plans.PLANS[plan].items()), {}, 0
    while time.time() < deadline_s - 10 and failures < 3:
        with turn.get_lock():
            index, turn.value = turn.value, turn.value + 1
        if index >= len(jobs):
            return
        name, changes = jobs[index]
        job = dataclasses.replace(Job(**changes), **({"phones": 16, "rounds": 5} if SMOKE else {}))
        total = job.phones * job.windows
        most = min(total // 2 if job.choice == "all" else total, MOST_WINDOWS[job.model] if nn.GPU else 32)
        sizes = range(most // job.windows * job.windows, 0, -job.windows)
        windows = next(each for each in sizes if total % each == 0)
        try:
            if windows not in loaded:
                loaded.clear()
                gc.collect()
                torch.cuda.empty_cache()
                loaded[windows] = load(job, data, scratch, windows)
            run = Run(job, *loaded[windows], streams, held_out)
            found = run.train(deadline_s)
            with open(out / f"{plan}.jsonl", "a") as file:
                file.write(json.dumps({"name": name, "job": changes} | found, separators=(",", ":")) + "\n")
            if run.evidence:
                np.save(scratch / f"evidence {name}", np.array(run.evidence, np.float16))
            last = max(found["loss"])
            print(
                f"{time.time() - began_s:.0f} s, {found['seconds']:.0f} s, {name}, {last}:",
                *found["loss"][last],
                flush=True,
            )
        except Exception:
            failures += 1
            print(name, "failed", traceback.format_exc()[-900:], flush=True)
        run = None
        gc.collect()
        torch.cuda.empty_cache()


def main(data, out, plan, workers, seconds):
    spawn, now_s = multiprocessing.get_context("spawn"), time.time()
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        text.unpack(Path(data), scratch)
        arguments = Path(data), Path(out), scratch, plan, spawn.Value("i", 0), now_s, now_s + float(seconds)
        started = [spawn.Process(target=work, args=arguments) for _ in range(int(workers))]
        for each in started:
            each.start()
        for each in started:
            each.join()
        if evidence := {path.stem: np.load(path) for path in scratch.glob("evidence *")}:
            np.savez_compressed(Path(out, f"{plan}-evidence"), **evidence)


if __name__ == "__main__":
    main(*sys.argv[1:])
