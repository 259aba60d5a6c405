"""Real servers beside those of a made-up next release. `layerfold chaos --upgrade` adds load and faults."""

import asyncio
import shutil
from unittest import mock

import pytest

from layerfold.aggregator.state import tracker
from layerfold.errors import Fatal
from layerfold.protocol import records
from layerfold.sim.chaos.next_release import FORMAT, NODES_FIELD, QUORUM_FIELD, running
from layerfold.storage import connect, gateway, transactions
from layerfold.storage.client.joint_calls import JointCalls
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Span, Transaction, under
from layerfold.storage.node.datadir import MEMORY_FILE, read_memory
from tests.kit.next_release import restart
from tests.kit.operating import manifest_of, status_says, upload
from tests.kit.rescues import forgotten
from tests.kit.several import play
from tests.storage.rig import until

OURS = records.LEDGER_FORMAT
TOO_OLD = "An upgrade has been finished, so use the newer release"
FINISH = "upgrade", "finish", "--yes"
RESUME = "resume", "--without-privacy", "--last-version=9"


async def stored(cluster, key):
    """As it is in the ledger, whatever the format."""
    async with connect(cluster.storage_urls) as storage:
        return (await until(lambda: LedgerClient(storage.peers).read(key))).decoded(key, object)


async def take(cluster, nodes, is_next=True):
    await restart(nodes, is_next)
    await cluster.ready()


async def ends(node):
    await restart([node], is_next=False)
    await until(lambda: not node.running)
    assert TOO_OLD in node.log_path.read_text().splitlines()[-1]


async def test_finish_refuses_beside_an_old_holder_that_answers_with_some_trouble(cli, start_cluster):
    cli.use(cluster := await start_cluster(holders=3))
    await (behind := cluster.holders[2]).kill()
    behind.config_path.write_text(f'clusters = ["{"0" * 16}"]\n{behind.config_path.read_text()}')
    await behind.start()
    await take(cluster, cluster.storage + cluster.aggregators + cluster.holders[:2])

    async def is_heard():
        return "`clusters` do not have" in (await cluster.status()).holders[2].trouble

    await until(is_heard)
    with running():
        assert "not upgraded: key holder maker-2" in await cli.error(*FINISH)


async def test_an_upgrade_can_be_undone_until_it_is_finished_and_then_shuts_the_old_release_out(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(holders=3))
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    servers = cluster.storage + cluster.aggregators
    assert f"format {OURS}" in await cli.text(*FINISH) and not (await cluster.status()).upgrade

    await take(cluster, cluster.aggregators)
    await status_says(cli, "can still be undone. Not upgraded yet: node storage-0, key holder maker-0")
    with running():
        assert "99.0.0" in await cli.text("upgrade", "check")
        assert "not upgraded: node storage-0" in await cli.error(*FINISH)
        await cli.text("settings", "--name=de", "--set=quorum=3")
        await cli.text("init", "--from=de:0", "--name=fr")
    await take(cluster, cluster.storage)
    await play(cluster, "default")
    with running():
        assert "not upgraded: key holder maker-0" in await cli.error(*FINISH)
    await take(cluster, servers, is_next=False)
    await play(cluster, "fr")
    assert (await cli.json("status", "--name=de"))["next_settings"]["quorum"] == 3

    await cluster.holders[2].kill()
    await take(cluster, servers + cluster.holders[:2])
    await status_says(cli, "until you run `layerfold upgrade finish`")
    assert "finish with that one" in await cli.error(*FINISH)
    receipt = await upload(cluster, "before-the-finish", 0)
    with running():
        assert "stays out: key holder maker-2." in await cli.error(*FINISH[:2])
        assert await stored(cluster, records.FORMAT) == OURS
        assert "with their next round: default, de, fr." in await cli.text(*FINISH)
        await status_says(cli, f"takes format {FORMAT} with its next round")
        await cli.text("end-round", "--name=default", "--yes")
        await play(cluster, "default")
        await cli.text("init", "--from=de:0", "--name=it")
        formats = {"default": FORMAT, "de": OURS, "fr": OURS, "it": FORMAT}
        assert (await cli.json("upgrade", "check"))["rounds"] == formats
        assert not (await cluster.status()).upgrade
    last, first = await manifest_of(cluster, 2), await manifest_of(cluster, 3)
    assert receipt and last.round.phones == 1
    assert (last.ledger_format, first.ledger_format) == (OURS, FORMAT)

    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v3/*-published*")))
    for command in (
        ["backup", "safe"],
        ["init", "--from=de:0", "--name=es"],
        ["models", "delete", "de", "--yes"],
        ["nodes", "retire", "storage-0"],
        ["upgrade", "check"],
        ["export", "out", "--version=3", "--without-ledger"],
    ):
        assert TOO_OLD in await cli.error(*command), command
    await ends(cluster.aggregators[0])
    await ends(cluster.storage[0])


async def test_a_release_after_the_next_waits_for_the_finish_and_for_every_round(
    cli, start_cluster, monkeypatch
):
    cli.use(cluster := await start_cluster())
    await take(cluster, cluster.nodes)

    async def refusal():
        with running(), monkeypatch.context() as later:
            later.setattr(records, "OLDEST_WRITTEN_FORMAT", FORMAT)
            later.setattr(records, "LEDGER_FORMAT", FORMAT + 1)
            return (await cli.run("upgrade", "check"))[0]

    assert "finish that upgrade" in await refusal()
    with running():
        await cli.text(*FINISH)
    assert "has not reached the open round of default" in await refusal()
    await play(cluster, "default")
    assert not await refusal()


async def test_no_read_passes_a_later_format_however_many_keys_it_has(start_cluster):
    cluster = await start_cluster(aggregators=0, checkpoint=None)
    reads = [[f"key-{n}" for n in range(count)] for count in (1, *range(124, gateway.MAX_OPERATIONS + 1))]
    async with connect(cluster.storage_urls) as storage:
        ledger = storage.ledger
        await ledger.write(transactions.finish_upgrade(await ledger.read(records.STORAGE), 7))
        assert [(await ledger.read(*keys)).entries for keys in reads] == [{}] * len(reads)
        assert (await ledger.read(Span("e", "g"))).entries.keys() == {records.FORMAT}
        await ledger.write(Transaction("test", {}, {"first": b""}))
        assert (await ledger.read(Span("e", "g", limit=1))).entries.keys() == {"first"}
        with mock.patch.object(LedgerClient, "read", autospec=True, side_effect=LedgerClient.read) as calls:
            await ledger.read(under(records.LIVE), *reads[-1][: tracker._MOST_ASKED - 1])
            joint = JointCalls(ledger, 1.0)
            callers = {key: joint.ledger_for(key) for key in reads[-1]}
            await asyncio.gather(
                *(one.read(key, after=transactions.nothing()) for key, one in callers.items())
            )
        assert len(calls.call_args_list[1].args) > 120
        assert not [call for call in calls.call_args_list if call.args[1:] == (records.FORMAT,)]
        await take(cluster, cluster.storage)
        seen = await until(lambda: ledger.read(records.FORMAT, records.STORAGE))
        assert await ledger.write(transactions.finish_upgrade(seen, FORMAT))
        for keys in *reads, [Span("e", "g", limit=1)]:
            with pytest.raises(Fatal, match=TOO_OLD):
                await ledger.read(*keys)


async def test_a_node_whose_vote_was_suspended_stays_out_after_the_finish_until_it_is_upgraded(
    cli, start_cluster
):
    cli.use(cluster := await start_cluster(storage_nodes=3, storage_settings={"suspend_vote_after_s": 2}))
    *others, silent = cluster.storage
    await silent.kill()
    await until(lambda: all(read_memory(node.data_dir).proven_removals for node in others))
    await take(cluster, others + cluster.aggregators)
    with running():
        assert "stays out: node storage-2." in await cli.error(*FINISH[:2])
        await cli.text(*FINISH)
    await take(cluster, others[:1])
    listed = await stored(cluster, records.STORAGE)

    await ends(silent)
    await ends(silent)  # Now by its own disk.
    shutil.rmtree(silent.data_dir)
    await ends(silent)
    await play(cluster, "default")
    assert NODES_FIELD in listed and await stored(cluster, records.STORAGE) == listed

    await take(cluster, [silent])
    await others[0].kill()
    await play(cluster, "default")


async def test_servers_that_were_frozen_across_the_finish_end_as_they_wake(cli, cluster):
    cli.use(cluster)
    frozen = [cluster.storage[2], cluster.aggregators[1]]
    await take(cluster, [node for node in cluster.nodes if node not in frozen])
    for node in frozen:
        node.pause()
    await status_says(cli, "until you run `layerfold upgrade finish`")
    with running():
        await cli.text(*FINISH)
    for node in frozen:
        node.resume()
        await until(lambda node=node: not node.running)
        assert TOO_OLD in node.log_path.read_text()
    await play(cluster, "default")


@pytest.mark.parametrize("is_finished", [False, True])
async def test_a_restore_keeps_the_format_of_its_backup(cli, start_cluster, is_finished):
    cli.use(cluster := await start_cluster())
    await cli.text("backup", "safe")
    await take(cluster, cluster.nodes)
    with running():
        await (cli.text(*FINISH) if is_finished else cli.text("status"))
        await play(cluster, "default")
        await cli.text("backup", "safe")

    cli.use(new := await start_cluster(checkpoint=None))
    new.maker_keys = cluster.maker_keys
    if is_finished:
        assert TOO_OLD in await cli.error("restore", "safe")
        with running():
            assert "still runs on the node storage-0" in await cli.error("restore", "safe")
        await restart(new.nodes)
        await new.storage[0].ready()
    with running():
        await cli.text("restore", "safe")
        await new.ready()
        await cli.text(*RESUME)
    await play(new, "default")
    opened = await stored(new, records.ROUND)
    assert (opened["format"], QUORUM_FIELD in opened) == ((FORMAT, True) if is_finished else (OURS, False))


async def test_a_rescue_in_the_middle_of_an_upgrade_leaves_the_way_back_open(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await take(cluster, cluster.aggregators)
    with running():
        async with forgotten(cli, cluster):
            await play(cluster, "default")
        await cli.text(*RESUME)
    await take(cluster, cluster.aggregators, is_next=False)
    await play(cluster, "default")


@pytest.mark.parametrize("witness", ["a node", "a manifest"])
async def test_a_rescue_from_before_the_finish_does_not_undo_it(cli, start_cluster, witness):
    cli.use(cluster := await start_cluster())
    await take(cluster, cluster.nodes)
    (node,) = cluster.storage
    memory = (node.data_dir / MEMORY_FILE).read_bytes()

    def forget():
        if witness == "a manifest":
            (node.data_dir / MEMORY_FILE).write_bytes(memory)

    with running():
        async with forgotten(cli, cluster, forget):
            await cli.text(*FINISH)
            for _ in range(2 if witness == "a manifest" else 1):
                await play(cluster, "default")
            await until(lambda: read_memory(node.data_dir).seen_format == FORMAT)
        assert (await cli.json("upgrade", "check"))["rounds"] == {"default": FORMAT}
    assert TOO_OLD in await cli.error("backup", "safe")
