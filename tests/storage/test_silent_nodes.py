"""`start_without_silent_s`: a majority starts by itself, unless one of its nodes knows better."""

import json
import shutil
import signal
from unittest.mock import Mock

import pytest

from layerfold.protocol import records
from layerfold.storage import outage
from layerfold.storage.messages import Position, Report
from layerfold.storage.node.etcd import progress, silence
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.storage.rig import Rig, until


async def write_until_noted(rig, value, noter, *noted):
    """Return once the disk of `noter` says that those have this write."""
    await rig.set({"x": value})
    admin, path = EtcdAdmin(rig.peers, (await noter.info()).ledger_url), noter.data / progress.FILE_NAME
    await until(admin.barrier)
    entry = (await until(admin.status)).committed
    await until(path.exists)
    await until(lambda: all(json.loads(path.read_text())["reached"].get(n.url, 0) >= entry for n in noted))


def cut_the_power(rig, *returning, meanwhile=list):
    for node in rig.nodes:
        node.kill()
    meanwhile()
    for node in returning:
        node.start()


@pytest.mark.parametrize(("count", "restarted"), [(3, 2), (3, 1), (5, 3)])
async def test_a_majority_starts_without_a_dark_site(tmp_path, count, restarted):
    async with Rig(tmp_path, count, start_without_silent_s=1) as rig:
        dark, lit = rig.nodes[: count // 2], rig.nodes[count // 2 :]
        for node in dark:
            node.signal(signal.SIGSTOP)
        for node in lit:
            await write_until_noted(rig, b"1", node, *lit)
        for node in lit[:restarted]:
            node.kill()
        await rig.start(*lit[:restarted])
        assert (await rig.get("x"), await rig.get(records.RESCUE)) == (b"1", None)
        await rig.set({"y": b"2"})  # A frozen node may hold a copy of the first write, which has no guard.
        for node in dark:
            node.signal(signal.SIGCONT)
        await rig.ready()
        lit[0].kill()
        assert (await rig.get("x"), await rig.get("y")) == (b"1", b"2")


@pytest.mark.parametrize("is_copied_first", [True, False])
async def test_an_old_disk_waits_for_the_silent_node_that_has_the_last_write(tmp_path, is_copied_first):
    async with Rig(tmp_path, 3, start_without_silent_s=1) as rig:
        knows, forgets, lags = rig.nodes
        put_back = is_copied_first and forgets.copy_disk()
        await write_until_noted(rig, b"1", lags, forgets)
        lags.kill()
        await write_until_noted(rig, b"2", forgets, knows)
        put_back = put_back or forgets.copy_disk()
        await rig.set({"x": b"3"})
        cut_the_power(rig, forgets, lags, meanwhile=put_back)
        for node in (forgets, lags):
            await node.says("of s1 is gone, or older" if is_copied_first else "s2 cannot tell how far")
        if is_copied_first:
            await advises(rig, "Start s0, since going on without could lose receipts")
        await rig.start(knows)
        assert await rig.get("x") == b"3"


async def test_copied_files_wait_though_no_note_shows_that_they_are_old(tmp_path):
    async with Rig(tmp_path, 3, start_without_silent_s=1) as rig:
        knows, forgets, lags = rig.nodes
        for node in rig.nodes:
            await write_until_noted(rig, b"1", node, *rig.nodes)
        cut_the_power(rig)
        copy = shutil.copytree(forgets.data, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
        await rig.start(knows, forgets)
        await rig.set({"x": b"2"})
        cut_the_power(rig, forgets, lags, meanwhile=lambda: (forgets.wipe(), copy.rename(forgets.data)))
        for node in (forgets, lags):
            await node.says("the files of s1 are a copy")
        await rig.start(knows)
        assert await rig.get("x") == b"2"

        async def is_its_own_again():
            return not (await forgets.info()).is_copy

        await until(is_its_own_again)


async def test_a_change_of_owner_is_no_copy(tmp_path):
    async with Rig(tmp_path, 1, start_without_silent_s=1) as rig:
        await write_until_noted(rig, b"1", node := rig.nodes[0], node)
    for path in node.data.iterdir():
        shutil.chown(path, path.stat().st_uid)
    progress.recall(state := Mock(data=Mock(path=node.data, memory=Mock(follows=frozenset()))))
    assert state.is_copy is False


async def advises(rig, words):
    async def said():
        return words in outage.no_ledger(await rig.blobs.health())

    await until(said)


async def test_without_the_setting_the_one_command_is_named(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        cut_the_power(rig, *rig.nodes[1:])
        await advises(rig, "`layerfold nodes declare-lost s0`")


SOUND = silence.Survivor(Report("waiting", True, Position(1, 9)), False, dict.fromkeys("abc", 9))


@pytest.mark.parametrize(
    "other",
    [
        SOUND._replace(reached=None),
        SOUND._replace(report=Report("waiting", True)),
        SOUND._replace(report=Report("running", True)),
        SOUND._replace(report=Report("waiting", True, Position(1, 9), learner=True)),
        SOUND._replace(report=Report("waiting", True, Position(1, 9), in_rescue=True)),
        SOUND._replace(report=Report("waiting", True, Position(7, 8))),
    ],
    ids=["no notes", "empty", "started empty", "a learner", "in a rescue", "shorter in a later term"],
)
def test_only_a_majority_of_whole_logs_with_notes_passes_over_a_node(other):
    voters = {name: name for name in "abc"}
    assert not silence.objection(voters, {"a": SOUND, "b": SOUND})
    assert silence.objection(voters, {"a": SOUND, "b": other})
    assert silence.objection(voters, {"a": SOUND})
