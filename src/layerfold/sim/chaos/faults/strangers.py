"""Another cluster's node takes a dead node's name and address, with a model of its own at version 0."""

import asyncio
import dataclasses
import shutil
from random import Random

import tomli_w

from layerfold import storage
from layerfold.operator.initialise import first_config, initialise
from layerfold.protocol import records
from layerfold.sim.chaos import model
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage.interfaces import under
from layerfold.support import config


async def _stranger(stage: Stage, rng: Random) -> bool:
    cluster, dead, seed = stage.cluster, rng.choice(stage.storage), rng.getrandbits(16)
    stranger = dataclasses.replace(dead, directory=dead.directory / "stranger")
    own = {"data_dir": str(stranger.data_dir), "nodes": {dead.name: dead.url}, "ledger_nodes": {}}
    stranger.directory.mkdir()
    stranger.config_path.write_text(tomli_w.dumps(config.read_toml(dead.config_path) | own))
    fired = await stage.kill([dead])
    stage.note("a stranger takes the address of", [dead])
    try:
        await stranger.start()
        async with storage.connect([dead.url], cluster.identity) as other:
            first = first_config(model.settings(seed), cluster.operator_key, cluster.maker_keys)
            await initialise(
                other.ledger, other.blobs, model.checkpoint(seed), first, patience_s=stage.load.wire.stall_s
            )
            await stage.load.progress()
            # These remember nothing of their cluster.
            await stage.kill(stage.aggregators)
            await stage.start(stage.aggregators)
            await stage.ready(stage.aggregators)
            await stage.load.progress()
            joined = (await other.ledger.read(under(records.MEMBER))).entries
        if joined or any(stranger.data_dir.glob("blobs/sums/*")):
            raise Stall("the other cluster's node was written to")
    finally:
        await stranger.kill()
    await asyncio.to_thread(shutil.rmtree, stranger.directory)
    await stage.start([dead])
    return fired


FAULTS = (Fault("stranger_at_dead_address", "all", _stranger),)
