"""Every release opens the clusters that earlier ones stored, and refuses a format that it does not know."""

import contextlib
import itertools
import json
import sqlite3

import msgspec
import numpy as np
import pytest

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.restore import restore
from layerfold.privacy import proofs
from layerfold.protocol import names, records, tickets, tokens
from layerfold.protocol.weights import decode_layer, decode_manifest
from layerfold.storage import connect
from layerfold.trust import seal
from layerfold.trust.keys import load_key
from tests.aggregator import twin
from tests.aggregator.phones import Phones, Upload, until
from tests.kit.stored_clusters import ABOVE, FIRST_SQLITE, FIXTURES, first_manifest, noted, opened, unpack

ARCHIVES = sorted(path for path in FIXTURES.glob("cluster-*.tar.xz") if "private" not in path.name)


def phones_of(cluster, folder):
    return Phones(cluster, decode_manifest(first_manifest(folder)).layout)


async def check_the_past(phones, versions, updates):
    for ref in versions:
        assert await phones.published(ref["version"]) == ref
        manifest = await phones.manifest(ref["version"])
        files = [
            file for layer in manifest.layers for file in (layer.float32, layer.bfloat16, layer.int6) if file
        ]
        for file in [*files, manifest.frozen, *manifest.assets.values()]:
            await phones.file(file.name)
    for update in updates:
        answer = (await phones.insist("GET", update.upload.path, update.upload.ticket)).json
        assert answer == {"signature": answer["signature"]} | update.receipt  # release 0.1.0 signed none
    status = await phones.cluster.status()
    assert await phones.cluster.operator.model_names() == ["default"]
    assert (status.release.target.version, status.history[1].evaluation.overall.loss) == (1, 2.5)


async def figures(phones):
    return (await phones.insist("GET", "/v1/maker", phones.token("", role="maker"))).json["history"]


async def check_what_was_stored(phones, folder, versions, updates):
    await check_the_past(phones, versions, acknowledged := [update for update in updates if update.receipt])
    in_the_open_round = [update for update in acknowledged if update.round == len(versions)]
    assert (await phones.cluster.status()).round.counted == len(in_the_open_round) > 0
    if "keyring" in (stored := noted(folder)):
        assert (await phones.insist("GET", "/v1/info")).json["keyring"] == stored["keyring"]
        assert [past["on_phones"] for past in await figures(phones)] == [
            past["on_phones"] for past in stored["figures"]
        ]
        shipping = await phones.cluster.operator.shipping()
        assert (shipping.earlier, shipping.trial.target.version, shipping.pins) == ((0,), 2, (0,))


async def check_a_lean_download(cluster, version):
    """Release 0.1.0 stored no 6-bit files."""
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="lean")
    async with Client(cluster.urls, token) as client:
        ref = await client.version(version)
        lean, expected = await client.download(ref, "int6"), await client.download(ref, "bfloat16")
    assert not any(layer.int6 for layer in lean.manifest.layers)
    np.testing.assert_equal(lean.tensors, expected.tensors)


async def check_every_step(phones, counted_by_round):
    """Momentum from the first round on, so the last step is right only if the stored state was read."""
    momentum = {}
    for number, counted in counted_by_round.items():
        before, after = await phones.manifest(number - 1), await phones.check_version(number, counted)
        for i, outcome in enumerate(after.round.layers):
            if outcome.applied:
                total, weight, _ = twin.total(i, counted)
                mean = total.astype(np.float64) * 2.0**outcome.unit_exponent / weight
                momentum[i] = 0.9 * momentum.get(i, 0.0) + 0.1 * mean
                old, new = [
                    decode_layer(phones.layout.layers[i], await phones.file(of.layers[i].float32.name))
                    for of in (before, after)
                ]
                step = outcome.rate * (0.9 * momentum[i] + 0.1 * mean)
                assert np.linalg.norm(new - old - step) < 0.01 * np.linalg.norm(step)


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
async def test_a_stored_cluster_keeps_its_past_and_finishes_its_open_round(archive, tmp_path):
    versions, updates = unpack(archive, tmp_path)
    async with opened(tmp_path) as cluster:
        phones = phones_of(cluster, tmp_path)
        await check_what_was_stored(phones, tmp_path, versions, updates)
        counted_by_round = {}
        for update in updates:
            counted_by_round.setdefault(update.round, []).extend(await phones.count([update.upload]))
        await cluster.operator.resume()
        await check_every_step(phones, counted_by_round)
        if "0.1.0" in archive.name:
            await check_a_lean_download(cluster, versions[-1]["version"])
        else:
            # Three of these four scores were sealed in the stored ledger, and two of them are this maker's.
            point = (await figures(phones))[2]["on_phones"]
            assert (point["phones"], point["loss"]["mean"]) == (2, 4.0)
        async with connect(cluster.storage_urls) as storage:
            backup = await back_up(storage.ledger, storage.blobs, tmp_path / "backup")
        assert backup.version == max(counted_by_round)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
async def test_an_aggregator_that_reads_no_commits_counts_no_stored_update_again(release, tmp_path):
    """It must find them by the older release's claims."""
    versions, updates = unpack(FIXTURES / f"cluster-{release}-sqlite.tar.xz", tmp_path)
    async with opened(tmp_path, aggregators=2) as cluster:
        phones = phones_of(cluster, tmp_path)
        stored = [update for update in updates if update.round == len(versions)]
        for server, update in itertools.product(range(2), [update for update in stored if update.receipt]):
            answer = (await phones.deliver(update.upload, server)).json
            assert answer == {"signature": answer["signature"]} | update.receipt
        counted = await phones.count([update.upload for update in stored])
        await cluster.operator.resume()
        assert (await phones.manifest(len(versions))).round.phones == len(counted)


async def with_proofs(phones, folder, updates):
    """A backup's reader can forge the tickets of 0.2.0, so they answer for no digest, right or wrong."""
    for update in updates:
        for path in (update.upload.path, f"/v1/updates/{'0' * 64}"):
            assert (await phones.insist("GET", path, update.upload.ticket)).json[
                "reason"
            ] == "no_longer_known"
    async with connect(phones.cluster.storage_urls) as storage:
        secrets = (await storage.ledger.read(records.SECRETS)).required(records.SECRETS, records.Secrets)
    key = seal.load(folder / "cluster/keys" / seal.FILE_NAME)

    def proven(upload):
        ticket = tickets.verify(upload.ticket, secrets.ticket_key)
        ticket = msgspec.structs.replace(ticket, proof=proofs.proof(ticket, key, secrets.salt))
        return Upload(tickets.issue(ticket, secrets.ticket_key), upload.body, upload.deltas)

    return [update._replace(upload=proven(update.upload)) for update in updates]


@pytest.mark.parametrize("archive", sorted(FIXTURES.glob("*-private.tar.xz")), ids=lambda path: path.name)
async def test_a_stored_private_period_goes_on_with_the_same_noise_turns_and_account(archive, tmp_path):
    """Each round takes back most of the last one's noise, so a later release must draw that again."""
    versions, updates = unpack(archive, tmp_path)
    async with opened(tmp_path) as cluster:
        phones = phones_of(cluster, tmp_path)
        if "0.2.0" in archive.name:
            updates = await with_proofs(phones, tmp_path, updates)
        await check_what_was_stored(phones, tmp_path, versions, updates)
        await phones.count([update.upload for update in updates])
        await cluster.operator.resume()
        manifest, due = await phones.manifest(3), noted(tmp_path)["finished"]
        assert [layer.total_hash for layer in manifest.round.layers] == [
            layer["total_hash"] for layer in due["round"]["layers"]
        ]
        assert (manifest.privacy.rounds, manifest.privacy.epsilon) == (
            3,
            pytest.approx(due["privacy"]["epsilon"]),
        )
        assert (await phones.invitation(phones.token("fresh")))["round"] == 4
        assert (await phones.check_in(phones.token("p1-0"))).json["status"] == "come_back"


@pytest.mark.parametrize(
    "archive",
    sorted({*FIXTURES.glob("*-sqlite.tar.xz"), *FIXTURES.glob("*-private.tar.xz")}),
    ids=lambda path: path.name,
)
async def test_a_stored_backup_is_restored(archive, start_cluster, tmp_path):
    versions, updates = unpack(archive, tmp_path)
    cluster = await start_cluster(checkpoint=None)
    async with connect(cluster.storage_urls) as storage:
        ref = await restore(
            storage.ledger, storage.blobs, Backup(tmp_path / "backup"), cluster.operator_key, above=ABOVE
        )
    cluster.maker_keys = {"maker-0": load_key(tmp_path / "cluster/keys/makers/maker-0.pem")}
    phones = phones_of(cluster, tmp_path)
    await cluster.ready()
    shipping = await cluster.operator.shipping()
    assert (shipping.target, shipping.trial, shipping.earlier[-1]) == (None, None, 1)
    await cluster.operator.release(1)
    restored, is_private = await phones.manifest(ref.version), "private" in archive.name
    if is_private:  # its receipts are found by the seal key, which this cluster does not share
        assert (await phones.deliver(updates[0].upload)).reason == "no_longer_known"
    await check_the_past(
        phones, versions, [update for update in updates if update.round < 3 and not is_private]
    )
    assert restored.layers == (await phones.manifest(2)).layers
    assert not is_private or restored.privacy.rho == (await phones.manifest(2)).privacy.rho
    with pytest.raises(LayerfoldError, match="--last-version" if is_private else "--without-privacy"):
        await cluster.operator.resume()


def test_a_backup_or_manifest_of_another_format_is_refused_whatever_its_fields(tmp_path):
    data = b'{"format": 99}'
    (tmp_path / f"backup-20300101T000000.000000Z.{names.digest(data)}").write_bytes(data)
    for read in (lambda: Backup(tmp_path), lambda: decode_manifest(data)):
        with pytest.raises(LayerfoldError, match="has format 99, and this release reads only format"):
            read()


def raise_format(what, data):
    """Rewrite a stopped node's disk, as a later release might have left it."""

    def add(kind, record):
        name = names.version_file(2, kind, content := msgspec.json.encode(record)).name
        (data / "blobs/v2" / name).write_bytes(content)
        return name

    with contextlib.closing(sqlite3.connect(data / "ledger.sqlite")) as database, database:
        keys = [key.encode() for key in (records.ROUND, records.version_key(2))]
        query = "SELECT value FROM entries WHERE key = ?"
        current, entry = [json.loads(database.execute(query, [key]).fetchone()[0]) for key in keys]
        if what == "the ledger":
            # Another format may list its sums elsewhere.
            database.execute("DELETE FROM entries WHERE key >= ? AND key < ?", [b"work/sums/", b"work/sums0"])
            current["format"] = 99
        else:
            manifest = json.loads((data / "blobs/v2" / entry["ref"]["manifest"]).read_bytes())
            manifest["learning"]["name"] = add("learning", {"format": 99})
            current["base"]["manifest"] = entry["ref"]["manifest"] = add("manifest", manifest)
        for key, record in zip(keys, (current, entry), strict=True):
            database.execute("UPDATE entries SET value = ? WHERE key = ?", [msgspec.json.encode(record), key])


@pytest.mark.parametrize("what", ["the ledger", "the learning state"])
async def test_servers_refuse_another_format_and_delete_no_sum(what, tmp_path):
    unpack(FIRST_SQLITE, tmp_path)
    refusal = f"{what} has format 99, and this release reads only format"
    async with opened(tmp_path) as cluster:
        aggregator, storage = *cluster.aggregators, *cluster.storage
        await aggregator.kill()
        await storage.kill()
        raise_format(what, storage.data_dir)
        sums = set(storage.data_dir.glob("blobs/sums/*"))
        await storage.start()
        with pytest.raises(LayerfoldError, match=refusal):
            await aggregator.start()
            await aggregator.ready()

        async def has_looked():
            return what != "the ledger" or refusal in storage.log_path.read_text()

        await until(has_looked)
        assert sums and set(storage.data_dir.glob("blobs/sums/*")) == sums
