"""The check that rounds keep their pace while a minority keeps failing, on a simulated clock."""

import asyncio
import contextlib
from random import Random
from types import SimpleNamespace

import pytest

from layerfold.sim.chaos import run
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults import FAULTS
from layerfold.sim.chaos.plan import Report
from layerfold.sim.chaos.stage import Fault
from layerfold.support.clock import now_s
from tests.simulation.loop import VirtualLoop

[KEEPS_RESTARTING] = (fault for fault in FAULTS if fault.name == "minority_keeps_restarting")
HOLDERS_DOWN_S = 20


class Scene:
    """A stage whose rounds take `round_s` each, and stand still while the key holders are down."""

    def __init__(self, round_s):
        self.round_s = round_s
        self.holders_turn = asyncio.Lock()
        self.are_holders_down = False
        self.holders_down_at_each_kill = []
        self.storage = self.aggregators = ()
        self.cluster = SimpleNamespace(holders=())
        wire = SimpleNamespace(recorder=SimpleNamespace(now_s=now_s), stall_s=45)
        self.load = SimpleNamespace(reader=SimpleNamespace(seen_version=0), wire=wire, progress=self.ready)

    async def publish(self):
        while True:
            await asyncio.sleep(self.round_s)
            self.load.reader.seen_version += not self.are_holders_down

    async def take_the_holders_down(self, *_):
        self.are_holders_down = True
        await asyncio.sleep(HOLDERS_DOWN_S)
        self.are_holders_down = False
        return True

    async def kill(self, _):
        self.holders_down_at_each_kill.append(self.are_holders_down)
        return True

    async def ready(self, *_):
        pass

    start = ready

    def minority(self, _):
        return ()

    def note(self, _):
        pass


@pytest.mark.parametrize(("round_s", "keeps_pace"), [(3.5, True), (4.5, False)])
@pytest.mark.parametrize("has_holders", [False, True])
def test_twelve_rounds_must_fit_45_s_in_which_no_key_holder_fails(
    monkeypatch, round_s, keeps_pace, has_holders
):
    monkeypatch.setattr(run, "time", SimpleNamespace(monotonic=now_s))
    report, scene = Report(seed=0), Scene(round_s)
    faults = [KEEPS_RESTARTING, *[Fault("holders", "holder", scene.take_the_holders_down)] * has_holders]

    async def main():
        publishing = asyncio.ensure_future(scene.publish())
        try:
            await run._inject(scene, SimpleNamespace(seed=0, seconds=300, upgrade=False), faults, report)
        finally:
            publishing.cancel()

    with contextlib.nullcontext() if keeps_pace else pytest.raises(Stall, match="12 rounds took over 45 s"):
        VirtualLoop(Random(0)).run(main())
    if keeps_pace:
        assert report.faults.keys() == {fault.name for fault in faults}
        assert any(scene.holders_down_at_each_kill) == has_holders, (
            "the two kinds of fault must still overlap"
        )
