"""etcd must restart to trust another authority. See journal/restart-in-place.md."""

import shutil

import psutil
import pytest

from layerfold.storage import connect
from layerfold.storage.interfaces import Transaction
from layerfold.trust.authority import Authority
from tests.kit.node_faults import value_at
from tests.storage.rig import Rig, until


def new_identity(tmp_path):
    return Authority.replace(tmp_path / "tls").issue("node", ["127.0.0.1"])


def starts_of(node):
    return node.log.read_text().count('"etcd_started"')


async def test_the_ledger_goes_on_under_a_new_authority_beside_a_dead_node(tmp_path):
    async with Rig(tmp_path, 3, new_identity(tmp_path)) as rig:
        *alive, dead = rig.nodes
        dead.kill()
        await rig.set({"x": b"1"})
        identity = new_identity(tmp_path)
        await until(lambda: all("a new certificate authority" in node.log.read_text() for node in alive))
        async with connect([node.url for node in alive], identity) as cluster:
            await until(lambda: cluster.ledger.write(Transaction("test", {}, {"y": b"2"})))
            assert (await until(lambda: cluster.ledger.read("x"))).entries["x"].value == b"1"


@pytest.mark.parametrize("how", ["in place", "as a new file"])
async def test_a_log_that_was_put_back_under_a_running_member_takes_the_start_up_rule(tmp_path, how):
    async with Rig(tmp_path, 3, new_identity(tmp_path)) as rig:
        forgets, knows, lags = rig.nodes
        [log] = forgets.data.glob("etcd/member/wal/*.wal")
        copy = shutil.copy(log, tmp_path / "copy")
        lags.kill()
        await rig.set({"x": b"1"})
        await value_at(forgets, "x")
        [etcd] = psutil.Process(forgets.process.pid).children()
        etcd.suspend()  # Its database may then not show the loss either.
        knows.kill()
        shutil.copyfile(copy, log) if how == "in place" else copy.replace(log)
        starts, said_bytes = starts_of(forgets), forgets.log.stat().st_size
        new_identity(tmp_path)

        def since_the_stop():
            return forgets.log.read_text()[said_bytes:].partition('"etcd_stopped"')[2]

        await until(lambda: "no ledger majority" in since_the_stop())
        assert starts_of(forgets) == starts
