"""A rehearsal's job on Flower's simulator. `rehearsal.py --flower` runs it, and says what to install.

Each client trains the same windows on as many layers, with the product's `Trainer`. Flower has the easier
part: its server adds a plain mean, nothing is packed, saved or scored, and the frozen tensors are never sent.
With --shortcuts its clients take the rehearsal's, which leaves only the two frameworks to compare.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from pathlib import Path

os.environ["FLWR_TELEMETRY_ENABLED"] = os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
os.environ["OMP_NUM_THREADS"] = os.environ["FLWR_DISABLE_UPDATE_CHECK"] = "1"
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"  # Ray then stays on loopback.

import numpy as np
from flwr.app import Array, ArrayRecord, ConfigRecord, Message, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp
from flwr.simulation import run_simulation

from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.protocol import weights
from layerfold.protocol.messages import Invitation, VersionRef
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal import player, users
from layerfold.sim.rehearsal.run import first_version
from layerfold.sim.rehearsal.shelf import Shelf, Version

SERVER_RATE = 100.0


def apps(options, first, folder, settings, times_s):
    client, server, layout = ClientApp(), ServerApp(), first.manifest.layout

    @client.train()
    def train(message, context):
        import torch

        torch.set_num_threads(1)
        player.prepare()
        number, index = message.content["turn"]["round"], message.content["turn"]["user"]
        phone, user = player.Player.of(first), folder.users[index]
        if phone.loaded != [number]:
            tensors = {name: array.numpy() for name, array in message.content["weights"].items()}
            phone.load(first.model().tensors | tensors)
            phone.loaded = [number]
        prices, rng = [0.0] * len(layout.layers), user.rng(options.seed, number)
        base = VersionRef(number - 1, "", "")
        invitation = Invitation("", number, base, 0, prices, settings.max_layers, "", recipe=settings.recipe)
        windows = phone.windows(user, settings.recipe, rng)
        deltas = phone.follow(invitation, user.profile(layout, settings), windows, rng, options.shortcuts)
        sent = ArrayRecord({str(layer): Array(delta) for layer, delta in deltas.items()})
        return Message(RecordDict({"deltas": sent}), reply_to=message)

    @server.main()
    def serve(grid, context):
        flat = [weights.join(layer, first.model().tensors).copy() for layer in layout.layers]
        while len(nodes := list(grid.get_node_ids())) < options.phones:
            time.sleep(0.1)
        for number in range(1, options.rounds + 1):
            began_s, tensors = time.monotonic(), {}
            for layer, values in zip(layout.layers, flat, strict=True):
                tensors |= {name: Array(one) for name, one in weights.split(layer, values).items()}
            record, messages = ArrayRecord(tensors), []
            for node, user in zip(nodes, folder.arrivals(settings, options.seed, number), strict=False):
                turn = ConfigRecord({"round": number, "user": folder.users.index(user)})
                messages.append(Message(RecordDict({"weights": record, "turn": turn}), node, "train"))
            replies = list(grid.send_and_receive(messages))
            assert len(replies) == options.phones and not any(one.has_error() for one in replies)
            for layer, values in enumerate(flat):
                own = [one.content["deltas"].get(str(layer)) for one in replies]
                if own := [one for one in own if one is not None]:
                    values += np.float32(SERVER_RATE / len(own)) * sum(one.numpy() for one in own)
            times_s.append(time.monotonic() - began_s)

    return server, client


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--phones", type=int, default=24)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shortcuts", action="store_true")
    options, times_s = parser.parse_args(), []
    with tempfile.TemporaryDirectory(prefix="layerfold-flower-") as scratch:
        shelf, checkpoint = Shelf(Path(scratch)), open_checkpoint(options.model, Patterns(), {})
        first = Version(shelf, asyncio.run(first_version(checkpoint, shelf)), "float32")
        settings = RoundSettings(goal=options.phones, quorum=1)
        ray = {"num_cpus": len(os.sched_getaffinity(0)), "include_dashboard": False}
        # Unless it finds this file, Ray asks the clouds' metadata addresses where it is running.
        Path(scratch, "ray_bootstrap_config.yaml").write_text("{}")
        os.environ["HOME"] = scratch
        backend = {"client_resources": {"num_cpus": 1, "num_gpus": 0}, "init_args": ray}
        server, client = apps(options, first, users.read(options.folder), settings, times_s)
        run_simulation(server, client, options.phones, backend_config=backend)
    print(json.dumps({"rounds_s": times_s}))


if __name__ == "__main__":
    main()
