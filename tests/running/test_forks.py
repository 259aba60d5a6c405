"""A forked server must be, to its test, what a server that really started is."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from layerfold.local import LocalCluster
from tests.running import forks

pytestmark = [pytest.mark.real_starts, pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks")]


@pytest.fixture
def own(monkeypatch):
    """Forks with two parents that have loaded."""
    own = forks.Forks()
    own.begin_test()
    own.parents += [forks.Parent(forks.as_imports_see(os.environ)) for _ in range(2)]
    try:
        assert all(parent.has_loaded(wait_s=300) for parent in own.parents)
        monkeypatch.setattr(subprocess.Popen, "_execute_child", lambda *arguments: own.start(*arguments))
        monkeypatch.setattr(forks, "MOST_PARENTS", 2)
        yield own
    finally:
        own.close()


def run_holder(folder, **options):
    command = [sys.executable, "-m", "layerfold", "holder", "--config", "holder.toml"]
    ended = subprocess.run(command, cwd=folder, capture_output=True, text=True, **options)
    return ended.returncode, ended.stdout, ended.stderr


def test_a_fork_ends_as_a_real_start_does_and_another_environment_starts_really(own, tmp_path):
    (tmp_path / "holder.toml").write_text("unheard_of = 1")
    forked = run_holder(tmp_path)
    assert own.count == 1 and forked[0] == 1 and "unheard_of" in forked[2]
    assert run_holder(tmp_path, env=os.environ | {"ANYTHING": "else"}) == forked
    assert run_holder(tmp_path, umask=0o77) == forked
    assert own.count == 1


async def test_a_forked_server_is_the_tests_child_and_has_no_peers_hash_seed(own, tmp_path):
    def parent_of(node):
        latest = [parent.latest_of_role.get("aggregator") for parent in own.parents]
        return next((index for index, one in enumerate(latest) if one and one.pid == node.pid), None)

    async with LocalCluster(tmp_path, 1, 3, ledger="sqlite") as cluster:
        first, second, _ = cluster.aggregators
        assert [parent_of(node) for node in cluster.aggregators] == [0, 1, None]
        assert psutil.Process(first.pid).ppid() == os.getpid() and os.getsid(first.pid) == first.pid
        await first.kill()
        await second.stop()
        assert (first.returncode, second.returncode) == (-signal.SIGKILL, 0)
        await first.start()
        assert parent_of(first) == 1
