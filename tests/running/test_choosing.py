"""Which tests `make test` has, and which worker runs each."""

import os
import subprocess
import sys

from tests.running import costs
from tests.running.costs import ROOT, Cost, Costs
from tests.running.quick import ALWAYS, is_quick

CHEAP = Cost(1, 0.1, 0.1, False, False)
COSTLY = Cost(1, 9.0, 20.0, True, False)


def test_a_test_that_nobody_has_measured_goes_with_its_neighbours():
    known = Costs({"tests/a/test_x.py::test_one": CHEAP, "tests/b/test_y.py::test_one": COSTLY})
    assert is_quick("tests/a/test_x.py::test_one[case]", known)
    assert is_quick("tests/a/test_x.py::test_new", known)
    assert is_quick("tests/a/test_new.py::test_new", known)
    assert not is_quick("tests/b/test_y.py::test_new", known)
    assert not is_quick("tests/b/test_new.py::test_new", known)


def test_the_promises_are_quick_whatever_they_cost():
    assert is_quick("tests/test_promises.py::test_one", Costs({"tests/test_promises.py::test_one": COSTLY}))
    assert [file for file in ALWAYS if not (ROOT / file).exists()] == []


SUITE = """
import os, pathlib, subprocess, pytest

def note(name):
    with open(pathlib.Path(__file__).with_name("ran"), "a") as file:
        print(name, os.environ["PYTEST_XDIST_WORKER"], file=file)

@pytest.mark.parametrize("case", range(5))
def test_short(case):
    subprocess.run(["true"])
    note("short")

def test_long():
    subprocess.run(["true"])
    note("long")

@pytest.mark.parametrize("case", range(9))
def test_plain(case):
    note("plain")
"""
CONFTEST = """
import pathlib
from tests.running import costs
costs.TABLE = pathlib.Path(__file__).with_name("costs.tsv")
pytest_plugins = ["tests.running.costs", "tests.running.pools"]
"""


def test_every_test_runs_once_and_those_with_processes_on_their_own_workers_longest_first(tmp_path):
    (tmp_path / "test_it.py").write_text(SUITE)
    (tmp_path / "conftest.py").write_text(CONFTEST)
    table = {"short": COSTLY, "long": COSTLY._replace(wall_s=99), "plain": CHEAP}
    costs.write(tmp_path / "costs.tsv", {f"test_it.py::test_{name}": cost for name, cost in table.items()})
    options = "-q", "-n3", "--cluster-workers=1", "--record-costs=new.tsv", f"--basetemp={tmp_path}/own"
    env = os.environ | {"PYTHONPATH": str(ROOT)}
    subprocess.run([sys.executable, "-m", "pytest", *options], cwd=tmp_path, env=env, check=True)
    ran = [line.split() for line in (tmp_path / "ran").read_text().splitlines()]
    assert [name for name, _ in ran if name != "plain"] == ["long", *["short"] * 5]
    assert len(ran) == 15 and len({worker for name, worker in ran if name != "plain"}) == 1
    measured = {
        name: (one.cases, one.starts_processes) for name, one in costs.read(tmp_path / "new.tsv").items()
    }
    assert measured == {
        "test_it.py::test_long": (1, True),
        "test_it.py::test_plain": (9, False),
        "test_it.py::test_short": (5, True),
    }
