"""A folder of backups stays within its limits and its disk, and loses nothing that a restore needs."""

import contextlib
import errno
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from layerfold.operator import backup_pruning
from layerfold.operator.backup import Backup
from layerfold.operator.backup_folder import Folder, read_index
from layerfold.operator.backup_keeping import Keep
from layerfold.support import files
from tests.kit.coming_back import BUDGET, config_of, lose_frozen_weights, pair, restored
from tests.kit.rescues import forgotten
from tests.kit.several import overview, play, private

__all__ = ["pair", "restored"]
SAFE = Path("safe")


class Killed(BaseException):
    pass


def indexes(folder=SAFE):
    return sorted(folder.glob("backup-*"))


def size_bytes():
    """Of the weights, which are nearly all of a real model's backup."""
    return sum(path.stat().st_size for path in SAFE.rglob("*-weights*"))


async def taken(cli, *options):
    return Path((await cli.json("backup", SAFE, "--versions=1", *options))["index"])


async def history(cli, cluster, count):
    found = []
    for _ in range(count):
        for name in "default", "de":
            await play(cluster, name)
        found.append(await taken(cli))
    return found


async def check_whole_with_nothing_over(folder=SAFE):
    for path in indexes(folder):
        await Backup(path).verify()
    for part in folder, *folder.glob("models/*"):
        named = {name for path in indexes(part) for name in read_index(path).files}
        assert set(os.listdir(part / "files")) == named


@contextlib.contextmanager
def disk_of(most_bytes):
    def write(path, data, sound=files.write, **options):
        if "-weights" in path.name and size_bytes() + len(data) > most_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        sound(path, data, **options)

    with mock.patch.object(files, "write", write):
        yield


async def test_a_number_or_an_age_of_backups_stays_and_a_kill_at_any_step_harms_none(cli, pair, restored):
    old = await history(cli, pair, 4)
    assert indexes() == old, "with no limit and room on the disk, none goes"
    before, steps = size_bytes(), 0

    def unlink(path, *more, sound=os.unlink, **options):
        sound(path, *more, **options)
        raise Killed

    shutil.copytree(SAFE, cut := Path("cut"))
    while True:
        with contextlib.suppress(Killed), mock.patch.object(os, "unlink", unlink):
            backup_pruning.prune(Folder(cut), Keep(2), 0.0, cut / old[-1].name)
            break
        steps += 1
        for path in indexes(cut):
            await Backup(path).verify()
    assert steps > 8 and [path.name for path in indexes(cut)] == [path.name for path in old[2:]]
    await check_whole_with_nothing_over(cut)

    a_day_after_the_second = read_index(old[1]).taken_at + 86_400 - 0.001
    backup_pruning.prune(Folder(SAFE), Keep(1, days=1), a_day_after_the_second, old[-1])
    assert indexes() == old[1:]
    assert (await cli.json("backup", SAFE, "--keep=1", "--keep-days=1"))["removed"] == 0
    (note := SAFE / "files/README").write_text("the operator's own")
    newest = await taken(cli, "--keep=1")
    note.unlink()
    assert indexes() == [newest] and size_bytes() < before
    await check_whole_with_nothing_over()
    await restored(SAFE)


async def test_on_a_full_disk_the_oldest_make_room_as_far_as_the_limits_allow(cli, pair):
    old = await history(cli, pair, 4)
    await play(pair, "default")
    with disk_of(size_bytes()):
        assert "lower --keep" in await cli.error("backup", SAFE, "--versions=1", "--keep=5")
        assert indexes() == old
        newest = await taken(cli)
    assert indexes()[-3:] == [*old[-2:], newest] and old[0] not in indexes()
    await check_whole_with_nothing_over()

    await play(pair, "default")
    with disk_of(0):
        assert "No space left" in await cli.error("backup", SAFE)
        assert indexes() == [old[-1], newest]
        # The newest has rotted, so the one before must stay until a new one is written.
        name = min(set(read_index(newest).files) - set(read_index(old[-1]).files))
        (SAFE / "files" / name).write_bytes(b"rot")
        await cli.error("backup", SAFE, "--keep=1")
    await Backup(old[-1]).verify()


async def test_an_unreadable_index_stops_the_pruning_and_not_the_backup(cli, pair):
    old = await history(cli, pair, 2)
    sound = old[0].read_bytes()
    old[0].write_bytes(b"unreadable for now")
    assert "backed up, but" in await cli.error("backup", SAFE, "--versions=1", "--keep=1")
    old[0].write_bytes(sound)
    assert len(indexes()) == 3
    await check_whole_with_nothing_over()


async def test_a_deleted_model_leaves_the_folder_and_its_spending_does_not(
    cli, pair, restored, tiny_checkpoint, tiny_settings
):
    await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))
    await play(pair, "fr")
    await taken(cli)
    await cli.text("models", "delete", "fr", "--yes")
    spent = (await overview(cli))["privacy"]["epsilon"]
    await taken(cli, "--keep=2")
    assert len(Folder(SAFE).scopes()) == 2
    await taken(cli, "--keep=2")
    assert len(Folder(SAFE).scopes()) == 1
    await restored(SAFE)
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(spent) and spent > 0


async def test_the_last_backup_with_a_model_whole_stays_until_that_is_deleted(cli, pair):
    whole = await taken(cli)
    lose_frozen_weights(pair, await pair.operator_of("de").manifest())
    async with forgotten(cli, pair):
        pass
    await cli.text("resume", "--last-version=0", "--without-privacy")
    assert f"Kept {whole.name} too" in await cli.text("backup", SAFE, "--keep=1")
    await Backup(whole).verify()
    await cli.text("models", "delete", "de", "--yes")
    assert [await taken(cli, "--keep=1")] == indexes() and not Folder(SAFE).scopes()


async def test_a_lost_models_weights_leave_once_it_is_deleted(cli, pair, tiny_checkpoint, tiny_settings):
    async with forgotten(cli, pair):
        await pair.add_model("fr", tiny_checkpoint, tiny_settings)
    await cli.text("resume", "--last-version=0", "--without-privacy")
    await taken(cli, "--keep=1")
    await cli.text("restore", SAFE, "--check")
    next(SAFE.glob("lost/blobs/*/*")).write_bytes(b"rot")
    assert "is damaged" in await cli.error("restore", SAFE, "--check")
    await cli.text("models", "delete", "fr", "--yes")
    await taken(cli, "--keep=1")
    assert not any(SAFE.glob("lost/blobs/*"))


@pytest.mark.parametrize("name", ["default", "de"])
async def test_a_backup_that_knows_more_than_a_rescued_cluster_still_makes_a_restore_stricter(
    cli, pair, restored, name
):
    def lose_the_declaration():
        for path in list(pair.storage[0].data_dir.glob("blobs/*/*-declared*")):
            path.unlink()

    async with forgotten(cli, pair, lose_the_declaration):
        await cli.text("pause")
        await cli.text("settings", f"--name={name}", *BUDGET, "--set=privacy.spent_at_least=6")
        knows_more = await taken(cli)
    assert not (await config_of(pair, name)).declared_rho
    for _ in range(2):
        newest = await taken(cli, "--keep=1")
    assert indexes() == [knows_more, newest]
    assert (await config_of(await restored(SAFE), name)).declared_rho > 0
