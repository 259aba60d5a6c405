"""Keeps a planted bug on until it has surely done harm. That it ran is not enough: journal/racy-tests.md.

None of the checker's rules has a part in this, so they must find the first harm, with no second chance.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import pairwise
from random import Random

from layerfold.sim.chaos import model, planted, upgrade
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.checker.history import History
from layerfold.sim.chaos.faults.pieces import destroy_largest_holders
from layerfold.sim.chaos.faults.steps import cause_replays
from layerfold.sim.chaos.planted_in_masks import DOUBLED, OPENED_TWICE, SECOND_PLAN
from layerfold.sim.chaos.stage import Stage
from layerfold.sim.chaos.switches import EARLY_FORMAT
from layerfold.storage.coding import pieces

_TRIES = 20
"""Each takes at least a round."""


async def cause(stage: Stage, bug: str) -> None:
    load, switches, rng = stage.load, stage.switches, Random(stage.plan.seed)
    with switches.on(bug, "planted"):
        if bug == "double_replay":
            await cause_replays(stage, rng, bug)
        if bug == EARLY_FORMAT:
            await _upgrade_and_go_back(stage, rng)
        await load.until(lambda: switches.felt_by(bug), f"{bug} did not run")
        if bug in _ATTEMPTS:
            await _until_harmed(stage, bug)
        if bug == SECOND_PLAN:
            await load.until(lambda: switches.marks(OPENED_TWICE), "no second plan was opened")
        await load.progress()
        await load.progress()


async def _upgrade_and_go_back(stage: Stage, rng: Random) -> None:
    """In between, the next release writes the config."""
    turns = {"aggregator": asyncio.Lock()}
    await upgrade.roll(stage, turns, True, rng)
    await stage.cluster.operator.pause()
    await stage.cluster.operator.resume()
    await upgrade.roll(stage, turns, False, rng)


async def _until_harmed(stage: Stage, bug: str) -> None:
    for _ in range(_TRIES):
        if await _ATTEMPTS[bug](stage):
            return
    raise Stall(f"{bug} did no harm in {_TRIES} tries")


async def _publishes_a_wrong_sum(stage: Stage) -> bool:
    load, switches = stage.load, stage.switches
    with switches.on(planted.SPOIL_ONE, "planted"):
        await load.until(lambda: switches.felt_by(planted.SPOIL_ONE), "no sum was spoiled")
    await load.progress()
    for doubled in switches.marks(DOUBLED):
        number, layer, true_hash = doubled.split("-")
        manifest = await load.reader.manifest(int(number))
        if manifest and manifest.round and manifest.round.layers[int(layer)].total_hash != true_hash:
            return True
    return bool(switches.marks(planted.WRONG) - switches.marks(planted.FROM_STORAGE))


async def _a_round_later(stage: Stage) -> History:
    await stage.load.progress()
    stage.note("looking for harm")  # It also writes the record out.
    return History(stage.load.wire.recorder)


async def _counts_a_stale_update(stage: Stage) -> bool:
    history = await _a_round_later(stage)
    receipts = (answer.said for answers in history.receipts.values() for answer in answers)
    return any(receipt.round > history.updates[receipt.digest].round for receipt in receipts)


async def _commits_a_phone_twice(stage: Stage) -> bool:
    await stage.load.progress()
    commits = stage.switches.marks(planted.COMMITTED)
    return len({one.rpartition("-")[0] for one in commits}) < len(commits)


async def _steps_below_quorum(stage: Stage) -> bool:
    await stage.load.progress()
    manifest = await stage.load.reader.manifest(stage.load.reader.seen_version)
    if not (manifest and (outcome := manifest.round)):
        return False
    quorum = model.settings(stage.plan.seed).quorum
    return any(layer.applied and layer.toward_quorum < quorum for layer in outcome.layers)


async def _goes_back(stage: Stage) -> bool:
    await _a_round_later(stage)
    return any(_has_gone_back(History(load.wire.recorder)) for load in (stage.load, *stage.load.lasting))


def _has_gone_back(history: History) -> bool:
    answers = [one for one in history.references if one.exchange.ask == "latest"]
    return any(
        before.exchange.ended_s < after.exchange.began_s and before.said.version > after.said.version
        for before, after in pairwise(answers)
    )


def _is_on_the_disks(stage: Stage, blob: str) -> bool:
    found = {path.name for node in stage.blob_nodes for path in node.data_dir.glob(f"blobs/sums/{blob}*")}
    left = [piece for name in found if (piece := pieces.parse(name))]
    return blob in found or any(sum(other.k == one.k for other in left) >= one.k for one in left)


async def _loses_a_blob(stage: Stage) -> bool:
    """A small blob is stored whole, and nodes may have made the missing piece of a large one."""
    lost: list[str] = []
    await stage.ready(stage.storage + stage.aggregators)
    await stage.load.progress()
    await destroy_largest_holders(
        stage,
        Random(stage.plan.seed),
        lambda listed: lost.extend(blob for blob in listed if not _is_on_the_disks(stage, blob)),
    )
    return bool(lost)


_ATTEMPTS: dict[str, Callable[[Stage], Awaitable[bool]]] = {
    **dict.fromkeys(planted.MISCOUNTS, _publishes_a_wrong_sum),
    "second_attempt": _commits_a_phone_twice,
    "stale_update": _counts_a_stale_update,
    "skipped_quorum": _steps_below_quorum,
    EARLY_FORMAT: _steps_below_quorum,
    "version_going_back": _goes_back,
    planted.STALE_VISITOR: _goes_back,
    planted.PIECE_TOO_FEW: _loses_a_blob,
}
