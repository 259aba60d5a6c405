"""`--quick` keeps the tests of `make test`: a few that always belong, and every cheap one."""

from tests.running.costs import TABLE, Costs, file_of, read

RACES_AND_THE_CLOSE = (
    *("races", "rulings", "ending", "revert", "flush", "lost_server"),
    *("long_close", "live_sums", "shared_folds", "late_steps", "late_comparisons"),
)
ALWAYS = {
    "tests/test_promises.py",
    "tests/test_docs.py",
    "tests/test_layout.py",
    *(f"tests/simulation/test_{name}.py" for name in RACES_AND_THE_CLOSE),
}
"""The promises on real processes, the checks of links and layout, and simulated races and closes."""
CHEAP_CORE_S = 0.5
CHEAP_WALL_S = 3.0


def is_quick(nodeid, costs):
    cost = costs.of(nodeid)
    return file_of(nodeid) in ALWAYS or (cost.core_s <= CHEAP_CORE_S and cost.wall_s <= CHEAP_WALL_S)


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="run only the tests of `make test`")


def pytest_collection_modifyitems(config, items):
    if config.option.quick:
        costs = Costs(read(TABLE))
        config.hook.pytest_deselected(items=[item for item in items if not is_quick(item.nodeid, costs)])
        items[:] = [item for item in items if is_quick(item.nodeid, costs)]
