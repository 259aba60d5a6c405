"""The cluster's keys are replaced under phones that pin only the root."""

import asyncio
import itertools
import json

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold import storage
from layerfold.client import Client, Timeouts
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import rekey
from layerfold.protocol import keyring, names, records, tickets, tokens, weights
from layerfold.protocol.messages import Profile, Release, ServerInfo, SignedKeyring, VersionRef
from layerfold.protocol.receipts import statement
from layerfold.trust import keys
from tests.kit.stored_clusters import FIRST_SQLITE, opened, unpack
from tests.trust.callers import call, layerfold, phone_of, published

REF = VersionRef(3, names.version_file(3, "manifest", b"").name, "")


async def test_after_a_leak_the_keys_change_and_nothing_acknowledged_or_published_is_lost(
    start_cluster, tmp_path
):
    cluster = await start_cluster(aggregators=2)
    root_key, token = tokens.public_hex(keys.create_key(tmp_path / "root")), cluster.operator_token

    async def command(*arguments):
        return await layerfold(*arguments, "--config", cluster.config_path, "--json")

    async with Client(cluster.urls, token, root_key=root_key) as app:
        with pytest.raises(LayerfoldError, match="keys endorse"):
            await app.manifest(await app.latest())
        before = json.loads((await command("keys", "endorse", tmp_path / "root")).stdout)
        phones = [phone_of(cluster, f"maker-{i % 2}", f"p{i}") for i in range(5)]
        receipts = [await phone.take_part() for phone in phones[:4]]
        await published(cluster.operator, 1)
        receipts.append(await phones[4].take_part())
        waiting = await phone_of(cluster, "maker-0", "waiting").train()
        await cluster.operator.release(0)
        old_ref = (await app.release()).target
        assert (await command("backup", tmp_path / "backups")).returncode == 0
        async with storage.connect(cluster.storage_urls) as nodes:
            leaked = (await nodes.ledger.read(records.SECRETS)).decoded(records.SECRETS, records.Secrets)

        after = json.loads((await command("keys", "replace", tmp_path / "root")).stdout)
        assert after["manifest_key"] != before["manifest_key"] and after["keyring"] > before["keyring"]

        assert (await app.download((await app.release()).target)).manifest.version == 0
        assert (await app.download(await app.version(1))).manifest.version == 1
        saved = app.keyring
    assert [await phone.upload() for phone in phones] == receipts

    async with Client(cluster.urls, token, root_key=root_key, keyring=saved) as app:
        assert (await app.manifest(old_ref)).version == 0  # The new key vouches for the same bytes.
        other = (await app.version(1)).manifest
        async with storage.connect(cluster.storage_urls) as nodes:
            data = await nodes.blobs.get(other)
        with pytest.raises(LayerfoldError, match="not signed"):
            await app.manifest(VersionRef(0, other, weights.signing_key(leaked).sign(data).hex()))
    key_id = min(keys.trusted(cluster.maker_keys["maker-0"]))
    minted = tickets.issue(tickets.Ticket(2, "maker-0", "made-up", key_id, Profile(1)), leaked.ticket_key)
    for url in cluster.urls:
        await call(url + "/v1/info")  # Now it has seen the new keys.
        _, answer = await call(url + waiting.path, "PUT", minted, data=waiting.body)
        assert (answer["reason"], answer["final"]) == ("key_revoked", False)

    for phone in (waiting, phone_of(cluster, "maker-1", "q1"), phone_of(cluster, "maker-1", "q2")):
        assert (await phone.take_part()).round == 2
    await published(cluster.operator, 2)
    assert [await phone.upload() for phone in phones] == receipts
    later = await phone_of(cluster, "maker-0", "later").take_part()
    ring = keyring.verify(msgspec.json.decode(saved, type=SignedKeyring), root_key)
    for receipt, when in ((receipts[4], before), (later, after)):
        assert ring.receipt_key(receipt.round) == when["manifest_key"]
        assert keyring.is_signed(when["manifest_key"], receipt.signature, statement(receipt).encode())
    assert (await command("backup", tmp_path / "backups")).returncode == 0

    keys.create_key(tmp_path / "other")
    assert "--new-root" in (await command("keys", "replace", tmp_path / "other")).stderr


async def test_a_phone_at_work_takes_a_new_ticket_and_one_of_a_revoked_maker_gets_no_final_answer(
    start_cluster, tmp_path
):
    cluster, root = await start_cluster(), keys.create_key(tmp_path / "root")
    deltas, brief = {0: np.ones(72, np.float32)}, Timeouts(transfer_patience_s=0)
    async with (
        Client(cluster.urls, phone_of(cluster, "maker-0", "a").token) as kept,
        Client(cluster.urls, phone_of(cluster, "maker-1", "b").token, timeouts=brief) as revoked,
    ):
        invitations = [await client.invitation(Profile(1)) for client in (kept, revoked)]
        await asyncio.gather(kept.download(invitations[0]), revoked.download(invitations[1]))
        async with storage.connect(cluster.storage_urls) as nodes:
            await rekey.endorse(nodes.ledger, root, "", new_keys=True)
        key_id = min(keys.trusted(cluster.maker_keys["maker-1"]))
        done = await layerfold("makers", "revoke", "maker-1", key_id, "--config", cluster.config_path)
        assert done.returncode == 0, done.stderr
        receipt = await kept.submit(invitations[0], deltas, 1)
        assert await kept.receipt(invitations[0].ticket, receipt.digest) == receipt
        with pytest.raises(Unavailable, match="key_revoked"):
            await revoked.submit(invitations[1], deltas, 1)
    assert (await cluster.status()).round.counted == 1


async def test_a_cluster_of_the_first_release_takes_a_root_key_and_then_new_keys(tmp_path):
    _, updates = unpack(FIRST_SQLITE, tmp_path)
    root, counted = keys.create_key(tmp_path / "root"), [update for update in updates if update.receipt]
    async with opened(tmp_path) as cluster, storage.connect(cluster.storage_urls) as nodes:
        answers = []
        for new_keys in (False, True):
            await rekey.endorse(nodes.ledger, root, "", new_keys=new_keys)
            async with Client(cluster.urls, cluster.operator_token, root_key=tokens.public_hex(root)) as app:
                assert (await app.download((await app.release()).target)).manifest.version == 1
                answers.append(
                    [await app.receipt(old.upload.ticket, old.receipt["digest"]) for old in counted]
                )
    assert counted and all(answers[0]) and answers[0] == answers[1]


async def release_to(client, info, *releases):
    """No request is sent: these are the answers."""
    releases = itertools.cycle(releases)

    async def answer(url, *_):
        return info if url.endswith("/v1/info") else next(releases)

    async with client:
        client._servers.ask = answer
        return await client.release()


def signed(key, token="token"):
    return Release(7, REF, key.sign(Release(7, REF).statement(token)).hex())


async def test_a_phone_believes_only_the_roots_newest_word():
    root, url = Ed25519PrivateKey.generate(), "https://0.0.0.0:1"  # Not loopback, and yet this machine.
    old = records.Secrets(b"t" * 32, b"m" * 32)
    new = rekey.with_new_keys(old, 1)
    old_key, new_key = (Ed25519PrivateKey.from_private_bytes(each.manifest_key) for each in (old, new))

    def info(secrets, signer, number):
        ring = rekey.keyring_of(secrets, "", number, 1)
        return ServerInfo(1, ring.manifest_key, keyring.sign(ring, signer))

    def phone(saved=None):
        return Client(url, "token", root_key=tokens.public_hex(root), keyring=saved)

    first, honest = phone(), info(new, root, 2)
    assert (await release_to(first, honest, signed(new_key))).number == 7
    assert await release_to(phone(), honest, signed(old_key), signed(new_key)) == signed(new_key)
    for client, offer, release, cause in [
        (phone(first.keyring), info(old, root, 1), signed(old_key), "replaced it"),
        (phone(), info(old, old_key, 3), signed(old_key), "not signed by root_key"),
        (phone(), honest, signed(old_key), "release 7 is not signed"),
        (phone(), honest, signed(new_key, "another phone's"), "release 7 is not signed"),
        (phone(), honest, Release(7, REF), "release 7 is not signed"),
        (Client(url, "token"), honest, signed(new_key), "off loopback"),
    ]:
        with pytest.raises(LayerfoldError, match=cause):
            await release_to(client, offer, release)
        assert client.seen_release == 0
