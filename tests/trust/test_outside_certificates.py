"""Certificates from outside issuers: when they are warned of, and whether apps trust them."""

import ipaddress
import math
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from layerfold.support import config, tls
from layerfold.trust import authority, expiry
from layerfold.trust.authority import Authority
from tests.trust.callers import until

DAY_S = 86_400
LOOPBACK = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
PEM = serialization.Encoding.PEM


def outside(folder, life_days, age_days=0):
    """Writes a root to root.pem, and returns an identity that an intermediate of that root signed."""
    folder.mkdir()
    made, signer = [], None
    for title, days in ("Root", 3650), ("Intermediate", 1500), ("fl.example.com", life_days):
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, title)])
        issuer, issuers_key = signer or (name, key)
        begins = datetime.now(UTC) - timedelta(days=age_days)
        draft = x509.CertificateBuilder(
            issuer, name, key.public_key(), x509.random_serial_number(), begins, begins + timedelta(days=days)
        ).add_extension(x509.BasicConstraints(len(made) < 2, None), critical=True)
        draft = draft.add_extension(x509.SubjectAlternativeName([LOOPBACK]), critical=False)
        made.append(draft.sign(issuers_key, hashes.SHA256()).public_bytes(PEM))
        signer = name, key
    (folder / "root.pem").write_bytes(made[0])
    (folder / "chain.crt").write_bytes(made[2] + made[1])
    (folder / "leaf.key").write_bytes(
        key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return tls.Identity(str(folder / "chain.crt"), str(folder / "leaf.key"))


@pytest.mark.parametrize(("life_days", "notice_days"), [(6, 1.5), (45, 11.25), (90, 22.5), (398, 60)])
def test_a_certificate_is_warned_of_by_the_share_of_its_life_that_is_left(tmp_path, life_days, notice_days):
    due = {"aggregator a": expiry.of(outside(tmp_path / "a", life_days))}
    due_s = time.time() + (life_days - notice_days) * DAY_S
    assert expiry.warnings(due, due_s - 3600) == []
    [warning] = expiry.warnings(due, due_s + 3600)
    assert "have its issuer renew it" in warning and "layerfold certs" not in warning


async def test_status_and_metrics_keep_a_public_certificate_apart_from_the_clusters_own(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(authority, "CERTIFICATE_LIFE", timedelta(days=20))
    cluster = await start_cluster(tls=True)
    await cluster.ready()
    [server], folder = cluster.aggregators, cluster.directory / "tls"

    async def warnings_with(name, age_days):
        public = outside(tmp_path / name, 45, age_days)
        cluster.ssl_context.load_verify_locations(tmp_path / name / "root.pem")
        shutil.copy(public.cert, folder / f"{server.name}-phones.crt")
        shutil.copy(public.key, folder / f"{server.name}-phones.key")
        found = (await cluster.status()).warnings
        return sorted("layerfold certs" in one for one in found if "certificate of aggregator" in one)

    assert await warnings_with("new", age_days=0) == [True]
    assert await warnings_with("old", age_days=40) == [False, True]
    lines = (await cluster.operator._call("GET", "/metrics")).decode().splitlines()
    due = dict(line.rsplit(" ", 1) for line in lines if 'due_seconds{holder="aggregator' in line)
    assert len(due) == 2 and all(float(at) < time.time() for at in due.values())


async def test_a_key_holders_outside_certificate_goes_by_its_own_life(start_cluster, tmp_path):
    cluster = await start_cluster(tls=True, holders=1)
    [holder], public = cluster.holders, outside(tmp_path / "public", 45)
    own = config.read_toml(holder.config_path)["tls"]
    with Path(cluster.identity.ca).open("ab") as trusted:
        trusted.write((tmp_path / "public/root.pem").read_bytes())
    shutil.copy(public.cert, holder.config_path.parent / own["cert"])
    shutil.copy(public.key, holder.config_path.parent / own["key"])

    async def has_heard_of_it():
        status = await cluster.status()
        return status.certificates.get("key holder maker-0", math.inf) < status.date + 46 * DAY_S and status

    assert not [one for one in (await until(has_heard_of_it)).warnings if "A certificate" in one]
    cluster.ssl_context.load_verify_locations(tmp_path / "public/root.pem")
    async with aiohttp.ClientSession() as session:
        metrics = await (await session.get(f"{holder.url}/metrics", ssl=cluster.ssl_context)).text()
    due_at = float(re.search(r"(?m)^layerfold_holder_certificate_due_seconds (.*)", metrics)[1])
    assert (due_at - time.time()) / DAY_S == pytest.approx(33.75, abs=0.1)


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
@pytest.mark.parametrize("store", ["SSL_CERT_DIR", "SSL_CERT_FILE"])
def test_the_system_trusts_exactly_the_chains_that_its_store_verifies(tmp_path, monkeypatch, store):
    trusted = outside(tmp_path / "store", 45, age_days=50)  # Its end has a warning of its own.
    namesake = outside(tmp_path / "namesake", 45)
    subprocess.run(["openssl", "rehash", tmp_path / "store"], check=True, capture_output=True)
    for name, path in {"SSL_CERT_DIR": "store", "SSL_CERT_FILE": "store/root.pem"}.items():
        monkeypatch.setenv(name, str(tmp_path / (path if name == store else "absent")))
    own = Authority.open_or_create(tmp_path / "own").issue("a", [], for_phones=True)
    half_copied = tls.Identity(trusted.cert, namesake.key)
    found = [tls.is_trusted_by_the_system(one) for one in (trusted, namesake, own, half_copied)]
    assert found == [True, False, False, None]
