"""A ledger that may have gone back, on real servers. `test_private.py` has what that does to a budget."""

import asyncio
import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import rescue
from layerfold.operator.catalogue import find_version
from layerfold.protocol import names, records, tokens
from layerfold.protocol.privacy import Loss
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect, membership, messages, salvage, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node.datadir import DataDir, read_memory
from layerfold.storage.settings import StorageSettings
from tests.kit.operating import let_aggregators_work, manifest_of, status_says, upload
from tests.storage.rig import blobs_in, until
from tests.trust.callers import call


def maker_token(cluster, role="maker"):
    return tokens.sign(cluster.maker_keys["maker-0"], role, maker="maker-0", subject="reader")


async def get(cluster, path, role="maker"):
    return await call(cluster.urls[0] + path, "GET", maker_token(cluster, role))


async def stage_rescue(cli, cluster, *options):
    """As if the one node had started on an operator's word."""
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        assert await storage.ledger.write(transactions.rescue("an id"))
    await cli.text("nodes", "declare-lost", "storage-0", *options)
    await cluster.aggregators[0].start()
    await cluster.ready()


async def lose(cluster, lost):
    await asyncio.gather(*(node.kill() for node in lost))
    for node in lost:
        shutil.rmtree(node.data_dir)
    await asyncio.gather(*(node.start() for node in lost))


def all_hold_every_version_whole(nodes):
    """Each file was on a majority, whole or in pieces, before its version was published."""
    first, *others = (set(blobs_in(node.data_dir, "v*")) for node in nodes)
    return all(first == other for other in others) and not any("~" in name for name in first)


async def test_a_rescue_that_is_cut_short_serves_nothing_until_it_is_finished(cli, cluster, train_round):
    """The survivor and both aggregators run throughout, and the command dies once it has told the nodes."""
    cli.use(cluster)
    await train_round(cluster)
    survivor, *lost = cluster.storage
    await until(lambda: any(survivor.data_dir.glob("blobs/v1/*-published.*")))
    await until(lambda: all_hold_every_version_whole(cluster.storage))
    unlucky, trained = await upload(cluster, "unlucky", 0), await manifest_of(cluster)
    async with connect(
        cluster.storage_urls
    ) as storage:  # A member answers once it has all that was committed.
        await until(lambda: LedgerClient(storage.peers, only=survivor.url).read(records.ROUND))
    await lose(cluster, lost)

    async with connect(cluster.storage_urls) as storage:

        async def told_and_marked():
            await membership.declare_lost(storage, [node.name for node in lost])
            return (await storage.ledger.read(records.RESCUE)).required(records.RESCUE, records.Rescue)

        assert not (await until(told_and_marked)).is_finished
    await until(lambda: not any(node.running for node in cluster.aggregators))
    await asyncio.gather(*(node.start() for node in cluster.aggregators))
    await status_says(cli, "`layerfold nodes declare-lost NAME...` must run to its end")
    assert (await get(cluster, "/v1/versions/latest"))[0] == 503

    printed = await cli.text("nodes", "declare-lost", *(node.name for node in lost))
    assert "paused" in printed and records.UNFINISHED_RESCUE not in printed
    await cluster.ready()
    rescued = await manifest_of(cluster)
    assert rescued.version > 2 and rescued.layers == trained.layers
    assert "--last-version N --without-privacy" in await cli.error("resume", "--without-privacy")
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    listed = {"maker": "maker-0", "phone": "unlucky", "digest": unlucky.digest, "layers": [0]}
    assert await get(cluster, f"/v1/receipts/{rescued.version}/unhonoured") == (200, [listed])
    assert {receipt.round for _, receipt in await train_round(cluster)} == {rescued.version + 1}
    assert "has not gone back" in await cli.text("nodes", "declare-lost", *(node.name for node in lost))


async def test_half_of_the_disks_hold_every_write_so_their_loss_is_no_rescue(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=2))
    early = await upload(cluster, "early", 0)
    await lose(cluster, cluster.storage[1:])
    assert "has not gone back" in await cli.text("nodes", "declare-lost", "storage-1")
    await cluster.ready()
    assert await cli.json("end-round", "--yes") == {
        "version": early.round,
        "phones": 1,
        "layers_changed": 0,
        "unhonoured": [],
    }


@pytest.mark.parametrize("who_knows", ["the disks", "the operator"])
async def test_a_rescue_skips_the_numbers_of_lost_versions_whatever_the_clock(
    cli, start_cluster, train_round, who_knows
):
    cli.use(cluster := await start_cluster())
    [(ticket, receipt), *_], highest = await train_round(cluster), 10**15
    async with connect(cluster.storage_urls) as storage:
        if who_knows == "the disks":
            first = decode_manifest(await storage.blobs.get((await find_version(storage.ledger, 1)).manifest))
            data = msgspec.json.encode(replace(first, version=highest, previous="v2-manifest.lost"))
            nodes = (await storage.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
            await storage.blobs.put({names.version_file(highest, "manifest", data).name: data}, nodes)
    await stage_rescue(cli, cluster, *["--above=1"] * (who_knows == "the disks"))
    assert "version 1 is known" in await cli.error("resume", "--without-privacy", "--last-version", 0)
    said = highest if who_knows == "the operator" else 1
    await cli.text("resume", "--without-privacy", "--last-version", said)
    await cluster.ready()
    skipped = await manifest_of(cluster)
    assert skipped.version > highest and skipped.layers == (await manifest_of(cluster, 1)).layers
    assert {receipt.round for _, receipt in await train_round(cluster)} == {skipped.version + 1}
    assert (await cli.json("release", 1))["number"] > highest
    async with Client(cluster.urls, maker_token(cluster)) as client:
        assert await client.receipt(ticket, receipt.digest) == receipt
    _, figures = await get(cluster, "/v1/maker")
    assert [one["version"] for one in figures["history"] if one["phones"]] == [1, skipped.version + 1]


@pytest.mark.parametrize("phase", ["open", "closing", "sealed"])
@pytest.mark.parametrize("by", ["this release", "0.3.0"])
async def test_a_rescue_publishes_nothing_before_the_operators_word(
    cli, start_cluster, train_round, phase, by
):
    """The ledger went back to the middle of round 2, and no disk knows whether that was published."""
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    await upload(cluster, "early", 0)
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        seen = await storage.ledger.read(records.ROUND, records.CONFIG)
        stale = replace(seen.required(records.ROUND, records.Round), phase=phase, reducers=("0",))
        assert await storage.ledger.write(transactions.move(seen, "close", stale))
        if by == "0.3.0":
            budgets = {"open_budget": None, "next_budget": None}
            loss = Loss(version=1, manifest=stale.base.manifest, repeats_numbers=True, **budgets)
            config = replace(seen.required(records.CONFIG, records.Config), paused=True, loss=loss)
            assert await storage.ledger.write(transactions.configure(seen, config))
    await (cluster.aggregators[0].start() if by == "0.3.0" else stage_rescue(cli, cluster))
    await cluster.ready()
    before = (await cluster.status()).version
    await status_says(cli, "--last-version N")
    for command in (["end-round", "--yes"], ["revert", 0, "--yes"]):
        assert "--last-version N" in await cli.error(*command)
    await let_aggregators_work(cluster, 2)  # Long enough for a close.
    assert (await cluster.status()).version == before
    await cli.text("resume", "--without-privacy", "--last-version", 1)
    with pytest.raises(Refusal, match="not published"):
        await cluster.operator.version(2)
    latest = (await cluster.operator.version()).version
    assert [one["phone"] for one in (await get(cluster, f"/v1/receipts/{latest}/unhonoured"))[1]] == ["early"]
    assert min(receipt.round for _, receipt in await train_round(cluster)) == latest + 1 > 3


async def test_a_rescue_ships_nothing_and_believes_no_maker_until_told(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    number = (await cli.json("release", 1))["number"]
    await stage_rescue(cli, cluster)
    for role in ("maker", "phone"):
        status, problem = await get(cluster, "/v1/versions/latest", role)
        assert (status, problem["reason"]) == (503, "unavailable")
    await cli.text("resume", "--without-privacy", "--last-version", 1)
    assert (await get(cluster, "/v1/release", "phone"))[0] == 404
    assert (await cli.json("release", 1))["number"] > number + 1000


async def test_a_rescue_finishes_while_a_storage_node_is_down(cli, start_cluster, train_round):
    """The others restart, and the old ledger lists files that retention has deleted."""
    cli.use(cluster := await start_cluster(storage_nodes=3, ledger_nodes=3))
    await train_round(cluster)
    lagging, *lost = cluster.ledger_nodes
    await lagging.kill()
    await cli.text("retention", "--versions", 1, "--yes")
    await train_round(cluster)
    await until(lambda: not any(any(node.data_dir.glob("blobs/v1/*learning*")) for node in cluster.storage))
    await asyncio.gather(*(node.kill() for node in cluster.storage + cluster.aggregators))
    await lose(cluster, lost)
    await asyncio.gather(*(node.start() for node in (lagging, *cluster.storage[:2])))
    await cli.text("nodes", "declare-lost", *(node.name for node in lost))
    await cluster.aggregators[0].start()
    await asyncio.gather(*(node.ready() for node in (*cluster.aggregators, *cluster.storage[:2])))
    await cli.text("resume", "--last-version", 2, "--without-privacy")
    assert "past retention" in await cli.error("release", 1)
    assert (await cli.json("backup", "safe"))["versions_with_weights"] == 2


async def test_a_rescue_keeps_the_storage_nodes_that_its_ledger_never_heard_of(
    cli, start_cluster, train_round
):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=3))
    [old], (lagging, *lost) = cluster.storage, cluster.ledger_nodes
    await lagging.kill()
    await (new := cluster.add_storage()).start()
    await cli.text("nodes", "replace", old.name, new.name, new.url)
    await train_round(cluster)
    trained = await manifest_of(cluster)
    await asyncio.gather(old.kill(), cluster.aggregators[0].kill())
    await lose(cluster, lost)
    await lagging.start()
    async with connect([node.url for node in (new, *cluster.ledger_nodes)]) as storage:
        assert await rescue.declare_lost(storage, [node.name for node in lost], cluster.operator_key)
        seen = await storage.ledger.read(records.STORAGE)
        assert seen.required(records.STORAGE, records.StorageMap).nodes == {new.name: new.url}
        assert (
            decode_manifest(await storage.blobs.get((await find_version(storage.ledger, 1)).manifest))
            == trained
        )
    await new.ready()


async def test_a_rescue_takes_the_newest_list_where_the_storage_nodes_keep_the_ledger(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=3, ledger="etcd"))
    lagging, kept, old = cluster.storage
    await lagging.kill()
    await (new := cluster.add_storage()).start()
    await cli.text("nodes", "replace", old.name, new.name, new.url)
    await until(lambda: old.name not in read_memory(kept.data_dir).nodes)
    await asyncio.gather(*(one.kill() for one in (old, kept, new, cluster.aggregators[0])))
    for node in (kept, new):  # They still remember the list.
        shutil.rmtree(node.data_dir / "etcd")
    left = lagging, kept, new
    await asyncio.gather(*(node.start() for node in left))
    async with connect([node.url for node in left]) as storage:
        assert await rescue.declare_lost(storage, [kept.name, new.name], cluster.operator_key)
        listed = (await storage.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
    assert listed.nodes == {node.name: node.url for node in left}
    await asyncio.gather(*(node.ready() for node in left))


async def test_a_rescue_goes_on_from_a_disk_that_missed_a_new_ledger_node(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=3))
    lagging, kept, old = cluster.ledger_nodes
    await lagging.kill()
    await (new := cluster.add_ledger_node()).start()
    await cli.text("nodes", "replace", old.name, new.name, new.url)
    await until(lambda: old.name not in read_memory(cluster.storage[0].data_dir).ledger_nodes)
    await asyncio.gather(old.kill(), cluster.aggregators[0].kill())
    await lose(cluster, [kept, new])
    await lagging.start()
    async with connect([node.url for node in (*cluster.storage, lagging, kept, new)]) as storage:
        assert await rescue.declare_lost(storage, [kept.name, new.name], cluster.operator_key)
        listed = (await storage.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
    assert sorted(listed.ledger_nodes) == sorted(node.name for node in (lagging, kept, new))
    await new.ready()


async def test_a_rescue_goes_on_from_a_ledger_node_that_missed_a_retirement(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=4))
    lagging, *lost, retired = cluster.ledger_nodes
    await lagging.kill()
    await cli.text("nodes", "retire", retired.name)
    await until(lambda: retired.name not in read_memory(cluster.storage[0].data_dir).ledger_nodes)
    await asyncio.gather(retired.kill(), cluster.aggregators[0].kill())
    await lose(cluster, lost)
    await lagging.start()
    async with connect([node.url for node in (*cluster.storage, lagging, *lost)]) as storage:
        assert await rescue.declare_lost(storage, [node.name for node in lost], cluster.operator_key)
    await asyncio.gather(*(node.ready() for node in (lagging, *lost)))


async def test_a_rescue_goes_on_from_a_disk_that_knows_none_of_the_other_ledger_nodes(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=3))
    (lagging, *olds), news = cluster.ledger_nodes, []
    await lagging.kill()
    for old in olds:
        news.append(new := cluster.add_ledger_node())
        await new.start()
        await cli.text("nodes", "replace", old.name, new.name, new.url)
        await old.kill()
    await until(lambda: olds[1].name not in read_memory(cluster.storage[0].data_dir).ledger_nodes)
    await cluster.aggregators[0].kill()
    await asyncio.gather(*(node.kill() for node in news))
    await lagging.start()
    async with connect([node.url for node in (*cluster.storage, lagging, *news)]) as storage:

        async def has_heard():  # Half of the addresses in an emptied node's settings are then in no list.
            return news[1].name in (await storage.peers.info(lagging.url)).ledger_nodes

        await until(has_heard)
        await lose(cluster, news)
        assert await rescue.declare_lost(storage, [node.name for node in news], cluster.operator_key)
        listed = (await storage.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
    assert sorted(listed.ledger_nodes) == sorted(node.name for node in (lagging, *news))
    await asyncio.gather(*(node.ready() for node in (lagging, *news)))


async def test_a_rescue_takes_the_seal_key_that_the_aggregators_have(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        assert await storage.ledger.write(Transaction("forget", {}, {records.SEAL: b'"an earlier key"'}))
    await stage_rescue(cli, cluster)
    await cli.text("resume", "--last-version", 0, "--without-privacy")


async def test_a_node_that_missed_a_rescue_does_not_bring_back_its_list_of_nodes(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=1))
    (old,) = cluster.storage
    await old.kill()
    settings = StorageSettings(name=old.name, data_dir=str(old.data_dir), nodes={old.name: old.url})
    async with DataDir(settings) as data:
        data.remember(epoch=10**6)  # as if a lost history had raised it
    shutil.copytree(old.data_dir, missed := old.data_dir.with_name("missed"))
    await old.start()
    await old.ready()
    await cluster.aggregators[0].kill()
    async with connect([node.url for node in (old, *cluster.ledger_nodes)]) as storage:
        assert await storage.ledger.write(transactions.rescue("an id"))
        await rescue.declare_lost(storage, [cluster.ledger_nodes[0].name], cluster.operator_key)
    await (new := cluster.add_storage()).start()
    await cli.text("nodes", "replace", old.name, new.name, new.url)
    await old.kill()
    shutil.rmtree(old.data_dir)
    missed.rename(old.data_dir)
    await old.start()
    async with connect([node.url for node in (old, new, *cluster.ledger_nodes)]) as storage:
        assert old.name not in (await membership.survey(storage))[0]

        async def has_heard():
            return "not in the cluster" in (await storage.peers.info(old.url, strangers=True)).detail

        await until(has_heard, 30)


async def test_receipts_are_not_disowned_when_a_rescue_lost_their_key(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await cli.text("keys", "generate", "root")
    async with connect(cluster.storage_urls) as storage:
        stale = (await storage.ledger.read(records.SECRETS, records.ROUND)).entries
        root_key = (await cli.json("keys", "replace", "root"))["root_key"]
        await train_round(cluster)  # The old key signs the round that was open.
        held = [receipt for _, receipt in await train_round(cluster) if receipt.maker == "maker-0"]
        await cluster.aggregators[0].kill()
        assert await storage.ledger.write(Transaction("forget", {}, {k: e.value for k, e in stale.items()}))
    await stage_rescue(cli, cluster)
    await cli.text("keys", "replace", "root")
    await cli.text("resume", "--last-version", 2, "--without-privacy")
    await cli.text("receipts", 2, "--maker", "maker-0", "--proof", "proof")
    check = "check-receipts", "proof", "held", "--root-key", root_key
    Path("held").write_bytes(msgspec.json.encode(held))
    assert (await cli.json(*check))["in_record"] == len(held) > 0
    Path("held").write_bytes(msgspec.json.encode([replace(held[0], phone="another")]))
    assert (await cli.run(*check))[0] == 1


async def test_a_ledger_from_before_init_does_not_begin_again_over_published_versions(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v0/*-published.*")))
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        assert await storage.ledger.write(Transaction("forget", {}, {}, [records.ROUND]))
        assert await storage.ledger.write(transactions.rescue("an id"))
    assert "the disks hold version 0" in await cli.error("nodes", "declare-lost", "storage-0")
    with pytest.raises(LayerfoldError, match="a rescue has begun"):
        await cluster.init(tiny_checkpoint, tiny_settings)


async def test_a_node_that_was_declared_lost_gives_up_its_ledger_when_it_returns(cli, cluster, train_round):
    cli.use(cluster)
    lagging, emptied, away = cluster.storage
    await until(lambda: any(lagging.data_dir.glob("blobs/v0/*-published.*")))
    await lagging.kill()
    await train_round(cluster)
    await asyncio.gather(away.kill(), *(node.kill() for node in cluster.aggregators))
    await lose(cluster, [emptied])
    await lagging.start()
    await cli.text("nodes", "declare-lost", emptied.name, away.name)
    await away.start()
    await asyncio.gather(*(node.ready() for node in cluster.storage))
    assert any(away.data_dir.glob("etcd.lost-*/member/wal/*.wal"))
    await emptied.kill()
    await cluster.aggregators[0].start()
    await cluster.aggregators[0].ready()
    assert (await cluster.operator.version()).version > 1


def nodes_that_are(states):
    """An `emptied` node has only what this rescue wrote. A `refilling` one had begun to copy before it."""

    async def call(url, *_):
        if (state := states[url[0]]) == "silent":
            raise Unavailable("no answer")
        held = {"empty": set(), "emptied": {"v9-manifest.0"}}.get(state, {"v0-manifest.0", "v0-published.0"})
        return {name for name in held if ("published" in name) == (url[1:] == messages.PUBLISHED)}

    async def survey(*_):
        return {name: Mock(is_refilling=state == "refilling") for name, state in states.items()}

    return Mock(
        peers=Mock(nodes={name: name for name in states}, urls=list(states), call=call, survey=survey)
    )


@pytest.mark.parametrize(
    ("disks", "lost", "is_enough"),
    [
        ("silent empty empty", "bc", False),
        ("full empty silent", "b", False),
        ("silent emptied emptied", "bc", False),
        ("silent emptied emptied", "", False),
        ("silent full emptied", "", False),
        ("silent full refilling", "", False),
        ("silent full full", "c", False),
        ("full empty silent", "bc", True),
        ("full full silent", "", True),
    ],
)
async def test_no_version_is_given_up_while_a_silent_node_may_hold_it(disks, lost, is_enough):
    asking = salvage.Witnesses.of(nodes_that_are(dict(zip("abc", disks.split(), strict=True))), list(lost))
    if is_enough:
        assert await (await asking).manifests() == {"v0-manifest.0"}
    else:
        with pytest.raises(Unavailable, match="it may hold versions"):
            await asking


async def test_a_witness_that_falls_silent_takes_no_marker_with_it():
    states = {"a": "full", "b": "empty", "c": "empty"}
    witnesses = await salvage.Witnesses.of(nodes_that_are(states), ["b", "c"])
    states["a"] = "silent"
    assert await witnesses.markers() == {"v0-published.0"}
    with pytest.raises(Unavailable):
        await witnesses.whole(["v0-manifest.0"])


async def test_an_emptied_node_says_that_it_has_not_refilled_until_the_rescue_ends(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=3, ledger="etcd"))
    survivor, *lost = cluster.storage
    await asyncio.gather(*(node.ready() for node in cluster.storage))
    await asyncio.gather(survivor.kill(), cluster.aggregators[0].kill())
    await lose(cluster, lost)
    await survivor.start()

    async def says(*expected):
        async with connect(cluster.storage_urls) as storage:
            infos = await storage.peers.ask([node.url for node in cluster.storage])
        return tuple(info and info.is_refilling for info in infos) == expected

    await until(lambda: says(False, True, True))
    await cli.text("nodes", "declare-lost", *(node.name for node in lost))
    await until(lambda: says(False, False, False))


async def test_a_second_rescue_from_an_older_ledger_keeps_the_first_ones_list(
    cli, start_cluster, train_round
):
    cli.use(cluster := await start_cluster())
    (node,) = cluster.storage
    await train_round(cluster)
    await node.kill()
    older = {path: path.read_bytes() for path in node.data_dir.glob("ledger.sqlite*")}
    await node.start()
    await cluster.ready()
    await upload(cluster, "unlucky", 0)
    await stage_rescue(cli, cluster)
    first = (await manifest_of(cluster)).version
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    told = await get(cluster, f"/v1/receipts/{first}/unhonoured")
    assert [one["phone"] for one in told[1]] == ["unlucky"]
    await until(lambda: any(node.data_dir.glob(f"blobs/v{first}/*-published.*")))

    await asyncio.gather(cluster.aggregators[0].kill(), node.kill())
    for path in node.data_dir.glob("ledger.sqlite*"):
        path.unlink()
    for path, data in older.items():
        path.write_bytes(data)
    await node.start()
    await node.ready()
    await stage_rescue(cli, cluster)
    await cli.text("resume", "--last-version", first, "--without-privacy")
    assert await get(cluster, f"/v1/receipts/{first}/unhonoured") == told
