"""The instrument behind `bench --timeline`, and its faults."""

import asyncio
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

from layerfold.learning import optimiser
from layerfold.learning.rates import Rule
from layerfold.learning.state import decode_state
from layerfold.protocol import weights
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.bench import several, trained
from layerfold.sim.bench.timeline import floors, phases
from layerfold.sim.bench.timeline.activity import Activity
from layerfold.sim.bench.timeline.counters import Counters
from layerfold.sim.phones.arrivals import Waves


def test_a_fault_waits_for_the_moment_at_which_most_phones_arrive():
    waves = Waves(crest=1.5)
    arrivals = np.array([at + waves.delay_s(at) for at in np.arange(1000, 1040, 0.01)])
    densest = arrivals[np.diff(arrivals).argmin()]
    assert 1001 + waves.until_crest_s(1001) == pytest.approx(densest, abs=0.05)
    assert Waves().until_crest_s(1001) == 0


def test_only_masked_models_that_are_large_enough_get_a_budget():
    models = several.plan(32, 200_000, seed=0)
    budgeted = [one.phones for one in models if one.settings("small", 1, {"masks": {}}).budget]
    assert budgeted == [one.phones for one in models if one.phones >= 1547]
    assert 0 < len(budgeted) < 32
    assert not models[0].settings("small", 1, {}).budget
    assert not models[0].settings("small", 1, {"masks": {}, "privacy": "off"}).budget


def test_counters_leave_out_the_past_and_outlast_a_restart():
    counters = Counters([], None)
    for value in 100, 130, 7, 12:
        counters.note("a", f"# TYPE layerfold_updates_total counter\nlayerfold_updates_total {value}\n")
    assert counters.totals["updates_total"] == 30 + 12


def test_a_log_may_hold_tracebacks_and_a_torn_line():
    line = '{"time": "2026-01-01T00:00:0%d.000+00:00", "event": "sealed", "model": "de"}'
    text = "\n".join([line % 1, "Traceback:", "3", line % 5, line[:30]])
    (event,) = phases.read_events({"a": text}, since=1_767_225_602)
    assert (event.at, event.server, event.name, event.model) == (1_767_225_605, "a", "sealed", "de")


def test_the_floor_counts_each_copy_of_a_committed_byte():
    prices = floors.Prices(*[1.0] * len(floors.Prices._fields))
    work = floors.Work(*[0.0] * len(floors.Work._fields))._replace(committed_bytes=10, copies=2)
    assert {name: cost for name, cost in floors.core_seconds(work, prices).items() if cost} == {
        "commits": 120
    }


async def test_a_frozen_process_is_told_from_one_that_spins():
    command = [sys.executable, "-c", "while True: pass"]
    spinning, frozen = (subprocess.Popen(command, start_new_session=True) for _ in range(2))
    try:
        frozen.send_signal(signal.SIGSTOP)
        os.waitpid(frozen.pid, os.WUNTRACED)
        activity = Activity(lambda: {spinning.pid: "busy", frozen.pid: "dark"})
        watching = asyncio.create_task(activity.watch())
        while not activity.shares(time.time()).get("busy", {}).get("computing"):
            await asyncio.sleep(0.1)
        watching.cancel()
        shares = activity.shares(time.time())
        assert (shares["dark"]["stopped"], shares["dark"]["computing"], shares["busy"]["stopped"]) == (
            1,
            0,
            0,
        )
    finally:
        for process in spinning, frozen:
            process.kill()
            process.wait()


async def test_the_first_step_of_a_generated_model_is_whitened_and_averaged_by_the_servers_own_rules():
    layout, settings = shapes.of_sizes([187_500]), RoundSettings()
    first, (layer,) = await trained.version(layout, settings, seed=1), layout.layers
    (files,) = first.manifest.layers
    assert files.state
    assert floors.is_whitened(layer, files)
    pace = decode_state(first.data[first.manifest.learning.name]).paces[0]
    state, mean = (
        weights.decode_state(first.data[files.state.name]),
        shapes.generate(layer, 2e-4, np.random.default_rng(2)),
    )
    rule = Rule(1.0, pace, whitening=1.0)
    step = optimiser.step(settings.learning, layer, mean, mean, state, files.steps, rule)
    assert step.pace
    assert step.pace.whitening == 1
    assert optimiser.averaged(mean, step.weights, optimiser.age_after(files.known_age, step.pace)) is not None
