"""Pre-trains the stand-in on the generic language, and saves it under .cache/.

A four-block model learns the words cheaply. Its blocks are then spread among the 24, and all are trained.
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import save_file

from layerfold.sim.standin import Shape, StandIn
from layerfold.sim.text import World

WEIGHTS = Path(__file__).parent.parent / ".cache" / "standin.safetensors"
SEQUENCES = 64
SHALLOW_BLOCKS = 4


def draw(world, seed, step):
    return world.generic(SEQUENCES, Shape().context, np.random.default_rng([seed, step]))


def generic_batches(world, steps, seed):
    with ProcessPoolExecutor(torch.get_num_threads(), get_context("spawn")) as pool:
        return list(map(torch.from_numpy, pool.map(partial(draw, world, seed), range(steps), chunksize=25)))


def train(model, batches, rate):
    matrices = {name: each for name, each in model.blocks.named_parameters(prefix="blocks") if each.ndim == 2}
    embeddings = {"embedding.weight": model.embedding.weight, "positions.weight": model.positions.weight}
    rest = [each for name, each in model.named_parameters() if name not in matrices | embeddings]
    optimisers = [
        torch.optim.Muon(matrices.values(), lr=rate, weight_decay=0.1, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(embeddings.values(), lr=10 * rate, weight_decay=0.1, betas=(0.9, 0.99)),
        torch.optim.AdamW(rest, lr=rate, weight_decay=0.1, betas=(0.9, 0.99)),
    ]
    steps, start, losses = len(batches), time.monotonic(), []
    schedules = [
        torch.optim.lr_scheduler.LambdaLR(each, lambda step: min((step + 1) / 20, 1 - step / steps))
        for each in optimisers
    ]
    for step, batch in enumerate(batches, 1):
        with torch.autocast("cpu", torch.bfloat16):
            loss = model.loss(batch)
        loss.backward()
        for each in optimisers + schedules:
            each.step()
        model.zero_grad()
        losses.append(loss.item())
        if step % 100 == 0:
            print(f"step {step}/{steps}  loss {np.mean(losses[-100:]):.3f}  {time.monotonic() - start:.0f} s")


def grow(shallow):
    model = StandIn(Shape())
    model.embedding, model.positions, model.head = shallow.embedding, shallow.positions, shallow.head
    with torch.no_grad():
        for block in model.blocks:
            block.attention_out.weight.mul_(0.1)
            block.mlp_out.weight.mul_(0.1)
    stride = len(model.blocks) // len(shallow.blocks)
    for index, block in enumerate(shallow.blocks):
        model.blocks[index * stride + stride // 2] = block
    return model


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--shallow-steps", type=int, default=3000)
    parser.add_argument("--deep-steps", type=int, default=600)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    world, model = World(), StandIn(Shape(blocks=SHALLOW_BLOCKS))
    with torch.no_grad():
        model.embedding.weight.mul_(0.3)
    train(model, generic_batches(world, options.shallow_steps, seed=1), rate=0.002)
    model = grow(model)
    train(model, generic_batches(world, options.deep_steps, seed=2), rate=0.0005)
    WEIGHTS.parent.mkdir(exist_ok=True)
    save_file(model.state_dict(), WEIGHTS)


if __name__ == "__main__":
    main()
