"""A bit flips in the database of a running member."""

import asyncio

import pytest

from layerfold.errors import Unavailable
from layerfold.storage import checksums, gateway
from layerfold.storage.client.ledger import LedgerClient
from tests.storage.rig import Rig, until

KEPT = b'"a value to keep"'


async def flip_a_bit(node, text, database="etcd/member/snap/db"):
    """In place, so that the running member sees it."""
    path = node.data / database
    await until(lambda: text in path.read_bytes())
    data, start = path.read_bytes(), -1
    with path.open("r+b") as file:
        while (start := data.find(text, start + 1)) >= 0:
            file.seek(start + 3)
            file.write(bytes([text[3] ^ 1]))


async def write_as_an_older_release(rig, key, value):
    request = gateway.Request([], [gateway.Operation(request_put=gateway.Put(key.encode(), value))])
    await rig.peers.call((await rig.nodes[0].info()).ledger_url + gateway.TXN, request, dict, 10)


def test_every_flipped_bit_of_a_record_is_found():
    key = b"version/1"
    stored = key + checksums.added(key, KEPT)
    assert checksums.opened(key, stored[len(key) :]) == ("sound", KEPT)
    assert checksums.opened(key, KEPT) == ("unchecked", KEPT)
    for bit in range(8 * len(stored)):
        flipped = (int.from_bytes(stored) ^ 1 << bit).to_bytes(len(stored))
        assert checksums.opened(flipped[: len(key)], flipped[len(key) :])[0] == "damaged"


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_a_damaged_record_is_never_served(tmp_path, has_checksum):
    async with Rig(tmp_path, 3) as rig:
        rotten = rig.nodes[0]
        await (rig.set({"x": KEPT}) if has_checksum else write_as_an_older_release(rig, "x", KEPT))
        await flip_a_bit(rotten, KEPT)
        with pytest.raises(Unavailable):
            await LedgerClient(rig.peers, only=rotten.url, deadline_s=0.5).read("x")
        clients = [LedgerClient(rig.peers) for _ in range(12)]
        snapshots = await asyncio.gather(*(until(lambda one=one: one.read("x")) for one in clients))
        assert {snapshot.entries["x"].value for snapshot in snapshots} == {KEPT}


async def test_a_single_node_names_a_damaged_record(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        (node,) = rig.nodes
        await rig.set({"x": KEPT})
        node.process.terminate()
        node.process.wait()
        await flip_a_bit(node, KEPT, "ledger.sqlite")
        await rig.start(node)
        with pytest.raises(Unavailable, match="its copy of the record x is damaged"):
            await LedgerClient(rig.peers, deadline_s=2).read("x")
