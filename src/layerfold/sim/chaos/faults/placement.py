"""Moves the models from server to server, far more often than any load would."""

import asyncio
import contextlib
from random import Random

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import scopes, transactions

NAME = "misplace_models"
_WRITES_A_TABLE, _WRITE_EVERY_S = 8, 0.5
"""The leader would soon mend it."""


async def _misplace(stage: Stage, rng: Random) -> bool:
    """Some of the tables name a server that does not exist, or give a model no standby."""
    names = [*(node.name for node in stage.aggregators), "nobody"]
    has_landed = False
    async with operating(stage) as cluster:
        for _ in range(rng.randint(1, 3)):
            with contextlib.suppress(Unavailable):
                listed = scopes.models(await cluster.ledger.read(records.MODELS))
                drawn = {scope: rng.sample(names, 2) for scope in listed.every_scope}
                table = {scope: records.Place((a,), rng.choice([b, ""])) for scope, (a, b) in drawn.items()}
                stage.note(f"place {table}")
                for _ in range(_WRITES_A_TABLE):
                    seen = await cluster.ledger.read(records.PLACEMENT)
                    has_landed |= bool(await cluster.ledger.write(transactions.place(seen, {}, table)))
                    await asyncio.sleep(_WRITE_EVERY_S)
    return has_landed


FAULTS = (Fault(NAME, "models", _misplace, weight=2),)
