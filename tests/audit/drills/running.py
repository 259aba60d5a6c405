"""Records a drill, and checks its record. Each check must then also notice a corrupted copy."""

import asyncio
from dataclasses import replace

import numpy as np

from tests.audit.checker import History, Report, check_answers
from tests.audit.cluster import Cluster
from tests.audit.drills.arrivals import Arrivals
from tests.audit.drills.budgets import Budgets
from tests.audit.drills.credentials import Credentials
from tests.audit.drills.guards import Guards
from tests.audit.drills.keeping import Keeping
from tests.audit.drills.learning import Learning
from tests.audit.drills.losses import Losses
from tests.audit.drills.manners import Manners
from tests.audit.drills.masks import Masks
from tests.audit.drills.new_keys import NewKeys
from tests.audit.drills.precision import Precision
from tests.audit.drills.recovery import Recovery
from tests.audit.drills.rescue import Rescue
from tests.audit.drills.steering import Steering
from tests.audit.drills.upgrades import BusyUpgrade, Upgrade
from tests.audit.faults import Stall
from tests.audit.record import Recorder, load
from tests.audit.variants import MEDIUM, VARIANTS

DRILL_LIMIT_S = 900
QUICK = replace(VARIANTS["tiny"], aggregator={"commit_interval_s": 0.05, "poll_s": 0.1})
CRAMPED = replace(
    QUICK, tls=False, blocks=MEDIUM, lean_share=0, aggregator=QUICK.aggregator | {"memory_mb": 1}
)
DRILLS = {
    "manners": (Manners, VARIANTS["tiny"]),
    "arrivals": (Arrivals, replace(CRAMPED, sizes=((3, 0, 1),) * 2)),
    "losses": (Losses, replace(VARIANTS["tiny"], sizes=((3, 0, 2), (5, 3, 2)))),
    "learning": (Learning, QUICK),
    "precision": (Precision, QUICK),
    "steering": (Steering, QUICK),
    "guards": (Guards, VARIANTS["tiny"]),
    "new-keys": (NewKeys, VARIANTS["tiny"]),
    "credentials": (Credentials, VARIANTS["tiny"]),
    "budgets": (Budgets, QUICK),
    "keeping": (Keeping, replace(QUICK, blocks=MEDIUM, sizes=((3, 0, 2), (5, 3, 2)))),
    "rescue": (Rescue, replace(VARIANTS["lean"], blocks=MEDIUM, sizes=((3, 0, 2), (5, 3, 2)))),
    "recovery": (Recovery, replace(QUICK, blocks=MEDIUM, sizes=((3, 0, 2), (5, 3, 2)))),
    "upgrade": (Upgrade, VARIANTS["lean"]),
    "busy-upgrade": (BusyUpgrade, replace(VARIANTS["lean"], blocks=MEDIUM)),
    "masks": (Masks, VARIANTS["tiny"]),
}


async def record_drill(folder, name, seed, given):
    (kind, variant), record = DRILLS[name], Recorder(folder / "record")
    record.add("drill", name=name)
    release = given.old_release[0] if issubclass(kind, Upgrade) else None
    async with Cluster(folder, variant.counts(seed), not given.loopback, variant, release) as cluster:
        drill = kind(cluster, record, np.random.default_rng(seed), bool(seed % 2), given.old_release)
        try:
            await asyncio.wait_for(drill.run(), DRILL_LIMIT_S)
        except* (Stall, TimeoutError) as stalls:
            await cluster.command("status", check=False)
            record.add("stall", what=repr(stalls.exceptions), errors=cluster.last_error)
        finally:
            await drill.close()


def check_once(events, data):
    report = Report()
    history = History(events, report)
    for event in history.ops["stall"]:
        report.require(False, "progress", event)
    check_answers(history, report)
    DRILLS[events[0]["name"]][0].check(history, data, report)
    return report


def check_drill(folder):
    events, data = load(folder)
    report = check_once(events, data)
    for expected, corrupt in [] if report.violations else DRILLS[events[0]["name"]][0].corruptions():
        corrupt(*(changed := load(folder)))
        noticed = expected in {name for name, _ in check_once(*changed).violations}
        report.seen["corruptions noticed"] += report.require(noticed, "blind", expected, corrupt.__name__)
    return report
