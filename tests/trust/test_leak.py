"""One command after a leak, on servers that run from copies of the folders that `certs` wrote."""

import asyncio
import contextlib
import json
import shutil
import sys
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold import storage
from layerfold.client import Client
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.local.ports import Ports
from layerfold.operator import deployment, leak, settings, survey
from layerfold.operator.client import OperatorClient
from layerfold.operator.initialise import first_config, initialise
from layerfold.operator.new_model import add_model
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Refusal
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.trust import keys, seal
from tests.trust.callers import Phone, layerfold, published, until

pytestmark = pytest.mark.skipif(not find_etcd(), reason="needs etcd")


@contextlib.asynccontextmanager
async def serving(folder, host):
    shutil.copytree(folder / "hosts/127.0.0.1", host, dirs_exist_ok=True)
    servers = [
        await asyncio.create_subprocess_exec(
            sys.executable, "-m", "layerfold", role, "--config", host / f"{role}.toml"
        )
        for role in ("aggregator", "storage")
    ]
    try:
        yield
    finally:
        for server in servers:
            server.terminate()
            await server.wait()


async def test_one_command_replaces_every_secret_and_loses_no_update(
    tmp_path, tiny_checkpoint, tiny_settings, request
):
    folder, host, stolen, root = (tmp_path / name for name in ("certs", "host", "stolen", "root"))
    first = (ports := Ports()).reserve()
    request.addfinalizer(ports.release)
    hosts = ["--storage", f"127.0.0.1:{first}", "--aggregator", f"127.0.0.1:{first + 3}"]
    await layerfold("certs", folder, *hosts, "--data-dir", tmp_path / "data")
    shutil.copytree(folder, stolen)
    (linked := tmp_path / "linked").symlink_to(folder)
    ours, thiefs = (settings.load(each / "operator/operator.toml") for each in (folder, stolen))
    root_key, maker = tokens.public_hex(keys.create_key(root)), keys.create_key(tmp_path / "maker")

    async def replace_all(wait_s):
        return await layerfold("keys", "replace-all", linked, root, "--wait", wait_s, "--json", "--yes")

    async with serving(folder, host), storage.connect(ours.storage, ours.cluster_tls) as nodes:
        config = first_config(tiny_settings, keys.load_key(ours.key_path), {"acme": maker})
        await initialise(nodes.ledger, nodes.blobs, tiny_checkpoint, config, patience_s=60)
        phones = [Phone(ours.aggregators, maker, "acme", name, ours.ssl_context()) for name in "ab"]
        receipts = [await phone.take_part() for phone in phones]
        await add_model(nodes.ledger, nodes.blobs, "de", tiny_checkpoint, config, patience_s=60)
        async with Client(ours.aggregators, phones[0].token, ca=ours.ssl_context()) as app:
            await app.submit(await app.invitation(Profile(1), ["de"]), {0: np.ones(72, np.float32)}, 1)
        leaked = (await nodes.ledger.read(records.SECRETS)).decoded(records.SECRETS, records.Secrets)

        async def waits_for_the_copy():
            return "Copy each folder" in (await replace_all(1)).stderr

        refusal = (await layerfold("keys", "replace-all", linked, root, "--wait=20")).stderr
        # The first model's only layer has its quorum, but an upload to another may be on its way.
        assert all(f"Ending round 1 of {name} now can drop" in refusal for name in ("de", "default"))
        assert not (await nodes.ledger.read(records.CONFIG)).required(records.CONFIG, records.Config).paused

        await until(waits_for_the_copy)
        assert "load balancer or CDN" in (await replace_all(0)).stderr
        assert (await survey.diagnose(ours, 0)).waiting_for.startswith("TLS fails with")
        async with storage.connect(thiefs.storage, thiefs.cluster_tls) as as_thief:
            seen = await as_thief.ledger.read(records.SECRETS)
            assert seen.decoded(records.SECRETS, records.Secrets) == leaked

    async with serving(folder, host), storage.connect(ours.storage, ours.cluster_tls) as nodes:
        old_notes = shutil.copytree(folder / "replacing", tmp_path / "notes")
        assert json.loads((await replace_all(60)).stdout)["paused"]
        secrets = [path.relative_to(stolen) for path in stolen.rglob("*.key")]
        assert len(secrets) == 7
        assert [
            path for path in secrets if (folder / path).read_bytes() == (stolen / path).read_bytes()
        ] == []
        seen = await nodes.ledger.read(records.SECRETS, records.SEAL)
        now = seen.decoded(records.SECRETS, records.Secrets)
        assert not {now.ticket_key, now.manifest_key} & {leaked.ticket_key, leaked.manifest_key}
        assert seen.decoded(records.SEAL, str) == seal.load(host / "seal.key").fingerprint

        operator = OperatorClient(ours.aggregators, ours.operator_token(), ours.ssl_context(), patience_s=60)
        other = OperatorClient(
            ours.aggregators, ours.operator_token(), ours.ssl_context(), patience_s=60, model="de"
        )
        assert (await other.status()).paused and (await other.manifest(1)).round.phones == 1
        await operator.resume()
        with pytest.raises(Refusal, match="bad_token"):
            await OperatorClient(ours.aggregators, thiefs.operator_token(), ours.ssl_context()).pause()
        async with storage.connect(thiefs.storage, thiefs.cluster_tls) as as_thief:
            with pytest.raises(Unavailable):
                await as_thief.peers.info(thiefs.storage[0])
        async with Client(ours.aggregators, phones[0].token, root_key=root_key) as app:
            layer = (await app.manifest(await app.latest())).round.layers[0]
            assert (layer.phones, layer.applied) == (2, True)
            assert [await app.upload(phone.ticket, phone.body) for phone in phones] == receipts
        for name in "abcd":
            await Phone(ours.aggregators, maker, "acme", name, ours.ssl_context()).take_part()
        await published(operator, 2)

        # As if that run had been given up, and finished by hand.
        shutil.copytree(old_notes, folder / "replacing")
        before = {path: (folder / path).read_bytes() for path in secrets}

        async def has_begun_again():
            assert (await replace_all(1)).returncode, "it finished with nothing copied"
            return all((folder / path).read_bytes() != before[path] for path in secrets)

        await until(has_begun_again)


async def test_no_key_is_touched_while_a_node_cannot_take_the_new_ones(start_cluster, tmp_path):
    cluster = await start_cluster(storage_nodes=3, ledger="etcd")
    await cluster.storage[2].kill()
    (folder := tmp_path / "certs").mkdir()
    for name in (deployment.HOSTS_FILE, "authority"):
        (folder / name).touch()
    ours = replace(settings.load(cluster.config_path), cluster_tls=Mock(cert=folder / "operator.crt"))
    with (
        patch.object(leak, "connect", lambda urls, _: storage.connect(urls)),
        pytest.raises(LayerfoldError, match="storage-2 does not answer"),
    ):
        await leak.replace_all(folder, ours, keys.create_key(tmp_path / "root"), int, 30, print, pytest.fail)
    assert not (folder / leak.NOTES).exists() and not (await cluster.status()).paused


async def test_notes_that_were_half_deleted_count_for_nothing(tmp_path, request):
    """No server runs, so the command says at which step it waits."""
    folder, first = tmp_path / "certs", (ports := Ports()).reserve()
    request.addfinalizer(ports.release)
    await layerfold(
        "certs", folder, "--storage", f"127.0.0.1:{first}", "--aggregator", f"127.0.0.1:{first + 3}"
    )
    keys.create_key(tmp_path / "root")
    (folder / "replacing").mkdir()
    for name in ("stopped", "written"):
        (folder / "replacing" / name).touch()
    done = await layerfold("keys", "replace-all", folder, tmp_path / "root", "--wait", 0)
    assert "to publish the open round" in done.stderr
