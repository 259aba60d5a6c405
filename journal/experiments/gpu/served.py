"""The cut pythia-70m under the product's own policy and step, on a CPU. Every phone trains every layer.

python served.py OUT.jsonl DATA PHONES ROUNDS whitened|muon
"""

import json
import sys
import tempfile
from pathlib import Path

import model as nn
import numpy as np
import product
import pythia
import text
import torch
from job import Job
from run import PHONE_RATE, SHARES, fleet

from benchmarks.server import Server
from benchmarks.study.rounds import _keep_freed_memory
from layerfold.learning import policy, probe, whitening
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

AT_ONCE = 32


def main(out, data, phones, rounds, rule):
    _keep_freed_memory()
    policy.Meter = probe.Meter  # `product` replaced it.
    if rule == "muon":
        whitening.is_affordable = lambda _: False
    with tempfile.TemporaryDirectory() as scratch:
        text.unpack(Path(data), Path(scratch))
        *streams, held_out = (text.tokens(Path(scratch), name) for name in (*range(text.MAKERS), "held_out"))
    stream, held_out = np.concatenate(streams), torch.tensor(held_out).long().view(-1, nn.T + 1)[::8]
    dealer = text.Dealer([len(each) for each in streams], Job())
    model, pair = pythia.load(Path(data), AT_ONCE)
    server = Server(product.layout(model.shape), list(rows(pair)), RoundSettings(goal=phones, quorum=1))
    writers, losses = fleet(6, 0.0, 1.0)[:, 1], {}

    def load(weights):
        model.load([torch.from_numpy(np.stack(each)) for each in (weights[:-1], weights[-1:])])

    for number in range(1, rounds + 1):
        starts = dealer.starts(np.random.default_rng(number).choice(writers, phones))
        sums = model.shape.zeros()
        load(server.weights)
        for batch in torch.tensor(stream[starts[:, None] + np.arange(nn.T + 1)]).long().split(AT_ONCE):
            model.run(batch)
            nn.add_all(model, sums)
        deltas = dict(enumerate(each * (PHONE_RATE / phones) for each in rows(sums)))
        receipt = server.count("all", Profile(len(deltas)), 1, deltas)
        for total in server.totals:
            total *= phones
        server.close([receipt] * phones)
        if number in (2, 4, 8) or number % 12 == 0:
            load(server.shipped)
            found = torch.cat([model.run(each, False) for each in held_out.split(AT_ONCE)])
            losses[number] = round(float(found.view(text.MAKERS, -1).mean(1).numpy() @ SHARES), 4)
            print("pythia", rule, phones, number, losses[number], np.round(server.rates, 5), flush=True)
    with open(out, "a") as file:
        print(json.dumps({"name": f"pythia, {rule}, {phones} phones", "loss": losses}), file=file)


def rows(pair):
    return (row.numpy() for group in pair for row in group)


if __name__ == "__main__":
    main(*sys.argv[1:3], *map(int, sys.argv[3:5]), sys.argv[5])
