"""The client's real writes and reads, against nodes in memory and on a virtual clock."""

import asyncio
import os
import random
from types import SimpleNamespace

import pytest

from layerfold.errors import Lost, Missing, Unavailable
from layerfold.protocol import names
from layerfold.protocol.records import StorageMap
from layerfold.storage import messages
from layerfold.storage.client import blobs, peer, relay, spread
from layerfold.storage.client.transfer import Answer, HasWhole
from layerfold.storage.coding import pieces
from layerfold.storage.node.refill import in_turns
from tests.simulation.world import simulate
from tests.storage.rig import a_sum

SIZES = [1, 2, 3, 4, 5, 9, 15, 55]


class Node:
    def __init__(self):
        self.files, self.fault, self.takes_s = {}, None, 0.05
        self.writes = self.open = self.most_open = self.sent_bytes = 0
        self.is_caught_up = self.reaches_others = True
        self.is_unplugged = False
        """From the other nodes, whose packets vanish."""
        self.copies = self.crossings = self.bytes_per_s = self.distance_s = 0

    async def _wait(self):
        if self.fault == "refuses":
            raise Unavailable("the disk is full")
        await asyncio.sleep(15 if self.fault == "silent" else self.takes_s)
        if self.fault == "silent":
            raise Unavailable("timed out")

    async def put(self, files, doomed):
        self.writes, self.open = self.writes + 1, self.open + 1
        self.most_open = max(self.most_open, self.open)
        try:
            await self._wait()
        finally:
            self.open -= 1
        self.files = {name: data for name, data in self.files.items() if pieces.blob_of(name) not in doomed}
        self.files |= {name: bytes(data) for name, data in files.items()}

    async def copy(self, blobs, source):
        await self._wait()
        if self.is_unplugged or source.is_unplugged:
            await asyncio.sleep(19)
        if not self.reaches_others or self.is_unplugged or source.is_unplugged:
            raise Unavailable("no storage node gave it")
        self.files |= {name: source.files[name] for name in blobs}
        source.copies += 1
        self.crossings += self.distance_s != source.distance_s

    async def get(self, blob, may_be_whole, on_listing):
        await self._wait()
        found = {name: data for name, data in self.files.items() if pieces.blob_of(name) == blob}
        if blob in found and not may_be_whole:
            raise HasWhole("it has the whole blob")
        on_listing({name: len(data) for name, data in found.items()})
        await asyncio.sleep(0.01)
        self.sent_bytes += sum(map(len, found.values()))
        sound = {name: data for name, data in found.items() if names.matches(name, data)}
        return Answer(sound, len(sound) < len(found), self.is_caught_up)


class Cluster:
    def __init__(self, count):
        self.nodes = [Node() for _ in range(count)]
        self.map = StorageMap({str(index): str(index) for index in range(count)})
        self.forget()

    def forget(self):
        """Become a new client, which knows nothing of the nodes."""

        async def call(url, body, *_):
            if url.endswith(messages.COPY):
                await self.nodes[int(url.removesuffix(messages.COPY))].copy(
                    body.blobs, self.nodes[int(body.source)]
                )
            return True

        self.peers = [peer.Peer(str(index), node) for index, node in enumerate(self.nodes)]
        known = {"nodes": self.map.nodes, "urls": list(self.map.nodes), "sound": lambda: None, "call": call}
        known["tell_apart"] = lambda _: None
        self.client = blobs.BlobClient(SimpleNamespace(at=lambda url: self.peers[int(url)], **known))

    async def put(self, size=spread.WHOLE_BYTES + 1):
        """Return the name, the bytes and the seconds taken."""
        name, began_s = a_sum(data := os.urandom(size)), now_s()
        await self.client.put({name: data}, self.map)
        return name, data, now_s() - began_s

    def k_of(self, blob):
        held = (name for node in self.nodes for name in node.files if pieces.blob_of(name) == blob)
        return min(piece.k if (piece := pieces.parse(name)) else 1 for name in held)

    def check_outlasts_any_minority(self, blob, data):
        held = [{n: d for n, d in node.files.items() if pieces.blob_of(n) == blob} for node in self.nodes]
        k = self.k_of(blob)
        held.sort(key=lambda files: k if blob in files else sum(pieces.parse(n).k == k for n in files))
        left = {name: data for files in held[: len(held) - len(held) // 2] for name, data in files.items()}
        assert pieces.join(blob, left) == data


def now_s():
    return asyncio.get_running_loop().time()


@pytest.fixture
def run(monkeypatch):
    async def at_once(work, *arguments):
        return work(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", at_once)
    for module in (peer, relay, spread):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=now_s))
    random.seed(1)
    return lambda main, count: simulate(lambda _: main(Cluster(count)))


@pytest.mark.parametrize(("count", "k"), [*zip(SIZES, [1, 1, 2, 2, 3, 4, 7, 25], strict=True)])
def test_a_sound_cluster_gets_one_request_a_node_and_a_read_moves_the_blob_once(run, count, k):
    async def main(cluster):
        many = {a_sum(data): data for data in map(os.urandom, [spread.WHOLE_BYTES] * 5)}
        await cluster.client.put(many, cluster.map)
        await asyncio.sleep(1)
        assert {(node.writes, len(node.files)) for node in cluster.nodes} == {(1, 5)}
        for name, data in many.items():
            assert (cluster.k_of(name), await cluster.client.get(name)) == (k, data)
        assert sum(node.sent_bytes for node in cluster.nodes) <= 5 * (spread.WHOLE_BYTES + k)
        assert cluster.k_of((await cluster.put(spread.WHOLE_BYTES - 1))[0]) == 1

    run(main, count)


@pytest.mark.parametrize("count", SIZES[2:])
def test_whatever_a_minority_does_a_write_returns_soon_and_outlasts_any_other_minority(run, count):
    async def main(cluster):
        for _ in range(25 if count < 55 else 8):
            for node in cluster.nodes:
                node.fault, node.takes_s = None, random.uniform(0.02, 0.1)
            most = (count - 1) // 2
            for node in random.sample(cluster.nodes, random.choice([1, most, random.randint(0, most)])):
                node.fault, node.takes_s = random.choice([("silent", 0), ("refuses", 0), (None, 5)])
            name, data, took_s = await cluster.put(random.choice([10, *[spread.WHOLE_BYTES] * 3]))
            cluster.check_outlasts_any_minority(name, data)
            assert took_s < 5
            assert await cluster.client.get(name) == data
            await asyncio.sleep(random.choice([0, 3, 70]))
        await asyncio.sleep(20)
        assert not any(one.transfers or one.writes for one in cluster.peers)

    run(main, count)


@pytest.mark.parametrize(("count", "shrunk_k", "k"), [(3, 1, 2), (5, 2, 3), (15, 6, 7)])
@pytest.mark.parametrize("fault", [("silent", 0), ("refuses", 0), (None, 5)], ids=str)
def test_a_bad_node_delays_two_writes_and_is_trusted_again_once_it_is_well(run, count, shrunk_k, k, fault):
    async def main(cluster):
        bad, waits_s = cluster.nodes[0], []
        bad.fault, bad.takes_s = fault
        for _ in range(100):
            name, _, took_s = await cluster.put()
            waits_s.append(took_s)
            await asyncio.sleep(1)
        assert max(waits_s[:2]) < 1 and max(waits_s[2:]) < 0.1
        assert cluster.k_of(name) == shrunk_k
        assert fault[0] == "refuses" or bad.writes <= 10
        bad.fault, bad.takes_s = None, 0.05
        await asyncio.sleep(peer.RETRY_SLOW_S[1])
        await cluster.put()
        await asyncio.sleep(1)
        assert cluster.k_of((await cluster.put())[0]) == k

    run(main, count)


def test_the_nodes_that_were_passed_over_are_all_tried_at_once_when_one_is_needed(run):
    async def main(cluster):
        for node in cluster.nodes[:27]:
            node.fault = "refuses"
        await cluster.put()
        for node in (*cluster.nodes[:26], cluster.nodes[-1]):
            node.fault = "silent"
        cluster.nodes[26].fault = None
        cluster.peers[26].answered_in(0.5)  # The one that is well looks worst.
        name, data, took_s = await cluster.put()
        cluster.check_outlasts_any_minority(name, data)
        assert took_s < 3

    run(main, 55)


@pytest.mark.parametrize("count", [3, 6])
@pytest.mark.parametrize("is_known", [False, True], ids=["newly silent", "long silent"])
def test_beside_a_silent_site_a_write_ends_once_a_restarting_node_is_back(run, count, is_known):
    async def main(cluster):
        restarts = cluster.nodes[0]
        for node in cluster.nodes[-(count // 3) :]:
            node.fault = "silent"
        for _ in range(3 * is_known):
            await cluster.put()
        restarts.fault = "refuses"
        asyncio.get_running_loop().call_later(3, setattr, restarts, "fault", None)
        name, data, took_s = await cluster.put()
        cluster.check_outlasts_any_minority(name, data)
        assert 3 < took_s < 6

    run(main, count)


def test_links_that_are_all_slow_cause_no_more_pieces(run):
    async def main(cluster):
        for _ in range(10):
            for node in cluster.nodes:
                node.takes_s = random.uniform(2, 8)
            assert cluster.k_of((await cluster.put())[0]) == 3
        assert {node.writes for node in cluster.nodes} == {10}

    run(main, 5)


def test_on_full_links_a_lucky_majority_does_not_make_the_rest_late(run):
    async def main(cluster):
        for turn in range(10):
            for node in cluster.nodes:
                node.takes_s = 0.2 if turn % 3 == 2 else 2
            cluster.nodes[turn % 5].takes_s = 3
            assert cluster.k_of((await cluster.put())[0]) == 3
        assert {node.writes for node in cluster.nodes} == {10}

    run(main, 5)


def test_a_write_fails_without_a_majority_and_says_why(run):
    async def main(cluster):
        for node, fault in zip(cluster.nodes, ["silent", "refuses", "silent"], strict=False):
            node.fault = fault
        with pytest.raises(Unavailable, match=r"needs 3 of 5 nodes .*disk is full.*timed out"):
            await cluster.put()

    run(main, 5)


def test_after_an_outage_of_its_own_a_writer_does_not_send_whole_copies(run):
    async def main(cluster):
        for node in cluster.nodes:
            node.fault = "silent"
        with pytest.raises(Unavailable):
            await cluster.put()
        for node in cluster.nodes:
            node.fault = None
        assert cluster.k_of((await cluster.put())[0]) == 7

    run(main, 15)


@pytest.mark.parametrize("times", [2.5, spread.LATE - 1])
def test_writes_stop_waiting_for_a_node_that_is_always_slow_until_it_is_well(run, times):
    async def main(cluster):
        for node in cluster.nodes:
            node.takes_s = 1
        cluster.nodes[0].takes_s, waits_s = times, []
        for _ in range(60):
            waits_s.append((await cluster.put())[2])
            await asyncio.sleep(1)
        assert max(waits_s[12:]) < 2
        cluster.nodes[0].takes_s = 1
        await asyncio.sleep(peer.RETRY_SLOW_S[1])
        await cluster.put()
        await asyncio.sleep(1)
        assert cluster.k_of((await cluster.put())[0]) == 3

    run(main, 5)


def test_the_nodes_of_another_site_are_not_late_for_being_far(run, monkeypatch):
    monkeypatch.setattr(peer, "_WINDOW_BYTES", 2000)  # So that a small blob takes many round trips.

    async def main(cluster):
        for node, far in zip(cluster.nodes[4:], cluster.peers[4:], strict=True):
            node.takes_s = 0.8
            far.answered_in(0.05)
        for _ in range(20):
            assert cluster.k_of((await cluster.put(size=150_000))[0]) == 4
        assert {node.writes for node in cluster.nodes} == {20}

    run(main, 9)


def test_one_late_write_does_not_shrink_the_code(run):
    async def main(cluster):
        for turn in range(10):
            cluster.nodes[0].takes_s = 0.05 if turn % 2 else 5
            assert cluster.k_of((await cluster.put())[0]) == 3
            await asyncio.sleep(1)

    run(main, 5)


def test_a_node_that_is_back_from_a_trial_has_no_second_chance(run):
    async def main(cluster):
        ks = []
        for takes_s in (5, 5, 0.05, 0.05, 5, 0.05):
            cluster.nodes[0].takes_s = takes_s
            ks.append(cluster.k_of((await cluster.put())[0]))
            await asyncio.sleep(3)
        assert ks == [3, 3, 2, 3, 3, 2]

    run(main, 5)


def test_a_slow_read_does_not_shrink_the_code(run):
    async def main(cluster):
        name, data, _ = await cluster.put()
        cluster.nodes[0].takes_s = 5
        while not cluster.peers[0].avoided:
            assert await cluster.client.get(name) == data
        cluster.nodes[0].takes_s = 0.05
        assert cluster.k_of((await cluster.put())[0]) == 3

    run(main, 5)


def test_the_writes_of_a_process_share_a_few_connections(run):
    async def main(cluster):
        await asyncio.gather(*(cluster.put() for _ in range(12)))
        assert {(node.writes, node.most_open) for node in cluster.nodes} == {(12, spread.BATCHES_AT_ONCE)}

    run(main, 5)


@pytest.mark.parametrize("count", [3, 5, 9, 15])
def test_a_read_gets_round_any_minority_that_is_silent_empty_or_rotten(run, count):
    async def main(cluster):
        for _ in range(20):
            for node in cluster.nodes:
                node.fault, node.files = None, {}
            cluster.forget()
            name, data, _ = await cluster.put()
            await asyncio.sleep(1)
            for node in random.sample(cluster.nodes, random.randint(0, 2)):
                node.files = {name: data}
            for node in random.sample(cluster.nodes, (count - 1) // 2):
                rotten = {file: b"rot" + held[3:] for file, held in node.files.items()}
                node.fault, node.files = random.choice([("silent", node.files), (None, {}), (None, rotten)])
            began_s = now_s()
            assert await cluster.client.get(name) == data
            assert now_s() - began_s < 10

    run(main, count)


@pytest.mark.parametrize(
    ("down", "refilling", "verdict"),
    [(0, 0, Lost), (0, 3, Lost), (2, 0, Missing), (2, 1, Unavailable), (3, 0, Unavailable)],
)
def test_too_few_pieces_are_called_lost_or_missing_only_when_that_is_sure(run, down, refilling, verdict):
    async def main(cluster):
        name, _, _ = await cluster.put()
        for index, node in enumerate(cluster.nodes):
            node.files = node.files if index >= 3 else {}
            node.fault, node.is_caught_up = "refuses" if index < down else None, index < 5 - refilling
        with pytest.raises(Unavailable, match="only 1 of the pieces") as failure:
            await cluster.client.get(name)
        assert failure.type is verdict

    run(main, 5)


@pytest.mark.parametrize("fault", [None, "silent", "has only its piece"])
def test_a_read_begins_at_the_node_that_is_likely_to_have_the_whole(run, fault):
    async def main(cluster):
        name, data, _ = await cluster.put()
        likely = cluster.nodes[3]
        if fault != "has only its piece":
            likely.files, likely.fault = {name: data}, fault
        began_s = now_s()
        assert await cluster.client.get(name, likely_at="3") == data
        assert now_s() - began_s < 2
        assert sum(node.sent_bytes > 0 for node in cluster.nodes) == (3 if fault else 1)

    run(main, 5)


def test_each_new_file_is_rebuilt_first_by_the_node_that_the_others_then_ask():
    nodes = list("abcde")
    files = [names.version_file(version, "weights", b"%d" % n).name for version in (7, 6) for n in range(20)]
    plans = {node: in_turns(files, nodes, node) for node in nodes}
    for name in files:
        [first] = [node for node in nodes if plans[node][name] is None]
        assert {plans[node][name] for node in nodes if node != first} == {first}
        assert min(nodes, key=lambda node: list(plans[node]).index(name)) == first
    assert all(set(list(plan)[:20]) == set(files[:20]) for plan in plans.values())
    sums = [a_sum(b"", sequence) for sequence in (2, 3, 1)]
    assert list(in_turns(sums, nodes, "a").items()) == [(name, None) for name in sums]


@pytest.mark.parametrize(
    ("count", "ledger_nodes"), [(3, {}), (4, {}), (7, {}), (3, {"l": "http://l"}), (15, {})]
)
@pytest.mark.parametrize("size_bytes", [100, spread.WHOLE_BYTES + 1])
@pytest.mark.parametrize("fault", [None, "silent", "refuses"])
def test_any_one_sound_disk_has_all_of_a_version_once_it_is_written(
    run, count, ledger_nodes, size_bytes, fault
):
    async def main(cluster):
        cluster.nodes[0].fault, cluster.nodes[1].takes_s = fault, 0.3
        name, began_s = names.version_file(1, "weights", data := os.urandom(size_bytes)).name, now_s()
        await cluster.client.put({name: data}, StorageMap(cluster.map.nodes, ledger_nodes))
        assert all(node.files.get(name) == data for node in cluster.nodes if not node.fault)
        assert now_s() - began_s < (spread.LATE + 1) * cluster.nodes[1].takes_s

    run(main, count)


@pytest.mark.parametrize("first", range(4))
def test_a_silent_node_holds_a_relayed_version_no_longer_whichever_node_goes_first(run, monkeypatch, first):
    async def main(cluster):
        cluster.nodes[0].fault, cluster.nodes[1].takes_s = "silent", 0.3
        name, began_s = names.version_file(1, "weights", data := bytes(spread.WHOLE_BYTES)).name, now_s()
        await cluster.client.put({name: data}, cluster.map)
        assert now_s() - began_s < (spread.LATE + 1) * cluster.nodes[1].takes_s

    monkeypatch.setattr(spread.random, "sample", lambda peers, _: [*peers[first:], *peers[:first]])
    run(main, 4)


def a_version(count):
    drawn = (os.urandom(spread.WHOLE_BYTES) for _ in range(count))
    return [{names.version_file(1, "weights", data).name: data} for data in drawn]


@pytest.mark.parametrize("count", [4, 5, 15, 55])
def test_a_version_leaves_its_writer_once_and_the_nodes_share_the_copying(run, count, monkeypatch):
    monkeypatch.setattr(messages, "SHARED_BYTES", 0)  # As for layers of full size.

    async def main(cluster):
        await asyncio.gather(*(cluster.client.put(layer, cluster.map) for layer in a_version(24)))
        assert {len(node.files) for node in cluster.nodes} == {24}
        assert sum(node.writes for node in cluster.nodes) == 24
        assert max(node.copies for node in cluster.nodes) <= 2 * 24

    run(main, count)


@pytest.mark.parametrize("count", [4, 15, 55])
def test_the_nodes_share_the_copying_with_the_worst_of_luck(run, count, monkeypatch):
    monkeypatch.setattr(messages, "SHARED_BYTES", 0)
    monkeypatch.setattr(spread.random, "sample", lambda peers, _: list(peers))

    async def main(cluster):
        await asyncio.gather(*(cluster.client.put(layer, cluster.map) for layer in a_version(24)))
        assert max(node.copies for node in cluster.nodes) <= 2 * 24

    run(main, count)


def in_two_sites(cluster):
    for index, node in enumerate(cluster.nodes):
        node.distance_s = 0.05 if index % 2 else 0.001


@pytest.mark.parametrize("count", [4, 14, 55])
def test_a_version_leaves_its_writers_site_once(run, count, monkeypatch):
    monkeypatch.setattr(messages, "SHARED_BYTES", 0)

    async def main(cluster):
        in_two_sites(cluster)
        await asyncio.gather(*(cluster.client.put(layer, cluster.map) for layer in a_version(24)))
        assert {len(node.files) for node in cluster.nodes} == {24}
        assert [sum(node.writes for node in cluster.nodes[site::2]) for site in (0, 1)] == [24, 0]
        assert sum(node.crossings for node in cluster.nodes) == 24

    run(main, count)


def test_a_node_is_not_late_for_the_time_that_it_waits_for_another_to_copy_from(run):
    async def main(cluster):
        for index, node in enumerate(cluster.nodes):  # Most are near, so they set the pace.
            node.distance_s, node.takes_s = (0.001, 0.05) if index < 9 else (0.05, 0.5)
        for layer in a_version(3):
            await cluster.client.put(layer, cluster.map)
            assert all(node.files.items() >= layer.items() for node in cluster.nodes)

    run(main, 14)


@pytest.mark.parametrize("count", [4, 5, 15])
@pytest.mark.parametrize("site", [0, 1])
@pytest.mark.parametrize("fault", ["silent", "refuses", "cut off", "unplugged"])
def test_no_minority_in_one_site_keeps_a_version_from_a_sound_node(run, count, site, fault):
    async def main(cluster):
        in_two_sites(cluster)
        faulty = cluster.nodes[site::2][: 1 if fault == "unplugged" else (count - 1) // 2]
        for node in faulty:
            node.fault = fault if fault in ("silent", "refuses") else None
            node.reaches_others, node.is_unplugged = False, fault == "unplugged"
        sound = [node for node in cluster.nodes if node not in faulty or fault == "cut off"]
        for layer in a_version(20):
            cluster.forget()
            began_s = now_s()
            await cluster.client.put(layer, cluster.map)
            assert all(node.files.items() >= layer.items() for node in sound)
            assert now_s() - began_s < 10

    run(main, count)


@pytest.mark.parametrize(("count", "gbit", "is_relayed"), [(5, 1, True), (5, 25, False), (15, 25, True)])
def test_a_version_is_relayed_only_if_the_link_is_slower_than_all_the_disks(run, count, gbit, is_relayed):
    async def main(cluster):
        for node in cluster.nodes:
            node.bytes_per_s = gbit * 125e6
        await cluster.client.put(a_version(1)[0], cluster.map)
        assert {len(node.files) for node in cluster.nodes} == {1}
        assert sum(node.writes for node in cluster.nodes) == (1 if is_relayed else count)

    run(main, count)


@pytest.mark.parametrize("count", [3, 5])
def test_small_layers_that_wait_for_a_lane_share_a_request_even_if_one_is_given_up(run, count):
    async def main(cluster):
        puts = []
        for layer in (version := a_version(24)):
            puts.append(asyncio.create_task(cluster.client.put(layer, cluster.map)))
            await asyncio.sleep(0.001)
        puts.pop(10).cancel()
        await asyncio.gather(*puts)
        del version[10]
        assert all(node.files.items() >= layer.items() for node in cluster.nodes for layer in version)
        assert max(node.writes for node in cluster.nodes) <= spread.BATCHES_AT_ONCE + 1

    run(main, count)


@pytest.mark.parametrize(("count", "requests"), [(3, 3 * 1), (5, 4)])
def test_layers_that_are_relayed_go_in_smaller_batches(run, count, requests):
    async def main(cluster):
        drawn = (os.urandom(1_900_000) for _ in range(8))
        version = [{names.version_file(1, "weights", data).name: data} for data in drawn]
        await asyncio.gather(*(cluster.client.put(layer, cluster.map) for layer in version))
        assert {len(node.files) for node in cluster.nodes} == {8}
        assert sum(node.writes for node in cluster.nodes) == requests

    run(main, count)


@pytest.mark.parametrize("count", [4, 5, 15, 55])
@pytest.mark.parametrize("fault", ["silent", "refuses", "cut off"])
def test_no_minority_keeps_a_relayed_version_from_a_sound_node(run, count, fault):
    async def main(cluster):
        for node in cluster.nodes[: (count - 1) // 2]:
            node.fault, node.reaches_others = None if fault == "cut off" else fault, False
        for layer in a_version(20):
            cluster.forget()  # so that the first node to be sent it is often a faulty one
            began_s = now_s()
            await cluster.client.put(layer, cluster.map)
            assert all(node.files.items() >= layer.items() for node in cluster.nodes if not node.fault)
            assert now_s() - began_s < 10

    run(main, count)


def test_many_silent_nodes_that_all_come_first_cost_less_than_their_timeouts(run, monkeypatch):
    async def main(cluster):
        for node in cluster.nodes[:27]:
            node.fault = "silent"
        began_s = now_s()
        await cluster.client.put(next(iter(a_version(1))), cluster.map)
        assert now_s() - began_s < 10

    monkeypatch.setattr(spread.random, "sample", lambda peers, _: peers)
    run(main, 55)


@pytest.mark.parametrize("count", [4, 5, 15])
def test_a_first_holder_that_no_other_node_can_reach_costs_seconds(run, count):
    async def main(cluster):
        cluster.nodes[0].is_unplugged = True
        for layer in a_version(60):
            cluster.forget()
            began_s = now_s()
            await cluster.client.put(layer, cluster.map)
            assert all(node.files.items() >= layer.items() for node in cluster.nodes[1:])
            assert now_s() - began_s < 4
        assert cluster.nodes[0].writes, "it was never the first"

    run(main, count)


def test_no_commit_queues_behind_a_close(run):
    async def main(cluster):
        closing = asyncio.gather(*(cluster.client.put(layer, cluster.map) for layer in a_version(96)))
        await asyncio.sleep(0.01)
        assert (await cluster.put())[2] < 2 * cluster.nodes[0].takes_s
        await closing

    run(main, 3)
