"""One root key, or one maker's key, on two clusters."""

import json

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold import storage
from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator import rekey
from layerfold.protocol import keyring, records, tokens
from layerfold.protocol.reasons import Refusal
from layerfold.storage.interfaces import Transaction
from layerfold.trust import keys
from tests.trust.callers import layerfold


async def command(cluster, *arguments):
    done = await layerfold(*arguments, "--config", cluster.config_path, "--json")
    return done.stderr if done.returncode else json.loads(done.stdout)


async def visit(cluster, root_key, /, **held):
    async with Client(cluster.urls, cluster.operator_token, root_key=root_key, **held) as app:
        await app.manifest(await app.latest())
        return app.keyring


async def test_a_phone_and_a_token_stay_with_their_cluster(start_cluster, tmp_path):
    a, b, root = await start_cluster(), await start_cluster(), tmp_path / "root"
    root_key, (a_id, b_id) = (
        tokens.public_hex(keys.create_key(root)),
        [await one.operator.cluster_id() for one in (a, b)],
    )
    assert (await command(a, "keys", "endorse", root))["cluster"] == a_id
    assert f"serves the cluster {a_id}" in await command(b, "keys", "endorse", root)
    await command(b, "keys", "endorse", root, "--cluster", b_id)

    saved = await visit(a, root_key)
    for held in ({"keyring": saved}, {"cluster": a_id}):
        with pytest.raises(LayerfoldError, match=f"is of the cluster {b_id}"):
            await visit(b, root_key, **held)
    assert await visit(a, root_key, keyring=saved) == saved
    assert await visit(a, root_key, keyring=await visit(b, root_key), cluster=a_id) == saved

    public = tokens.public_hex(keys.create_key(tmp_path / "acme"))
    signing = "token", "phone", "--maker", "acme", "--phone", "p", "--key", tmp_path / "acme"
    assert "pass --cluster" in (await layerfold(*signing, "--config", tmp_path / "none.toml")).stderr
    named, unnamed = [(await command(a, *signing, *more))["token"] for more in ((), ("--cluster", "any"))]
    for cluster in (a, b):
        await cluster.operator.add_key("acme", public)
    for cluster, token in ((a, named), (a, unnamed), (b, unnamed)):
        async with Client(cluster.urls, token) as app:
            assert (await app.latest()).version == 0
    async with Client(b.urls, named) as app:
        with pytest.raises(Refusal, match=f"not this one, which is {b_id}"):
            await app.latest()


async def test_a_thief_cannot_rename_a_cluster(start_cluster, tmp_path):
    cluster, root = await start_cluster(), tmp_path / "root"
    keys.create_key(root)
    own = (await command(cluster, "keys", "endorse", root))["cluster"]

    async def steal(**changes):
        async with storage.connect(cluster.storage_urls) as nodes:
            secrets = (await nodes.ledger.read(records.SECRETS)).required(records.SECRETS, records.Secrets)
            stolen = msgspec.structs.replace(secrets, manifest_key=b"t" * 32, retired=(), **changes)
            await nodes.ledger.write(Transaction("thief", {}, {records.SECRETS: msgspec.json.encode(stolen)}))

    await steal()
    assert (await command(cluster, "keys", "replace", root))["cluster"] == own
    await steal(keyring=None)
    assert f"pass --cluster {own}" in await command(cluster, "keys", "replace", root)
    assert (await command(cluster, "keys", "replace", root, "--cluster", own))["cluster"] == own


def test_a_keyring_without_the_field_names_the_same_cluster():
    first = records.Secrets(b"t" * 32, b"m" * 32)
    for secrets in (first, rekey.with_new_keys(rekey.with_new_keys(first, 1), 2)):
        signed = keyring.sign(rekey.keyring_of(secrets, "", 1, 3), Ed25519PrivateKey.generate())
        assert keyring.cluster_id(signed, b"x" * 32) == keyring.cluster_id(None, first.first_key)
