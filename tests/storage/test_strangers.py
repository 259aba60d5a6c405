"""Another cluster's node takes a dead node's address."""

import asyncio
from types import SimpleNamespace

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol.records import StorageMap
from layerfold.storage import connect, messages
from layerfold.storage.client import last_cluster
from layerfold.storage.client.identity import chosen_cluster
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from tests.storage.rig import Rig, a_sum, until


def node(cluster, urls):
    return SimpleNamespace(
        name="a", url="a", formed=True, cluster=cluster, map=StorageMap({url: url for url in urls})
    )


NEW = SimpleNamespace(name="new", nodes={}, formed=False, cluster="")


@pytest.mark.parametrize(
    ("answers", "chosen"),
    [
        ([node("x", "a"), node("ours", "abc"), node("ours", "abc")], "ours"),
        ([node("ours", "abc"), node("ours", "abc"), None, *[NEW] * 5], "ours"),
        ([node("ours", "abc"), node("ours", "abc"), node("ours", "abc"), *[None] * 5], ""),
        ([node("x", "a"), NEW, NEW], ""),
        ([node("x", "a"), node("ours", "abc"), None], "ours"),
        ([node("old", "abc"), node("ours", "abc"), node("ours", "abc")], "ours"),
        ([None, node("ours", "abc"), None], "ours"),
        ([node("x", "ayz"), None, None], ""),
        ([node("old", "abc"), node("ours", "abc"), None], ""),
    ],
)
def test_a_client_takes_the_cluster_of_most_of_its_addresses(answers, chosen):
    assert chosen_cluster(dict(zip("abcdefgh", answers, strict=False)), len(answers)) == chosen


def test_an_old_ledger_node_does_not_speak_for_silent_nodes_while_later_ones_are_silent_too():
    old, silent = node("ours", ""), dict.fromkeys("bcstuvw")
    old.map = StorageMap({url: url for url in "stuvw"}, {"a": "a"})
    assert chosen_cluster({"a": old, **silent}, 8) == ""
    old.map = StorageMap(old.map.nodes, {url: url for url in "abc"})
    assert chosen_cluster({"a": old, **silent}, 8) == "ours"


def working(cluster, urls):
    return SimpleNamespace(**vars(node(cluster, urls)), is_sound=True)


def waiting(cluster, urls):
    return SimpleNamespace(**vars(node(cluster, urls)), is_sound=False)


@pytest.mark.parametrize(
    ("answers", "is_empty", "chosen"),
    [
        ([working("ours", "amz"), None], True, "ours"),
        ([working("ours", "amxyz"), None, None, None], True, "ours"),
        ([waiting("ours", "abmyz"), waiting("ours", "abmyz"), None, None], False, "ours"),
        ([working("x", "ayz"), None], True, ""),
        ([waiting("old", "amz"), None], True, ""),
        ([working("x", "amz"), None], False, ""),
        ([working("old", "amz"), NEW], True, ""),
        ([working("x", "abm"), working("x", "abm"), waiting("ours", "cmz"), None, None], True, ""),
    ],
)
def test_a_node_with_old_settings_takes_the_only_cluster_that_claims_it(answers, is_empty, chosen):
    asker = SimpleNamespace(name="m", url="m", formed=not is_empty)
    assert chosen_cluster(dict(zip("abcdefgh", answers, strict=False)), len(answers), asker) == chosen


@pytest.mark.parametrize("ledger", ["etcd", "sqlite"])
async def test_a_stranger_is_neither_believed_nor_written_to(tmp_path, monkeypatch, ledger):
    (tmp_path / "other").mkdir()
    other = Rig(tmp_path / "other", 1, ledger=ledger)
    async with Rig(tmp_path, 3) as rig:
        dead, storage = rig.nodes[0], await rig.storage()
        await rig.set({"latest": b"3"})
        # It has just been told that this address serves, and would not ask again.
        monkeypatch.setattr("layerfold.storage.client.ledger.VOUCHED_S", 600)
        trusting = LedgerClient(rig.peers, only=dead.url, deadline_s=1)
        await until(lambda: trusting.read("latest"))
        dead.kill()
        other.nodes[0].url = dead.url
        async with other:
            with pytest.raises(Unavailable, match="another cluster"):
                await trusting.write(Transaction("", {}, {"latest": b"4"}))
            with pytest.raises(Unavailable, match="another cluster"):
                await other.peers.call(
                    dead.url + messages.DELETE, [], bool, 5, {messages.CLUSTER_HEADER: rig.peers.cluster}
                )

            async def newcomer(number):
                async with connect([node.url for node in rig.nodes]) as cluster:
                    blobs = {a_sum(b"x", layer=number): b"x"}
                    await until(lambda: put(cluster, blobs))
                    return (await until(lambda: cluster.ledger.read("latest"))).entries["latest"].value

            async def put(cluster, blobs):
                await cluster.blobs.put(blobs, storage)
                return True

            assert await asyncio.gather(*map(newcomer, range(12))) == [b"3"] * 12
            assert [len(node.blobs()) for node in (*other.nodes, *rig.nodes[1:])] == [0, 12, 12]
            assert await other.get("latest") is None
            assert "another cluster" in (await rig.blobs.health())[0].detail


async def test_a_server_with_one_address_remembers_its_cluster(tmp_path):
    async def latest(urls):
        async with connect(urls) as cluster, last_cluster.remembering(cluster.peers, urls, str(tmp_path)):
            entry = (await until(lambda: cluster.ledger.read("latest"))).entries.get("latest")
            await until((tmp_path / last_cluster.FILE_NAME).exists)
            return entry and entry.value

    (tmp_path / "other").mkdir()
    other = Rig(tmp_path / "other", 1, ledger="sqlite")
    async with Rig(tmp_path, 3) as rig:
        await rig.set({"latest": b"3"})
        dead = rig.nodes[0]
        assert await latest([dead.url]) == b"3"
        dead.kill()
        other.nodes[0].url = dead.url
        async with other:
            assert await latest([dead.url]) == b"3"
            assert await latest([dead.url + "/"]) is None, "other settings are the operator's word"


async def test_a_new_client_asks_each_of_many_nodes_only_a_few_times(monkeypatch):
    urls, asked = [f"http://127.0.0.1:{port}" for port in range(1, 61)], []

    async def answer(url, _):
        asked.append(url)
        await asyncio.sleep(0)
        more = {"ledger_url": url, "peer_url": url, "serving": False, "fault": None}
        return SimpleNamespace(**vars(node("ours", urls)), **more)

    async with connect(urls) as cluster:
        monkeypatch.setattr(cluster.peers, "_anyones_info", answer)
        await asyncio.gather(*map(cluster.peers.info, urls))
    assert cluster.peers.cluster == "ours" and len(asked) <= 2 * len(urls)
