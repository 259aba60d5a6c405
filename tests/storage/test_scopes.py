"""Two models on the same real nodes. Both use the same numbers and phones."""

import asyncio
import shutil

import pytest

from layerfold.errors import LayerfoldError
from layerfold.operator import models, rescue
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.catalogue import find_version
from layerfold.operator.initialise import first_config, initialise
from layerfold.operator.restore import restore
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect, garbage, membership, salvage, scopes
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction, under
from tests.aggregator.phones import Phones
from tests.storage.rig import blobs_in, until

LAYERS = [(0, 1), (1, 2), (0, 3), (2, 3)]


class Pair:
    """Server 0 is asked about the first model, and server 1 about the other."""

    def __init__(self, cluster, storage, checkpoint, settings):
        self.cluster, self.storage, self.checkpoint = cluster, storage, checkpoint
        self.config = first_config(settings, cluster.operator_key, cluster.maker_keys)

    def at(self, server):
        return Phones(self.cluster, self.checkpoint.layout, server * f"de.{self.scope}")

    def of(self, scope):
        return scopes.of(self.storage.ledger, self.storage.blobs, scope)

    async def add(self, name):
        return model_ids.scope_of(
            (await self.cluster.add_model(name, self.checkpoint, self.config.settings)).model
        )

    async def count(self, server, layer_sets, prefix="p"):
        return await self.at(server).count(
            await self.at(server).cohort(*layer_sets, server=server, prefix=prefix), server
        )

    async def play(self, server, number):
        return await self.at(server).check_version(number, await self.count(server, LAYERS), server)

    async def needed(self, scope):
        """The files of its kept versions, as nodes name them."""
        ledger, blobs = self.of(scope)
        entries = (await ledger.read(under(records.VERSION))).decoded_under("version/", records.VersionEntry)
        return {
            names.scoped(name, scope)
            for entry in entries.values()
            for name in garbage.version_files(entry, decode_manifest(await blobs.get(entry.ref.manifest)))
        }

    async def hold_exactly(self, files):
        def held(node):
            return set(blobs_in(node.data_dir))

        await until(lambda: all(held(node) == files for node in self.cluster.storage if node.running))

    async def layers(self, scope):
        ledger, blobs = self.of(scope)
        return decode_manifest(await blobs.get((await find_version(ledger, None)).manifest)).layers


@pytest.fixture
async def pair(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(storage_nodes=3, aggregators=2)
    async with connect(cluster.storage_urls) as storage:
        pair = Pair(cluster, storage, tiny_checkpoint, tiny_settings)
        pair.scope = await pair.add("de")
        yield pair


async def empty(*nodes):
    await asyncio.gather(*(node.kill() for node in nodes))
    for node in nodes:
        shutil.rmtree(node.data_dir)
    await asyncio.gather(*(node.start() for node in nodes))


async def test_each_models_receipts_and_versions_outlast_every_disk_in_turn(pair):
    cluster = pair.cluster
    await pair.play(0, 1)  # so the other's open round is one that the first has published
    await pair.play(0, 2)
    counted = [await pair.count(server, LAYERS[:3]) for server in (0, 1)]
    await asyncio.gather(*(node.kill() for node in cluster.aggregators))
    for node in cluster.storage:
        await empty(node)
        await node.ready()
    await asyncio.gather(*(node.start() for node in cluster.aggregators))
    await cluster.ready()
    for server, number in ((0, 3), (1, 1)):
        last = await pair.count(server, LAYERS[3:], "last")
        await pair.at(server).check_version(number, counted[server] + last, server)
    await pair.hold_exactly(await pair.needed("") | await pair.needed(pair.scope))

    theirs = (await pair.at(1).manifest(1, 1)).layers[0].float32.name
    for name in (theirs, names.scoped(theirs, pair.scope)):
        assert (await pair.at(0).ask("GET", f"/v1/files/{name}")).status != 200
    for scope, latest in (("", 3), (pair.scope, 1)):
        disks = salvage.Directories([cluster.storage[0].data_dir], scope)
        for source in (disks, salvage.Servers(pair.storage, scope)):
            ref = await salvage.published(source)
            assert decode_manifest(bytes(await source.get(ref.manifest))).version == latest


async def test_only_a_deleted_models_files_are_swept(pair):
    await pair.play(1, 1)
    await pair.count(1, LAYERS[:1])
    await pair.cluster.aggregators[1].kill()
    await initialise(*pair.of(unknown := "f" * 16), pair.checkpoint, pair.config)
    strays = {path for node in pair.cluster.storage for path in node.data_dir.glob(f"blobs/*{unknown}/*")}

    await models.delete(pair.storage.ledger, pair.storage.blobs, pair.scope)
    again = await pair.add("de")
    await models.delete(pair.storage.ledger, pair.storage.blobs, pair.scope)
    await until(lambda: not any(pair.cluster.directory.glob(f"storage-*/data/blobs/**/*{pair.scope}*")))
    assert not (await pair.storage.ledger.read(under(records.prefix_of(pair.scope)))).entries
    assert strays and all(path.exists() for path in strays)
    for path in strays:
        path.unlink()
    await pair.hold_exactly(await pair.needed("") | await pair.needed(again))
    with pytest.raises(LayerfoldError, match="no model that can be deleted"):
        await models.delete(pair.storage.ledger, pair.storage.blobs, "")


async def test_a_model_whose_rounds_are_shorter_than_one_try_is_deleted_all_the_same(pair, monkeypatch):
    own, numbers = pair.of(pair.scope)[0], iter(range(1, 4))

    async def publish_meanwhile(*_):
        if not (await own.read(records.CONFIG)).required(records.CONFIG, records.Config).paused:
            await pair.play(1, next(numbers))

    monkeypatch.setattr(models.verdicts, "catch_up", publish_meanwhile)
    mark = (await own.read(records.CONFIG)).revision
    await models.delete(pair.storage.ledger, pair.storage.blobs, pair.scope, mark=mark)
    assert pair.scope in (await models.read(pair.storage.ledger))[1].deleted


async def test_a_node_that_leaves_takes_no_models_last_copy(pair):
    await pair.play(1, 1)
    await pair.hold_exactly(await pair.needed("") | await pair.needed(pair.scope))
    *staying, leaver = pair.cluster.storage
    file = names.scoped((await pair.at(1).manifest(1, 1)).layers[0].float32.name, pair.scope)
    copies = [next(node.data_dir.glob(f"blobs/*/{file}")) for node in staying]
    for path in copies:
        path.write_bytes(b"rot")
    await membership.retire(pair.storage, leaver.name)
    assert any(names.matches(file, path.read_bytes()) for path in copies)


async def test_a_backup_brings_every_model_back(pair, start_cluster, tmp_path):
    trained = {"": (await pair.play(0, 1)).layers, pair.scope: (await pair.play(1, 1)).layers}
    await models.add(pair.storage.ledger, "half-added")
    await back_up(pair.storage.ledger, pair.storage.blobs, folder := tmp_path / "backup")
    fresh = await start_cluster(checkpoint=None)
    async with connect(fresh.storage_urls) as storage:
        pair.storage, restoring = storage, (storage.ledger, storage.blobs, Backup(folder), fresh.operator_key)
        victim = next(folder.glob(f"models/{pair.scope}/files/v1-weights.*"))
        victim.rename(aside := tmp_path / "aside")
        with pytest.raises(LayerfoldError, match=victim.name):
            await restore(*restoring)
        assert not (await storage.ledger.read(records.MODELS, records.ROUND)).entries
        aside.rename(victim)

        await restore(*restoring)
        # As if it had been killed just before its last transaction.
        await storage.ledger.write(Transaction("test", {}, {}, [records.ROUND]))
        number = (await find_version(pair.of(pair.scope)[0], None)).version
        await restore(*restoring)
        assert (await find_version(pair.of(pair.scope)[0], None)).version == number > 1
        assert scopes.models(await storage.ledger.read(records.MODELS)).scopes == {"de": pair.scope}
        assert {scope: await pair.layers(scope) for scope in trained} == trained


async def test_a_rescue_takes_every_model_on_and_is_held_up_by_none(pair):
    cluster, ledger = pair.cluster, pair.storage.ledger
    trained = {"": (await pair.play(0, 1)).layers, pair.scope: (await pair.play(1, 1)).layers}
    ruined = await pair.add("ruined")
    await pair.hold_exactly({name for scope in (*trained, ruined) for name in await pair.needed(scope)})
    [(unlucky, _)] = await pair.count(1, LAYERS[:1])
    survivor, *lost = cluster.storage
    # A write needs only two members, so the survivor's may be behind until it has answered a read.
    await until(lambda: LedgerClient(pair.storage.peers, only=survivor.url).read(under(records.LIVE)))
    await asyncio.gather(*(node.kill() for node in cluster.nodes))
    next(survivor.data_dir.glob(f"blobs/v0_{ruined}/v0-weights*")).unlink()
    await asyncio.gather(empty(*lost), survivor.start())

    assert await rescue.declare_lost(pair.storage, [node.name for node in lost], cluster.operator_key)
    listed = scopes.models(await ledger.read(records.MODELS))
    signers = {ruined: listed.signers[ruined]}
    assert listed == records.Models(
        {"de": pair.scope}, lost={ruined: "ruined"}, relisted=(ruined,), signers=signers
    )
    assert {scope: await pair.layers(scope) for scope in trained} == trained
    for scope in trained:
        seen = await pair.of(scope)[0].read(records.CONFIG, records.ROUND, under(records.MEMBER))
        assert seen.required(records.CONFIG, records.Config).paused and len(seen.entries) == 2
        number = seen.required(records.ROUND, records.Round).base.version
        assert number > 2
    await cluster.aggregators[1].start()
    token = cluster.operator_token
    listed = await pair.at(1).insist("GET", f"/v1/receipts/{number}/unhonoured?model=de", token, 1)
    assert [one["digest"] for one in listed.json] == [unlucky.digest]
    await cluster.ready()
    assert any(survivor.data_dir.glob(f"blobs/v0_{ruined}/v0-manifest*"))
