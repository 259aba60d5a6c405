"""One run: load and faults, a last audit, and the checker's verdict."""

import asyncio
import dataclasses
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import AsyncExitStack, contextmanager
from fnmatch import fnmatch
from pathlib import Path
from random import Random

from layerfold.errors import LayerfoldError
from layerfold.operator import settings as operator_settings
from layerfold.operator.client import OperatorClient
from layerfold.operator.initialise import first_config, initialise
from layerfold.sim.chaos import (
    checker,
    harm,
    model,
    next_release,
    planted,
    planted_in_masks,
    switches,
    upgrade,
)
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.cores import Cores
from layerfold.sim.chaos.crowd import Load, open_load
from layerfold.sim.chaos.faults import FAULTS, placement
from layerfold.sim.chaos.faults.disasters import DISASTERS
from layerfold.sim.chaos.plan import PLACED_MODELS, Plan, Report
from layerfold.sim.chaos.record import MODELS, Record
from layerfold.sim.chaos.stage import Fault, Stage, open_stage
from layerfold.storage import connect
from layerfold.trust.keys import load_key

_MAX_DETAILS = 20
_AFTER = "after-"


def judge(directory: Path, report: Report) -> Report:
    verdict = checker.check(Record(directory))
    report.acknowledged, report.versions = verdict.acknowledged, verdict.versions
    report.layers_stepped, report.layers_carried_over = verdict.layers_stepped, verdict.layers_carried_over
    report.layers_not_recomputed, report.answers = verdict.layers_not_recomputed, verdict.answers
    report.receipts_unchecked, report.largest_bucket = verdict.receipts_unchecked, verdict.largest_bucket
    deleted, sweeps = [], Record(directory).swept()
    for other in sorted([*directory.glob(f"{_AFTER}*"), *directory.glob(f"{MODELS}/*")]):
        if report.stall and not Record(other).has_begun():
            continue
        more = checker.check(Record(other, directory))
        verdict.violations.extend(
            one._replace(detail=f"{other.name}: {one.detail}") for one in more.violations
        )
        deleted += [other.name] * more.is_deleted
        report.answers = dict(Counter(report.answers) + Counter(more.answers))
        report.acknowledged += more.acknowledged
        report.receipts_unchecked += more.receipts_unchecked
        report.versions += more.versions
    verdict.violations.extend(checker.models.of_sweeps(sweeps, deleted))
    report.files_swept = sum(one.files for one in sweeps)
    report.violations = len(verdict.violations)
    report.promises_broken = sorted({violation.promise for violation in verdict.violations})
    report.details = [": ".join(violation) for violation in verdict.violations[:_MAX_DETAILS]]
    return report


def require_known_names(plan: Plan) -> None:
    for pattern in plan.faults:
        known = [*(fault.name for fault in FAULTS), *DISASTERS]
        if not any(fnmatch(name, pattern) for name in known):
            raise LayerfoldError(f"no fault is named {pattern}. There are: {', '.join(known)}")
    bugs = [*planted.BUGS, planted.PIECE_TOO_FEW, planted.STALE_VISITOR, *planted_in_masks.BUGS]
    if plan.plant not in (None, *bugs):
        raise LayerfoldError(f"no bug is named {plan.plant}. There are: {', '.join(bugs)}")


def _deal(faults: Sequence[Fault], rng: Random) -> Iterator[Fault]:
    """From a shuffled deck, so that a long run misses no kind."""
    deck = [fault for fault in faults for _ in range(fault.weight)]
    while deck:
        yield from rng.sample(deck, len(deck))


async def _inject(stage: Stage, plan: Plan, faults: Sequence[Fault], report: Report) -> None:
    """Aggregators, storage nodes and key holders each get their own series of faults, and those overlap."""
    end_s = time.monotonic() + plan.seconds
    fired = Counter[str]()
    turns = {"storage": asyncio.Lock(), "aggregator": asyncio.Lock(), "holder": stage.holders_turn}

    async def series(role: str) -> None:
        own = [fault for fault in faults if role == ("storage" if fault.role == "all" else fault.role)]
        for index, fault in enumerate(_deal(own, Random(f"{plan.seed}/{role}"))):
            rng = Random(f"{plan.seed}/{role}/{index}")
            async with AsyncExitStack() as turn:
                for its in ("storage", "aggregator") if fault.role == "all" else turns.keys() & {fault.role}:
                    await turn.enter_async_context(turns[its])
                await asyncio.sleep(rng.uniform(0, 0.5))
                if time.monotonic() > end_s:
                    return
                stage.note(f"> {fault.name}")
                cores = Cores()
                try:
                    if await fault.inject(stage, rng):
                        fired[fault.name] += 1
                    else:
                        report.faults_unconfirmed.append(fault.name)
                    stage.note(f"healed {fault.name}, in which {cores}")
                    healed_s = time.monotonic()
                    await stage.ready(stage.storage if role == "storage" else ())
                    await stage.ready(stage.aggregators if fault.role in ("aggregator", "all") else ())
                    await stage.ready(stage.cluster.holders if role == "holder" else ())
                    await stage.load.progress()
                except Stall as stall:
                    raise Stall(f"{fault.name}, in which {cores}: {stall}") from None
                stage.note(f"< {fault.name}")
                recovery = round(time.monotonic() - healed_s, 1), fault.name
                report.slowest_recovery = max(report.slowest_recovery, recovery)

    try:
        async with asyncio.TaskGroup() as group:
            for role in ("aggregator", "storage", "holder", "models"):
                group.create_task(series(role))
            if plan.upgrade:
                await upgrade.go_through(stage, turns)
                fired["upgrade"] += 1
            await asyncio.sleep(end_s - time.monotonic())
    except* Stall as stalls:
        raise stalls.exceptions[0] from None
    finally:
        report.faults, report.faults_fired = dict(sorted(fired.items())), fired.total()


@contextmanager
def _noting_a_stall(load: Load, report: Report) -> Iterator[None]:
    """The run has failed, and goes on to check what it can."""
    try:
        yield
    except Stall as stall:
        report.stall = f"{report.stall}\nThen: {stall}" if report.stall else str(stall)
        load.wire.recorder.note(f"stall: {stall}")


async def _finish_a_round(load: Load, report: Report) -> None:
    with _noting_a_stall(load, report):
        await load.progress()
    await load.stop()
    report.longest_gap_s = round(load.longest_gap_s, 2)
    report.longest_wait_s = round(max(one.wire.longest_wait_s for one in (load, *load.lasting)), 2)


async def _read_everything(stage: Stage, report: Report) -> None:
    """With no cache to hide behind, and the largest minority gone, everything must still be there."""
    may_lose_more = not report.stall
    if report.stall:
        await stage.revive()
        with _noting_a_stall(stage.load, report):
            await stage.ready(stage.storage)
            may_lose_more = True
    await _finish_a_round(stage.load, report)
    await stage.kill(stage.aggregators)
    await stage.wipe(stage.aggregators)
    for group in stage.groups if may_lose_more else ():
        await stage.kill(Random(stage.plan.seed).sample(group, (len(group) - 1) // 2))
    await stage.start(stage.aggregators)
    with _noting_a_stall(stage.load, report):
        await stage.ready(stage.aggregators)
        await stage.load.audit()


async def _go_through(disaster: str, stage: Stage, plan: Plan, directory: Path) -> None:
    """It loses rounds, so only the record that begins after it is judged. The holders' notes span both."""
    cluster, settings = stage.cluster, model.settings(plan.seed, plan.private, masked=True)
    urls = [node.url for node in stage.aggregators]
    given = urls, cluster.maker_keys, settings, plan.seed, plan.stall_s, cluster.ssl_context, stage.seal_key
    await stage.start([node for node in stage.storage if not node.running])
    await stage.ready(stage.storage)
    with stage.switches.on(switches.ASK_TWICE):
        async with open_load(directory / disaster, *given) as load:
            load.start(plan.check_ins_per_s)
            await load.progress()
            rng, folder = Random(f"{plan.seed}/{disaster}"), directory / "backup"
            await DISASTERS[disaster](dataclasses.replace(stage, load=load), rng, folder)
            await load.progress()
        async with open_load(directory / f"{_AFTER}{disaster}", *given) as load:
            load.start(plan.check_ins_per_s)
            await load.progress()  # Its first round has the last record's phones too.
            await load.progress()
            await load.stop()
            await load.audit()


async def run_local(isolated: bool, plan: Plan, directory: Path) -> Report:
    faults = [fault for fault in FAULTS if any(fnmatch(fault.name, pattern) for pattern in plan.faults)]
    if not plan.masked:
        faults = [
            fault
            for fault in faults
            if not fault.name.endswith(("_terms", "_votes")) and fault.role != "holder"
        ]
    report = Report(seed=plan.seed, storage_nodes=plan.storage_nodes)
    report.faults_left_out = [fault.name for fault in faults if fault.needs_namespaces and not isolated]
    faults = [fault for fault in faults if fault.name not in report.faults_left_out]
    if model.settings(plan.seed).max_maker_share == 1:
        faults = [fault for fault in faults if not fault.name.endswith("_seats")]  # Nobody would take any.
    if plan.models < PLACED_MODELS:
        faults = [fault for fault in faults if fault.name != placement.NAME]
    if not plan.logs:
        faults = [fault for fault in faults if not fault.name.endswith(("_log", "_replay"))]
    async with open_stage(directory, plan, isolated) as stage:
        if plan.upgrade:  # An operator begins by taking the new release's commands.
            stage.at_the_end.enter_context(next_release.running())
        stage.load.start(plan.check_ins_per_s)
        with _noting_a_stall(stage.load, report):
            await stage.load.progress()
            if plan.plant:
                await harm.cause(stage, plan.plant)
            await _inject(stage, plan, faults, report)
        if not (report.stall and plan.plant == planted.PIECE_TOO_FEW):  # That one leaves little to read.
            await _read_everything(stage, report)
        for name in DISASTERS if plan.masked else ():
            if not report.stall and any(fnmatch(name, pattern) for pattern in plan.faults):
                with _noting_a_stall(stage.load, report):
                    await _go_through(name, stage, plan, directory)
                    report.faults[name], report.faults_fired = 1, report.faults_fired + 1
    return judge(directory, report)


async def run_existing(config: Path, init: bool, plan: Plan, directory: Path) -> Report:
    """Inject nothing: the faults are the caller's, and must be healed within `stall_s` of the end."""
    cluster = operator_settings.load(config)
    if not (keys := cluster.load_maker_keys()):
        raise LayerfoldError(f"{config} needs maker_keys, a folder of the test makers' private keys")
    if init:
        first = first_config(model.settings(plan.seed), load_key(Path(cluster.operator_key)), keys)
        async with connect(cluster.storage, cluster.cluster_tls) as storage:
            await initialise(storage.ledger, storage.blobs, model.checkpoint(plan.seed), first)
    tls = cluster.ssl_context()
    status = await OperatorClient(
        cluster.aggregators, cluster.operator_token(), tls, patience_s=plan.stall_s
    ).status()
    if status.round.settings != status.next_settings:
        raise LayerfoldError("the round settings are about to change: wait for the next round")
    report = Report(seed=plan.seed, storage_nodes=len(status.storage))
    async with open_load(
        directory, cluster.aggregators, keys, status.next_settings, plan.seed, plan.stall_s, tls
    ) as load:
        load.start(plan.check_ins_per_s)
        await asyncio.sleep(plan.seconds)
        await _finish_a_round(load, report)
        with _noting_a_stall(load, report):
            await load.audit()
    return judge(directory, report)
