"""What each test costs, as a run of the whole suite measured it.

Costs decide only which tests `make test` has, and the order of a run. No test passes or fails by them.
"""

import csv
import functools
import resource
import statistics
import subprocess
import time
from collections import defaultdict
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import pytest

ROOT = Path(__file__).parents[2]
TABLE = ROOT / "tests/costs.tsv"


class Cost(NamedTuple):
    """Of one test function. The times are means over its cases, with their fixtures and their servers."""

    cases: int
    core_s: float
    wall_s: float
    starts_processes: bool
    shares_a_fixture: bool
    """With the rest of its file."""


def function_of(nodeid):
    return nodeid.partition("[")[0]


def file_of(nodeid):
    return nodeid.partition("::")[0]


def read(path):
    with path.open(newline="") as file:
        _, *rows = csv.reader(file, "excel-tab")
    return {
        name: Cost(int(cases), float(core_s), float(wall_s), starts == "1", shares == "1")
        for name, cases, core_s, wall_s, starts, shares in rows
    }


def write(path, costs):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        table = csv.writer(file, "excel-tab", lineterminator="\n")
        table.writerow(["test", *Cost._fields])
        for name, (cases, core_s, wall_s, *flags) in sorted(costs.items()):
            table.writerow([name, cases, f"{core_s:.1f}", f"{wall_s:.1f}", *map(int, flags)])


class Costs:
    def __init__(self, recorded):
        self._recorded = recorded
        self._within = defaultdict(list)
        for name, cost in recorded.items():
            file = PurePosixPath(file_of(name))
            for place in (file, *file.parents):
                self._within[place].append(cost)

    def of(self, nodeid):
        """An unmeasured test is taken to be like the others of its file, or else of its folder."""
        if cost := self._recorded.get(function_of(nodeid)):
            return cost
        file = PurePosixPath(file_of(nodeid))
        for place in (file, *file.parents):
            if near := self._within.get(place):
                core_s = statistics.median(cost.core_s for cost in near)
                wall_s = statistics.median(cost.wall_s for cost in near)
                return Cost(1, core_s, wall_s, any(cost.starts_processes for cost in near), False)
        return Cost(1, 0, 0, True, False)


def core_seconds():
    """Of this process, and of those that it has waited for."""
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


class Meter:
    """Runs where the tests do, and puts each one's cost on its last report."""

    def __init__(self):
        self._started = 0
        start = subprocess.Popen.__init__

        @functools.wraps(start)
        def counted(*arguments, **named):
            self._started += 1
            start(*arguments, **named)

        subprocess.Popen.__init__ = counted

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self):
        self._before = core_seconds(), time.monotonic(), self._started

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self, item, call):
        report = yield
        if call.when == "teardown":
            core_s, wall_s, started = self._before
            fixtures = item._fixtureinfo.name2fixturedefs.values()
            shares = any(overrides[-1].scope == "module" for overrides in fixtures)
            report.cost = (
                1,
                core_seconds() - core_s,
                time.monotonic() - wall_s,
                self._started > started,
                shares,
            )
        return report


class Recorder:
    """Gathers the reports' costs. A test that was skipped or not run keeps the cost that it had."""

    def __init__(self, path):
        self._path = path
        self._cases = defaultdict(list)
        self._skipped = set()

    def pytest_runtest_logreport(self, report):
        if report.skipped and not hasattr(report, "wasxfail") and not hasattr(report, "context"):
            self._skipped.add(report.nodeid)
        if hasattr(report, "cost") and report.nodeid not in self._skipped:
            self._cases[function_of(report.nodeid)].append(Cost(*report.cost))

    def pytest_sessionfinish(self):
        costs = {name: cost for name, cost in read(TABLE).items() if still_exists(name)}
        for name, cases in self._cases.items():
            _, core_s, wall_s, starts, shares = zip(*cases, strict=True)
            means = statistics.mean(core_s), statistics.mean(wall_s)
            costs[name] = Cost(len(cases), *means, any(starts), any(shares))
        write(self._path, costs)


def still_exists(name):
    path = ROOT / file_of(name)
    return path.exists() and f"def {name.rpartition('::')[2]}(" in path.read_text()


def pytest_addoption(parser):
    parser.addoption(
        "--record-costs", type=Path, metavar="FILE", help="write a new table of the tests' costs"
    )


def pytest_configure(config):
    if path := config.option.record_costs:
        config.pluginmanager.register(Meter())
        if not hasattr(config, "workerinput"):
            config.pluginmanager.register(Recorder(path))
