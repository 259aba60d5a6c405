"""A model that comes and goes under one name, whatever else is failing."""

import asyncio
import time
from contextlib import AsyncExitStack
from random import Random

from layerfold.errors import Unavailable
from layerfold.operator import models
from layerfold.operator.new_model import add_model
from layerfold.protocol import model_ids, records
from layerfold.sim.chaos import model
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.record import Deletion
from layerfold.sim.chaos.stage import Fault, Stage

_NAME = "trial"
_AFTERMATH_S = 1.5


async def _delete(stage: Stage, model_id: str) -> None:
    deadline_s = time.monotonic() + stage.plan.stall_s
    while True:
        async with operating(stage) as cluster:
            try:
                return await models.delete(cluster.ledger, cluster.blobs, model_ids.scope_of(model_id))
            except Unavailable:
                if time.monotonic() > deadline_s:
                    raise
        await asyncio.sleep(0.2)


async def _add_then_delete(stage: Stage, rng: Random) -> bool:
    """Its first files have the same names as every other model's. Its phones go on through the deletion."""
    plan, settings = stage.plan, model.settings(seed := rng.getrandbits(16), stage.plan.private)
    given = _NAME, model.checkpoint(plan.seed), records.Config(settings=settings)
    async with operating(stage) as cluster:
        model_id = (await add_model(cluster.ledger, cluster.blobs, *given, patience_s=plan.stall_s)).model
    stage.note(f"added {model_id}")
    async with AsyncExitStack() as stack:
        load = await stack.enter_async_context(stage.open_load(model_id, settings, seed))
        load.start(plan.check_ins_per_s / 2)
        try:
            await load.progress()
            await asyncio.sleep(rng.uniform(0, 4))
            await load.audit()
        except (Stall, asyncio.CancelledError):  # It stays, and is read at the end with the others.
            stage.load.lasting.append(load)
            stage.at_the_end.push_async_exit(stack.pop_all())
            raise
        stage.note(f"delete {model_id}")
        recorder = load.wire.recorder
        recorder.add(Deletion(recorder.now_s()))
        await _delete(stage, model_id)
        recorder.add(Deletion(recorder.now_s(), is_done=True))
        await asyncio.sleep(_AFTERMATH_S)
    return True


FAULTS = (Fault("add_then_delete_model", "models", _add_then_delete),)
