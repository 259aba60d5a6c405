import asyncio
import signal
from unittest.mock import Mock

import pytest

from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.protocol import records
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.records import StorageMap
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect, gateway, transactions
from layerfold.storage.client import ledger
from layerfold.storage.client.peer import Peer
from layerfold.storage.interfaces import Entry, Snapshot, Span, Transaction, under
from tests.simulation.world import simulated
from tests.storage.rig import Rig, until


@pytest.mark.parametrize("kind", ["etcd", "sqlite"])
async def test_both_ledgers_keep_the_same_contract(tmp_path, kind):
    async with Rig(tmp_path, 1, ledger=kind) as rig:
        read, write = rig.ledger.read, rig.ledger.write
        first = await write(
            Transaction("", {"a/1": 0}, {"a/1": b"one", "a/2": b"", "a/é": b"\0\xff", "a0": b"x"})
        )
        assert (await read(under("a/"), "absent")).entries == {
            "a/1": Entry(b"one", first),
            "a/2": Entry(b"", first),
            "a/é": Entry(b"\0\xff", first),
        }
        assert list((await read(Span("a/2", "b", limit=2))).entries) == ["a/2", "a/é"]

        assert await write(Transaction("", {"a/1": first, "a/2": 0}, {"b": b""}, ["a/1"])) is None
        second = await write(Transaction("", {"a/1": first}, {"b": b""}, [under("a/")]))
        snapshot = await read(under("a"), "b")
        assert (list(snapshot.entries), snapshot.revision) == (["a0", "b"], second)
        assert second == first + 1
        assert await write(Transaction("", {"a/1": 0}, deletes=["a/1"])) == second

        riding = Transaction("", {"b": second}, {"b": b"rode"})
        assert await read("b", after=riding) == (second + 1, {"b": Entry(b"rode", second + 1)}, True)
        assert await read("b", after=riding) == (second + 1, {"b": Entry(b"rode", second + 1)}, False)

        for impossible in (
            Transaction("", {}, {str(key): b"" for key in range(gateway.MAX_OPERATIONS + 1)}),
            Transaction("", {}, {"big": bytes(gateway.MAX_WRITE_BYTES + 1)}),
            Transaction("", {}, {"a/1": b""}, [under("a/")]),
        ):
            with pytest.raises(ValueError, match="can never accept"):
                await write(impossible)

        await rig.set({"count": b"0"})

        async def increment():
            while True:
                value, revision = (await read("count")).entries["count"]
                if await write(Transaction("", {"count": revision}, {"count": b"%d" % (int(value) + 1)})):
                    return

        await asyncio.gather(*(increment() for _ in range(8)))
        rig.nodes[0].kill()
        await rig.start(rig.nodes[0])
        # A resent write that had landed reports a failed guard, so a slow machine may count more.
        assert int(await rig.get("count")) >= 8


async def test_one_url_finds_every_node_and_a_paused_leader_is_left_for_good(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        leader = await rig.etcd_leader()
        # The leader stays the nearest, so only its silence can turn the client away.
        monkeypatch.setattr(Peer, "round_trip_s", property(lambda peer: float(peer.url != leader.url)))
        async with connect([leader.url]) as cluster:
            await until(lambda: cluster.ledger.read("x"))
            leader.signal(signal.SIGSTOP)
            await until(lambda: cluster.ledger.write(Transaction("", {}, {"x": b"1"})))
            asked, ask = [], cluster.ledger._ledger._ask
            cluster.ledger._ledger._ask = lambda url, request: asked.append(url) or ask(url, request)
            assert (await until(lambda: cluster.ledger.read("x"))).entries["x"].value == b"1"
            assert asked[0] != leader.url


async def test_with_every_node_down_only_the_calls_fail():
    ports = Ports()
    url = f"http://127.0.0.1:{ports.reserve()}"
    async with connect([url + "/"]) as cluster:
        with pytest.raises(Unavailable, match=url):
            await ledger.LedgerClient(cluster.peers, deadline_s=0.3).read("x")
        await cluster.blobs.delete(["anything"])
        assert [node.ready for node in await cluster.blobs.health()] == [False]
    ports.release()


@simulated
async def test_a_ledger_that_is_slow_everywhere_gets_no_extra_copies(_, monkeypatch):
    monkeypatch.setattr(ledger, "time", Mock(monotonic=asyncio.get_running_loop().time))
    monkeypatch.setattr(ledger, "PATIENCE_S", 0.02)
    peers = Mock(
        ledger_urls=list("abcde"), at=lambda url: Mock(is_silent=False, round_trip_s=0.05 * (url != "c"))
    )
    peers.unlisted_urls = []
    client, asked, delays_s = ledger.LedgerClient(peers, deadline_s=60), [], {}

    async def answer(url, _):
        asked.append(url)
        await asyncio.sleep(delays_s.get(url, 0.2))
        return Snapshot(1, {}, applied=True)

    async def copies():
        asked.clear()
        assert await client.write(Transaction("", {}))
        return len(asked)

    monkeypatch.setattr(client, "_ask", answer)
    assert [await copies() for _ in range(6)][3:] == [1, 1, 1]
    assert asked == ["c"], "the nearest"
    delays_s["c"] = 600
    assert await copies() == 2, "a node that falls silent is still left"
    assert await copies() == 1


async def test_a_single_node_that_moved_is_found_at_the_address_in_the_settings(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        await rig.set({"a": b"here"})
        rig.peers.use(StorageMap({"s0": f"http://127.0.0.1:{(ports := Ports()).reserve()}"}))
        assert (await rig.ledger.read("a")).entries["a"].value == b"here"
        ports.release()


async def test_a_write_whose_first_answer_is_lost_is_known_to_have_landed(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        client, ask, lost = rig.ledger._ledger, rig.ledger._ledger._ask, []

        async def losing(url, request):
            reply = await ask(url, request)
            if lost:
                raise lost.pop()
            return reply

        client._ask, before = losing, await client.read(under(records.LIVE))
        ref, opened = VersionRef(1, "v1-manifest.x", ""), {"settings": RoundSettings(), "opened_at": 0}

        def publishing(date_s):
            entry = records.VersionEntry(ref=ref, published_at=date_s)
            return transactions.publish(before, entry, records.Round(base=ref, **opened))

        for date_s, is_first in ((1.0, True), (2.0, False)):
            lost.append(Unavailable("the answer was lost"))
            assert bool(await client.write(publishing(date_s))) == is_first
