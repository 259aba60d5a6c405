"""Certificates change under running servers, which are never restarted."""

import asyncio
import json
import ssl
from datetime import timedelta

import pytest
from cryptography import x509

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.trust import authority, keys
from layerfold.trust.authority import Authority
from tests.trust.callers import layerfold, phone_of, published, sign_again, until

pytestmark = pytest.mark.skipif(not find_etcd(), reason="needs etcd")


async def everywhere_served(cluster):
    """Wait until each port shows the certificate that is on disk."""
    folder, ports = cluster.directory / "tls", cluster.plan.ports
    doors = {ports[node.name] + offset: node.name for node in cluster.storage for offset in range(3)}
    doors |= {ports[node.name]: f"{node.name}-phones" for node in cluster.aggregators}
    context = ssl.create_default_context(cafile=folder / "ca.crt")
    context.load_cert_chain(folder / "operator.crt", folder / "operator.key")

    async def shows(port, name):
        try:
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        except OSError:
            return False
        shown = x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(True))
        writer.close()
        return shown == x509.load_pem_x509_certificate((folder / f"{name}.crt").read_bytes())

    for door in doors.items():
        await until(lambda door=door: shows(*door))


async def test_certificates_warn_and_renew_and_phones_follow_a_new_authority(
    start_cluster, tmp_path, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_LIFE", timedelta(days=20))
        cluster = await start_cluster(storage_nodes=3, aggregators=2, tls=True)
    config, folder = ("--config", cluster.config_path, "--json"), cluster.directory / "tls"
    root_key = tokens.public_hex(keys.create_key(tmp_path / "root"))
    await layerfold("keys", "endorse", tmp_path / "root", *config)

    async def warned_of():
        warnings = json.loads((await layerfold("status", *config)).stdout)["warnings"]
        return [text for text in warnings if "layerfold certs" in text]

    assert len(await warned_of()) == 6  # Each server, and the operator.
    sign_again(cluster, Authority.open_or_create(folder))
    await everywhere_served(cluster)
    assert await warned_of() == []

    first = phone_of(cluster, "maker-0", "first")
    receipt = await first.take_part()
    old_trust, old_keys = cluster.ssl_context, {path.read_bytes() for path in folder.glob("*.key")}
    async with Client(cluster.urls, first.token, root_key=root_key) as app:
        await app.manifest(await app.latest())
        saved = app.keyring

    sign_again(cluster, Authority.replace(folder))
    assert not old_keys & {path.read_bytes() for path in folder.glob("*.key")}
    await everywhere_served(cluster)

    async def replaced():
        return (await layerfold("keys", "replace", tmp_path / "root", *config)).returncode == 0

    await until(replaced)
    async with Client(cluster.urls, first.token, root_key=root_key, keyring=saved) as app:
        assert await app.upload(first.ticket, first.body) == receipt
        assert app.keyring != saved
    with pytest.raises(LayerfoldError, match="certificate"):
        async with Client(cluster.urls, first.token, ca=old_trust) as pinned:
            await pinned.latest()
    cluster.ssl_context = ssl.create_default_context(cafile=folder / "ca.crt")
    for index in range(3):
        await phone_of(cluster, "maker-1", f"p{index}").take_part()
    await published(cluster.operator, 1)


async def test_a_key_holders_certificate_is_warned_of(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_LIFE", timedelta(days=20))
        cluster = await start_cluster(tls=True, holders=1)

    async def greeted():
        return not (status := await cluster.status()).holders[0].trouble and status

    status = await until(greeted)
    assert status.certificates["key holder maker-0"] < status.date + 21 * 86_400
    assert any("certificate of key holder maker-0 runs out" in one for one in status.warnings)


async def test_a_pools_certificate_is_warned_of_although_none_of_its_machines_is_asked(
    start_cluster, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_LIFE", timedelta(days=20))
        cluster = await start_cluster(tls=True, aggregators=2)
    fixed, pooled = cluster.aggregators
    await pooled.stop()
    pooled.config_path.write_text("in_pool = true\n" + pooled.config_path.read_text())
    await pooled.start()
    operator = OperatorClient([fixed.url], cluster.operator_token, cluster.ssl_context)

    async def is_warned_of():
        words = f"certificate of the pool of aggregator {pooled.name} runs out"
        return any(words in one for one in (await operator.status()).warnings)

    async def is_renewed():
        return not await is_warned_of()

    await until(is_warned_of)
    sign_again(cluster, Authority.open_or_create(cluster.directory / "tls"))
    await until(is_renewed)
