"""Backups in a real object store: unreadable there, whole after any cut, and never deleted by mistake."""

import asyncio
import re
import secrets
import shutil
import ssl
from pathlib import Path
from unittest import mock

import pytest

from layerfold.errors import LayerfoldError
from layerfold.operator.backup import Backup
from layerfold.operator.object_store import ObjectStore
from layerfold.trust.authority import Authority
from tests.kit.coming_back import pair
from tests.kit.seaweed import BUCKET, RCLONE, WEED, Link, environment, rclone, seaweed
from tests.kit.several import play

__all__ = ["pair"]
pytestmark = pytest.mark.skipif(not WEED.exists(), reason="run scripts/install-seaweedfs.sh")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with seaweed(tmp_path_factory.mktemp("seaweed")) as running:
        yield running


class Vault:
    def __init__(self, client, link):
        self._client, self.link, self._prefix = client, link, secrets.token_hex(4)
        self.address = f"s3://{BUCKET}/{self._prefix}"
        self.to = "--to", self.address, "--encrypt-to", "backup.pem.pub"
        self.back = "--from", self.address, "--key", "backup.pem"

    def objects(self):
        listed = self._client.list_objects_v2(Bucket=BUCKET, Prefix=f"{self._prefix}/").get("Contents", ())
        read = self._client.get_object
        found = {one["Key"]: read(Bucket=BUCKET, Key=one["Key"])["Body"].read() for one in listed}
        return {key.partition("/")[2]: data for key, data in found.items()}

    def put(self, name, data):
        self._client.put_object(Bucket=BUCKET, Key=f"{self._prefix}/{name}", Body=data)


@pytest.fixture
async def vault(server, cli, monkeypatch):
    link = Link(server[0])
    listener = await asyncio.start_server(link.relay, "127.0.0.1", 0)
    for name, value in environment(f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}").items():
        monkeypatch.setenv(name, value)
    await cli.text("keys", "generate", "backup.pem")
    yield Vault(server[1], link)
    listener.close()


def held(folder):
    paths = (path for path in Path(folder).rglob("*") if path.is_file() and path.name not in ("lock", "id"))
    return {str(one.relative_to(folder)): one.read_bytes() for one in paths if one.parent.name != "pruned"}


def names_in(vault):
    return {name for name in vault.objects() if not name.startswith("copy-of-")}


async def test_a_cluster_comes_back_from_the_store_which_holds_nothing_readable(
    cli, pair, vault, start_cluster
):
    await play(pair, "de")
    first = await cli.json("backup", "safe", *vault.to)
    await play(pair, "default")
    second = await cli.json("backup", "safe", "--versions=1", "--keep=1", *vault.to)
    local, sent = held("safe"), vault.objects()
    assert names_in(vault) == local.keys() and second["sent"]["removed"] > 0
    assert 0 < second["sent"]["files"] < len(local) and first["sent"]["files"] > 0
    assert not any(data[-24:] in sent[name] for name, data in local.items() if data)

    shutil.rmtree("safe")
    cli.use(new := await start_cluster(checkpoint=None))
    back = await cli.json("restore", "fetched", *vault.back)
    assert (back["restored_from"], back["other_models"]) == (second["version"], ["de"])
    assert local.items() <= held("fetched").items()
    await new.ready()
    await cli.text("backup", "fetched", *vault.to)
    assert names_in(vault) == held("fetched").keys()


async def test_a_wrong_key_folder_or_password_changes_nothing(cli, pair, vault, monkeypatch):
    await cli.text("backup", "safe", *vault.to)
    await cli.text("keys", "generate", "other.pem")
    before = vault.objects()
    assert "encrypted to another key" in await cli.error("restore", "new", *vault.back[:-1], "other.pem")
    assert not Path("new").exists()
    assert "encrypted to another key" in await cli.error("backup", "safe", *vault.to[:-1], "other.pem.pub")
    assert "the copy of another folder" in await cli.error("backup", "second", *vault.to)
    assert "holds other backups" in await cli.error("restore", "second", *vault.back)
    assert "go together" in await cli.error("backup", "safe", *vault.to[:2])
    assert "`backup --to`" in await cli.error("backup", vault.address)
    assert "neither 64 hex digits" in await cli.error("backup", "safe", *vault.to[:-1], "backup.pem")
    assert "holds no copy" in await cli.error(
        "restore", "new", "--from", f"{vault.address}x", *vault.back[2:]
    )
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "but not in the object store: cannot list" in await cli.error("backup", "safe", *vault.to)
    assert vault.objects() == before


@pytest.mark.parametrize("cut", ["PUT .*-weights", "PUT .*/models/.*/backup-", r"PUT /\w+/\w+/backup-"])
async def test_after_a_cut_upload_the_store_has_the_last_whole_backup(cli, pair, vault, cut):
    first = await cli.json("backup", "safe", *vault.to)
    for name in "default", "de":
        await play(pair, name)
    vault.link.cuts = re.compile(cut).match
    again = "backup", "safe", "--versions=1", "--keep=1", *vault.to
    assert "not in the object store: cannot write" in await cli.error(*again) and vault.link.cut_count
    assert (await cli.json("restore", "one", "--check", *vault.back))["version"] == first["version"]
    vault.link.cuts = lambda _: False
    last = await cli.json(*again)
    assert (await cli.json("restore", "two", "--check", *vault.back))["version"] == last["version"]
    assert held("two") == held("safe")


async def test_a_cut_download_is_tried_again_or_goes_on_at_the_next_run(cli, pair, vault):
    await cli.text("backup", "safe", *vault.to)
    vault.link.cuts = re.compile("GET .*-weights").match
    assert "cannot read" in await cli.error("restore", "new", "--check", *vault.back)
    assert "no finished backup" in await cli.error("restore", "new", "--check")
    seen, vault.link.cut_count = set(), 0
    vault.link.cuts = lambda line: line.startswith("GET") and line not in seen and not seen.add(line)
    await cli.text("restore", "new", "--check", *vault.back)
    assert vault.link.cut_count and held("new") == held("safe")


async def test_damage_on_either_side_never_spreads_to_the_other(cli, pair, vault):
    first = Path((await cli.json("backup", "safe", "--versions=1", *vault.to))["index"])
    for _ in range(2):
        await play(pair, "default")
    last = Path((await cli.json("backup", "safe", "--versions=1", *vault.to))["index"])
    only_older = min(set(Backup(first).index.files) - set(Backup(last).index.files), key=lambda n: "man" in n)
    Path("safe/files", only_older).unlink()
    vault.put("notes.txt", b"not ours")
    await cli.text("backup", "safe", "--versions=1", *vault.to)
    assert {f"files/{only_older}", "notes.txt"} <= names_in(vault)
    await cli.text("restore", first, "--check", *vault.back)

    sealed = vault.objects()[name := f"files/{only_older}"]
    vault.put(name, sealed[:-1] + bytes([sealed[-1] ^ 1]))
    assert f"1 damaged objects of {vault.address}" in await cli.error(
        "restore", "new", "--check", *vault.back
    )
    await cli.text("restore", "new", "--check")
    assert not Path("new", name).exists()


def backups_in(vault):
    return sorted(name for name in vault.objects() if name.startswith("backup-"))


@pytest.mark.skipif(not RCLONE.exists(), reason="run scripts/install-seaweedfs.sh")
@pytest.mark.parametrize("start", [seaweed, rclone])
async def test_over_https_a_store_keeps_a_copy_that_can_be_read(cli, pair, start, tmp_path, monkeypatch):
    own = Authority.open_or_create(tmp_path / "authority").issue("store", ["127.0.0.1"])
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own.cert, own.key)
    (place := tmp_path / "store").mkdir()
    with start(place) as (port, client):
        vault = Vault(client, Link(port))
        listener = await asyncio.start_server(vault.link.relay, "127.0.0.1", 0, ssl=context)
        url = f"https://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        for name, value in (environment(url) | {"AWS_CA_BUNDLE": str(own.ca)}).items():
            monkeypatch.setenv(name, value)
        await cli.text("keys", "generate", "backup.pem")
        for _ in range(2):
            await play(pair, "de")
            await cli.text("backup", "safe", "--versions=1", "--keep=1", *vault.to)
        await cli.text("restore", "new", "--check", *vault.back)
        listener.close()
    assert held("new") == held("safe")


async def test_no_index_follows_files_that_the_store_did_not_keep_as_they_were(cli, pair, vault):
    def put(store, name, data, sound=ObjectStore.put):
        sound(store, name, data + b"framing" * ("-weights" in name))

    with mock.patch.object(ObjectStore, "put", put):
        assert "as it was sent" in await cli.error("backup", "safe", *vault.to)
    assert not any("backup-" in name for name in vault.objects())
    await cli.text("backup", "safe", *vault.to)
    await cli.text("restore", "new", "--check", *vault.back)


async def test_files_behind_links_are_sent(cli, pair, vault):
    await cli.text("backup", "safe")
    for name in "files", "models":
        Path("safe", name).symlink_to(Path("safe", name).rename(f"larger-{name}").absolute())
    await cli.text("backup", "safe", *vault.to)
    await cli.text("restore", "new", "--check", *vault.back)


@pytest.mark.parametrize("how", ["cut fetch", "old folder"])
async def test_backups_that_the_folder_lacks_stay_until_a_prune_has_seen_them(cli, pair, vault, how):
    timed = "backup", "safe", "--versions=1", "--keep=2", *vault.to
    await cli.text(*timed)
    shutil.copytree("safe", "snapshot")
    await play(pair, "default")
    await cli.text(*timed)
    before, older = names_in(vault), backups_in(vault)
    shutil.rmtree("safe")
    if how == "old folder":
        Path("snapshot").rename("safe")
    else:
        with mock.patch.object(ObjectStore, "get", side_effect=LayerfoldError("cut")):
            await cli.error("restore", "safe", "--check", *vault.back)
    await play(pair, "default")
    for _ in range(2):
        assert "and in the object store, but no backup is removed" in await cli.error(*timed)
    assert before <= names_in(vault) and len(backups_in(vault)) == 4
    if how == "cut fetch":
        assert "was cut short" in await cli.error("restore", "safe")

    await cli.text("restore", "safe", "--check", *vault.back)
    said = await cli.text(*timed)
    assert all(f"Removed {name} from {place}." in said for name in older for place in ("safe", vault.address))
    assert len(backups_in(vault)) == 2 and names_in(vault) == held("safe").keys()


async def test_a_store_that_refuses_removals_is_not_said_to_lack_the_backup(cli, pair, vault):
    timed = "backup", "safe", "--keep=1", *vault.to
    await cli.text(*timed)
    with mock.patch.object(ObjectStore, "delete", side_effect=LayerfoldError("denied")):
        assert "and in the object store, but older backups" in await cli.error(*timed)
    await cli.text(*timed)
    assert names_in(vault) == held("safe").keys()


@pytest.mark.parametrize("damaged", ["backup-*", "files/v1-weights*"])
async def test_an_old_backups_damage_keeps_no_newer_one_out_of_the_store(cli, pair, vault, damaged):
    await play(pair, "default")
    await cli.text("backup", "safe")
    await play(pair, "default")
    for path in Path("safe").glob(damaged):
        path.write_bytes(b"rot")
    assert "is damaged" in await cli.error("backup", "safe", "--versions=1", "--keep=8", *vault.to)
    assert (await cli.json("restore", "new", "--check", *vault.back))["version"] == 2
    assert len(backups_in(vault)) == 1
