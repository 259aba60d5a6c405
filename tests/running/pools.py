"""Deals tests to pytest-xdist's workers: the longest first, and those that start processes to a few only.

Load changes what a fault test does, so the number of clusters at a time has a bound. The other workers take
the tests that start no process, and fill the cores that the clusters leave idle.
"""

from collections import OrderedDict

import pytest
from xdist.scheduler import LoadScopeScheduling

from tests.running.costs import TABLE, Costs, file_of, read


class Pools(LoadScopeScheduling):
    """A *unit* goes to one worker. It is one test, or those tests of a file that share a fixture."""

    def __init__(self, config, log, costs, most_with_processes):
        super().__init__(config, log)
        self._costs = costs
        self._most_with_processes = most_with_processes
        self._with_processes = {}

    def _split_scope(self, nodeid):
        return file_of(nodeid) if self._costs.of(nodeid).shares_a_fixture else nodeid

    def _sort_the_units(self):
        wall_s = {}
        for unit, tests in self.workqueue.items():
            costs = [self._costs.of(nodeid) for nodeid in tests]
            self._with_processes[unit] = any(cost.starts_processes for cost in costs)
            wall_s[unit] = sum(cost.wall_s for cost in costs)
        self.workqueue = OrderedDict(sorted(self.workqueue.items(), key=lambda item: -wall_s[item[0]]))

    def _assign_work_unit(self, node):
        if not self._with_processes:
            self._sort_the_units()
        may_start = node in self.nodes[: self._most_with_processes]
        if self.numnodes > self._most_with_processes:
            own = (unit for unit in self.workqueue if self._with_processes[unit] == may_start)
            if unit := next(own, None):
                self.workqueue.move_to_end(unit, last=False)
            elif not may_start:
                return node.shutdown()
        return super()._assign_work_unit(node)

    def _reschedule(self, node):
        """A worker runs a test only once it knows the next. Any more would wait behind a long one."""
        if not self.workqueue or self._pending_of(self.assigned_work[node]) < 2:
            super()._reschedule(node)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    most = config.option.cluster_workers
    return Pools(config, log, Costs(read(TABLE)), most) if most else None


def pytest_addoption(parser):
    words = "with -n: run the longest tests first, and those that start processes on N workers only"
    parser.addoption("--cluster-workers", type=int, metavar="N", help=words)
