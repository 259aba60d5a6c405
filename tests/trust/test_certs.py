"""`layerfold certs`, as an operator runs it."""

import shutil
import socket
import ssl
import stat
import subprocess
import sys
import tomllib
from datetime import timedelta
from pathlib import Path
from unittest.mock import Mock

import pytest
import tomli_w
from msgspec.structs import replace

from layerfold.aggregator.reports import trust_warnings
from layerfold.aggregator.server import require_safe
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import LayerfoldError
from layerfold.operator import deployment, leak
from layerfold.operator import settings as operator_settings
from layerfold.storage import roles
from layerfold.storage.settings import StorageSettings, checked_name
from layerfold.support import config, tls
from layerfold.trust import authority
from layerfold.trust.authority import Authority
from layerfold.trust.hosts import Hosts
from tests.support.python_tls import server_context

pytestmark = pytest.mark.usefixtures("only_loopback")


def certs(folder, **changes):
    changed, _ = deployment.write(folder, deployment.read_hosts(folder).changed(**changes))
    return {place.name for place in changed}


def contents(folder, pattern="*"):
    return {path: path.read_bytes() for path in folder.rglob(pattern) if path.is_file()}


def toml(path):
    return tomllib.loads(path.read_text())


def identity(place, name="cluster"):
    return tls.Identity(f"{place}/{name}.crt", f"{place}/{name}.key", f"{place}/ca.crt")


def handshake(server, client, host):
    contexts = server_context(server), tls.client_context(client)
    for context in contexts:
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13.
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = contexts[1].wrap_bio(down, up, server_hostname=host), contexts[0].wrap_bio(up, down, True)
    for end in ends:
        with pytest.raises(ssl.SSLWantReadError):
            end.do_handshake()
    for end in ends:
        end.do_handshake()


@pytest.fixture
def folder(tmp_path):
    certs(tmp_path, storage=["s1,s2,10.0.0.3"], aggregators=["s1", "[fd00::1]:443"], public_names=["fl.test"])
    return tmp_path


def test_the_command_writes_one_folder_a_host(tmp_path):
    command = [sys.executable, "-m", "layerfold", "certs", tmp_path / "new", "--storage", "a,b,c"]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode == 1 and "--aggregator" in refused.stderr and not list(tmp_path.iterdir())

    subprocess.run([*command, "--aggregator", "c", "--aggregator", "d"], check=True)
    settings = {str(path.relative_to(tmp_path / "new/hosts")) for path in tmp_path.rglob("hosts/*/*.toml")}
    assert settings == {f"{h}/storage.toml" for h in "abc"} | {f"{h}/aggregator.toml" for h in "cd"}
    operator = operator_settings.load(tmp_path / "new/operator/operator.toml")
    assert operator.aggregators == ["https://c:8443", "https://d:8443"]
    assert operator.operator_token() and operator.ssl_context()


def test_keys_are_private_and_each_is_in_one_place(folder):
    keys = contents(folder, "*.key")
    assert {stat.S_IMODE(path.stat().st_mode) for path in keys} == {0o600}
    seals = {path.parent: keys.pop(path) for path in list(keys) if path.name == "seal.key"}
    assert set(seals) == {folder / "operator", *(path.parent for path in contents(folder, "aggregator.toml"))}
    assert len(set(seals.values())) == 1
    assert len(set(keys.values())) == len(keys) == 9
    assert {path for path, data in contents(folder).items() if b"PRIVATE KEY" in data} == set(keys)


def test_a_certificate_is_good_for_its_own_host_only(folder):
    hosts, operator = folder / "hosts", identity(folder / "operator")
    handshake(identity(hosts / "10.0.0.3"), identity(hosts / "s1"), "10.0.0.3")
    handshake(identity(hosts / "fd00--1", "phones"), operator, "fd00::1")
    handshake(identity(hosts / "s1", "phones"), operator, "fl.test")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        handshake(identity(hosts / "s2"), operator, "s1")


def test_the_certificate_for_phones_opens_no_door_inside(folder):
    with pytest.raises(ssl.SSLCertVerificationError, match="purpose"):
        handshake(identity(folder / "hosts/s2"), identity(folder / "hosts/s1", "phones"), "s2")


def test_a_second_run_changes_nothing(folder):
    before = contents(folder)
    assert certs(folder) == certs(folder, storage=[" S1. , s2:7400,"]) == set()
    assert contents(folder) == before


def test_adding_and_forgetting_hosts_keeps_keys_and_edits(folder):
    settings = folder / "hosts/s1/aggregator.toml"
    settings.write_text("commit_interval_s = 2.0\n" + settings.read_text())
    before = contents(folder, "*.key") | contents(folder, "*.crt")

    assert certs(folder, aggregators=["a9"]) == {"a9", "operator"}
    certs(folder, storage=["s4"], forget=["s2"])

    assert before.items() <= contents(folder).items()
    assert toml(settings)["commit_interval_s"] == 2.0
    assert toml(settings)["storage"] == [f"https://{host}:7400" for host in ("s1", "10.0.0.3", "s4")]
    handshake(identity(folder / "hosts/s4"), identity(folder / "hosts/s1"), "s4")


def test_an_ageing_certificate_is_renewed_with_the_same_key(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_LIFE", timedelta(days=730 - 364))
        certs(tmp_path, storage=["a"], aggregators=["a"])
    keys = contents(tmp_path, "*.key")
    assert certs(tmp_path) == {"a", "operator"}
    assert certs(tmp_path) == set() and contents(tmp_path, "*.key") == keys


def test_a_new_authority_replaces_every_tls_key_and_no_other(folder, tmp_path_factory):
    old = shutil.copytree(folder / "hosts/s1", tmp_path_factory.mktemp("leaked") / "s1")
    before = contents(folder, "*.key")
    said = subprocess.check_output([sys.executable, "-m", "layerfold", "certs", folder, "--new-authority"])
    assert b"load balancer or CDN" in said
    kept = {path.name for path, data in contents(folder, "*.key").items() if before[path] == data}
    assert kept == {"operator.key", "seal.key"}
    handshake(identity(folder / "hosts/s2"), identity(folder / "hosts/s1"), "s2")
    thief = tls.Identity(f"{old}/cluster.crt", f"{old}/cluster.key", f"{folder}/authority/ca.crt")
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(identity(folder / "hosts/s2"), thief, "s2")


@pytest.mark.parametrize("lost", ["authority", "authority/ca.key", "hosts/s1/cluster.key"])
def test_a_lost_key_is_named_and_not_quietly_made_again(folder, tmp_path_factory, lost):
    shutil.move(folder / lost, tmp_path_factory.mktemp("away"))
    before = contents(folder)
    with pytest.raises(LayerfoldError, match=f"{lost} is missing"):
        certs(folder)
    assert contents(folder) == before


def test_another_clusters_certificate_is_refused(folder, tmp_path_factory):
    stranger = Authority.open_or_create(tmp_path_factory.mktemp("other")).issue("x", [])
    visitor = tls.Identity(stranger.cert, stranger.key, str(folder / "authority/ca.crt"))
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(identity(folder / "hosts/s1"), visitor, "s1")


def test_an_unknown_format_is_refused(folder):
    Path(folder, "hosts.toml").write_text("format = 2")
    with pytest.raises(LayerfoldError, match="format"):
        certs(folder)


@pytest.mark.parametrize(
    ("storage", "cause"),
    [
        ("../up", "not HOST or HOST:PORT"),
        ("https://a:7400", "not HOST or HOST:PORT"),
        ("me@a", "not HOST or HOST:PORT"),
        ("a:99999", "not HOST or HOST:PORT"),
        ("fd00::1", "square brackets"),
        ("..", "neither a host's name"),
        ("10.0.0.300", "neither a host's name"),
        ("0.0.0.0", "neither a host's name"),
        ("bücher", "neither a host's name"),
        ("a:7400,a:7500", "already listed"),
        ("b:8442", "needs ports 8442, 8443, 8444"),
        ("b:9443", "the aggregator on b has 9443"),
        ("localhost,127.0.0.1", "has 7400"),
        ("c:65534", "the highest is 65535"),
        ("[fd00::1],fd00--1", "both be called fd00--1"),
        ("[fe80::1]", "is not HOST|neither"),
        ("224.0.0.1", "is not HOST|neither"),
        ("xn--a.test", "is not HOST|neither"),
    ],
)
def test_a_bad_host_is_named(storage, cause):
    with pytest.raises(LayerfoldError, match=cause):
        Hosts().changed(storage=[storage], aggregators=["b"])


def theirs(place, name):
    """A certificate and an RSA key from somebody else."""
    paths = "-keyout", place / f"{name}.key", "-out", place / f"{name}.crt"
    made = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=other", *paths]
    subprocess.run(made, check=True, capture_output=True)
    return contents(place, f"{name}.*")


def test_the_operators_own_certificates_are_left_alone(folder, tmp_path_factory):
    own, trusted = theirs(folder / "hosts/s1", "phones"), folder / "operator/ca.crt"
    theirs(cdn := tmp_path_factory.mktemp("cdn"), "ca")
    old, added = trusted.read_text(), (cdn / "ca.crt").read_text()
    trusted.write_text(old + added)
    for new_authority in (False, True):
        notes = deployment.write(folder, deployment.read_hosts(folder), *[True] * new_authority).notes
        assert own.items() <= contents(folder).items() and "phones.crt is yours to renew" in notes[0]
        assert added in trusted.read_text() and (old in trusted.read_text()) != new_authority


@pytest.mark.parametrize("table", ["tls", "cluster_tls"])
@pytest.mark.parametrize("named", ["public.crt", "/etc/layerfold/public.crt", "/etc/ssl/public.crt"])
def test_a_certificate_that_only_the_settings_name_is_left_to_the_operator(folder, table, named):
    assert not deployment.left_to_replace(folder)
    path = folder / "hosts/s1/aggregator.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {table: {"cert": named, "key": "k"}}))
    [renewing] = deployment.write(folder, deployment.read_hosts(folder), new_authority=True).notes
    [replacing] = deployment.left_to_replace(folder)
    assert "public.crt is yours" in renewing and "public.crt and its key yourself" in replacing


async def test_replace_all_does_not_sign_the_leaked_authority_into_the_new_keyring(folder, tmp_path_factory):
    copy = shutil.copy(folder / "operator/ca.crt", tmp_path_factory.mktemp("elsewhere"))
    operator = replace(operator_settings.load(folder / "operator/operator.toml"), ca=copy, aggregators=[])
    with socket.socket() as deaf, pytest.raises(LayerfoldError, match="would keep the leaked authority"):
        deaf.bind(("127.0.0.1", 0))  # If the guard fails, the fixture's hosts must not be called.
        operator = replace(operator, storage=[f"https://127.0.0.1:{deaf.getsockname()[1]}"])
        await leak.replace_all(folder, operator, None, int, 0, print, print)


def test_a_stale_copy_of_the_authority_signs_nothing(folder, tmp_path_factory, monkeypatch):
    leaked = shutil.copytree(folder / "authority", tmp_path_factory.mktemp("offline") / "authority")
    with monkeypatch.context() as an_hour_later:
        an_hour_later.setattr(authority, "CLOCK_SLACK", authority.CLOCK_SLACK - timedelta(hours=1))
        deployment.write(folder, deployment.read_hosts(folder), new_authority=True)
    shutil.copytree(leaked, folder / "authority", dirs_exist_ok=True)
    before = contents(folder)
    with pytest.raises(LayerfoldError, match=r"has been replaced.*--new-authority"):
        deployment.write(folder, deployment.read_hosts(folder))
    assert contents(folder) == before
    deployment.write(folder, deployment.read_hosts(folder), new_authority=True)
    assert (folder / "operator/ca.crt").read_text() == (folder / "authority/ca.crt").read_text()


def test_a_withdrawn_seal_key_is_not_handed_out_again(folder):
    (folder / "operator/seal.key").write_text("ab" * 32)
    before = contents(folder)
    with pytest.raises(LayerfoldError, match="another seal key"):
        certs(folder, public_names=["more.test"])
    assert contents(folder) == before
    for path in folder.glob("hosts/*/seal.key"):
        path.unlink()
    certs(folder)
    assert set(contents(folder, "seal.key").values()) == {b"ab" * 32}


def test_a_new_aggregator_gets_the_key_in_use_when_the_operators_copy_is_away(folder):
    (folder / "operator/seal.key").unlink()
    certs(folder, aggregators=["a9"])
    assert len(set(contents(folder, "seal.key").values())) == 1 and (folder / "hosts/a9/seal.key").exists()


def test_a_host_that_is_no_aggregator_any_more_has_none_of_its_keys(folder):
    before = set(contents(folder).values())
    certs(folder, forget=["s1"])
    certs(folder, storage=["s1"])
    assert {path.name for path in (folder / "hosts/s1").glob("*.key")} == {"cluster.key"}
    assert {data for data in before if b"PRIVATE KEY" in data} <= set(contents(folder).values())


def test_a_host_that_comes_back_on_another_port_listens_there(folder):
    certs(folder, forget=["s1"])
    certs(folder, storage=["s1:7500"], aggregators=["s1:443"])
    node, aggregator = (toml(folder / f"hosts/s1/{role}.toml") for role in ("storage", "aggregator"))
    assert (node["listen"], node["nodes"]["s1"]) == ("[::]:7500", "https://s1:7500")
    assert (aggregator["listen"], aggregator["peer_address"]) == ("[::]:443", "s1:1443")
    assert "https://s1:7500" in aggregator["storage"] and "https://s1:7400" not in aggregator["storage"]


def test_edited_paths_and_addresses_stay(folder):
    edits = {
        "hosts/s1/aggregator.toml": {"seal_key": "/run/seal.key", "listen": "127.0.0.1:9000"},
        "operator/operator.toml": {"aggregators": ["https://balancer.test"]},
    }
    for name, edit in edits.items():
        (folder / name).write_text(tomli_w.dumps(toml(folder / name) | edit))
    (folder / "hosts/s1/seal.key").unlink()
    certs(folder, storage=["s4"])
    assert all(edit.items() <= toml(folder / name).items() for name, edit in edits.items())
    assert not (folder / "hosts/s1/seal.key").exists()


def test_certificates_that_are_not_valid_yet_are_signed_again(folder, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CLOCK_SLACK", timedelta(days=-30))
        certs(folder, public_names=["more.test"])
    assert certs(folder) == {"s1", "fd00--1"}
    handshake(identity(folder / "hosts/s1", "phones"), identity(folder / "operator"), "more.test")


def test_a_new_authority_that_was_cut_short_can_be_finished(folder):
    Authority.replace(folder / "authority")
    (folder / "hosts/s1/cluster.key").unlink()
    certs(folder)
    handshake(identity(folder / "hosts/s2"), identity(folder / "hosts/s1"), "s2")


def test_a_peer_address_that_was_taken_out_stays_out(tmp_path):
    certs(tmp_path, storage=["s1"], aggregators=["a1"])
    path = tmp_path / "hosts/a1/aggregator.toml"
    edited = {key: value for key, value in toml(path).items() if key != "peer_address"}
    path.write_text(tomli_w.dumps(edited))
    certs(tmp_path)
    assert toml(path) == edited


def test_a_folder_of_release_0_1_0_gets_a_seal_key_and_one_that_lost_its_key_gets_no_other(tmp_path):
    certs(tmp_path, storage=["s1"], aggregators=["a1", "a2"])
    paths = list(tmp_path.glob("hosts/*/aggregator.toml"))
    for path in tmp_path.rglob("seal.key"):
        path.unlink()
    certs(tmp_path)
    assert not contents(tmp_path, "seal.key")
    for path in paths:
        path.write_text(tomli_w.dumps({key: value for key, value in toml(path).items() if key != "seal_key"}))
    certs(tmp_path)
    assert not contents(tmp_path, "seal.key"), "the key may be given on the command line"
    (tmp_path / "applied.toml").unlink()
    for path in paths:
        path.write_text(tomli_w.dumps({key: value for key, value in toml(path).items() if key != "seal_key"}))
    certs(tmp_path)
    assert len(keys := list(contents(tmp_path, "seal.key").values())) == 3 and len(set(keys)) == 1
    assert [toml(path)["seal_key"] for path in paths] == ["seal.key"] * 2


def test_a_link_to_a_certificate_that_only_the_host_has_is_kept(tmp_path):
    certs(tmp_path, storage=["s1"], aggregators=["a1"])
    links = [tmp_path / "hosts/a1" / name for name in ("phones.crt", "phones.key", "ca.crt", "seal.key")]
    for link in links:
        link.unlink()
        link.symlink_to(tmp_path / "on-the-host" / link.name)
    for new_authority in (False, True):
        notes = deployment.write(tmp_path, deployment.read_hosts(tmp_path), new_authority).notes
        assert all(link.is_symlink() and not link.exists() for link in links)
        assert "phones.crt is yours to renew" in " ".join(notes) and "ca.crt leads to must" in " ".join(notes)


@pytest.mark.parametrize(
    "host",
    [
        "layerfold-storage-0.layerfold-storage.federated-learning.svc.cluster.local",
        ".".join(["a" * 63] * 4)[:253],
        "[::1]",
        "[::ffff:10.0.0.1]",
        "[fd00::]",
        "xn--strae-oqa.test",
    ],
)
def test_servers_accept_what_it_writes(tmp_path, host):
    certs(tmp_path, storage=[host], aggregators=[host], data_dir=str(tmp_path / "data"))
    (place,) = tmp_path.glob("hosts/*")
    node = config.load(StorageSettings, place / "storage.toml", {})
    aggregator = config.load(AggregatorSettings, place / "aggregator.toml", {})
    node.check()
    require_safe(aggregator)
    checked_name(roles.leaving(node.name))
    for folder in (node.data_dir, aggregator.scratch_dir):
        Path(folder).mkdir(parents=True)


def test_a_port_in_the_list_of_hosts_is_checked(tmp_path):
    (tmp_path / "hosts.toml").write_text("storage = {a = 7400}\naggregators = {b = 0}")
    with pytest.raises(LayerfoldError, match="aggregators"):
        certs(tmp_path)


def test_certs_says_when_a_holder_needs_new_files(tmp_path):
    hosts = Hosts().changed(storage=["s"], aggregators=["a"], holders=["acme.example"])
    deployment.write(tmp_path, hosts)
    assert deployment.write(tmp_path, hosts).notes == []
    (note,) = deployment.write(tmp_path, hosts, new_authority=True).notes
    assert note.startswith("Give the holder acme.example the new")


def test_no_warning_says_that_apps_refuse_a_certificate_that_the_system_trusts(tmp_path, monkeypatch):
    own, other, public = (Authority.open_or_create(tmp_path / n).issue("a", []) for n in "abc")
    monkeypatch.setenv("SSL_CERT_FILE", public.ca)
    monkeypatch.setattr(
        trust_warnings.keyring, "verify", lambda *_: Mock(authorities=Path(own.ca).read_text())
    )
    view = Mock(config=Mock(makers={}, operators={}), members={})
    found = [trust_warnings.warnings(view, Mock(tls=one), {}, 0) for one in (own, other, public)]
    assert list(map(len, found)) == [0, 1, 0]
