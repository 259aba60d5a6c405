"""What the library keeps in its folder outlasts bad disks, wrong dates and an app's changes."""

import json
import shutil
from pathlib import Path

import pytest
from aiohttp import web
from blake3 import blake3

from layerfold.protocol.privacy import BudgetSettings
from tests.client.front_end import front_end
from tests.kit.apps import by_both_hosts, saved_update
from tests.kit.native import needs_library
from tests.trust.callers import layerfold, published

pytestmark = needs_library
needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")


def failing(call, error, path, when="1+"):
    """The leak check cannot run in a process that is traced."""
    fault = f"-etrace={call}", f"-einject={call}:error={error}:when={when}"
    return "env", "ASAN_OPTIONS=detect_leaks=0", "strace", "-o", "/dev/null", "-P", path, *fault


@needs_strace
@pytest.mark.parametrize("name", ["body", "notes"])
async def test_a_file_that_stays_unreadable_is_given_up(phone_in, name):
    cluster, phone = await phone_in()
    await saved_update(cluster, phone)
    fault = failing("pread64", "EIO", phone.folder / name)
    assert [(await phone.turn(prefix=fault)).status for _ in range(2)] == ["disk", "damaged"]
    assert not (phone.folder / name).exists()


@needs_strace
async def test_a_saved_update_is_sent_from_a_full_disk(phone_in):
    cluster, phone = await phone_in()
    digest = await saved_update(cluster, phone)
    done = await phone.turn(prefix=failing("pwrite64", "ENOSPC", phone.folder / "notes.partial"))
    assert done.status == "ok" and done.receipt["digest"] == digest


@needs_strace
@pytest.mark.parametrize(("call", "error"), [("openat", "EMFILE"), ("pread64", "EIO")])
async def test_a_release_that_cannot_be_read_stays_until_a_new_copy_is_whole(phone_in, call, error):
    cluster, phone = await phone_in()
    await cluster.operator.release(0)
    whole = (path := Path((await phone.release()).files["layers/0"])).read_bytes()

    async def no_files(request, forward):
        return web.Response(status=404) if "files" in request.path else await forward()

    async with front_end(cluster.urls[0], no_files) as url:
        assert (await phone.release(urls=[url], prefix=failing(call, error, path, 1))).status != "ok"
    assert path.read_bytes() == whole
    done = await phone.release(prefix=failing(call, error, path, 1))
    assert done.files["layers/0"] == str(path) and path.read_bytes() == whole
    assert {str(each) for each in path.parent.iterdir()} == set(done.files.values())


@needs_strace
async def test_a_full_disk_costs_the_earlier_release_only_once_the_app_drops_it(phone_in):
    cluster, trainer = await phone_in()
    phone, roomy, releases = await trainer.another("tight"), await trainer.another("roomy"), []
    ids = []
    for version in range(3):
        await cluster.operator.release(version)
        if version < 2:
            releases.append({*map(Path, (fetched := await phone.release()).files.values())})
            ids.append(fetched.files_id)
            assert (await (await trainer.another(f"p{version}")).turn()).status == "ok"
            await published(cluster.operator, version + 1)
    manifest = phone.folder / "files" / Path((await roomy.release()).files["manifest"]).name
    done = await phone.release(prefix=failing("pwrite64", "ENOSPC", manifest, 1))
    assert done.status == "disk" and "lf_drop_releases_before" in done.message
    for files_id in ids[0], (await roomy.release()).files_id, 1, 11:
        assert (await phone.call("drop", files_id=files_id)).status == "ok"
    assert (await phone.call("drop", files_id=ids[1], cluster="ab" * 8)).status == "bad_argument"
    assert all(map(Path.exists, releases[0] | releases[1]))
    assert (await phone.call("drop", files_id=ids[1])).status == "ok"
    assert all(map(Path.exists, releases[1])) and not any(map(Path.exists, releases[0] - releases[1]))
    assert (await phone.release()).version == 2
    await cluster.operator.release(1)
    done = await phone.release(prefix=failing("pwrite64", "ENOSPC", phone.folder / "notes.partial"))
    assert done.status == "disk" and all(map(Path.exists, releases[1]))


async def test_a_call_with_a_wrong_cluster_id_changes_nothing(phone_in):
    cluster, phone = await phone_in()
    digest = await saved_update(cluster, phone)
    assert (await phone.turn(cluster="ab" * 8)).status == "unsound"
    done = await phone.turn(texts=[])
    assert done.status == "ok" and done.receipt["digest"] == digest


@pytest.mark.parametrize(("before", "after"), [("", "default"), ("default", "")])
async def test_the_first_model_is_the_same_with_its_name_and_without(phone_in, before, after):
    cluster, phone = await phone_in()
    assert (await phone.turn(model=after, token="wrong")).status == "refused"
    digest = await saved_update(cluster, phone, model=before)
    done = await phone.turn(model=after, texts=[])
    assert (done.status, done.model) == ("ok", after) and done.receipt["digest"] == digest


async def test_a_turn_that_was_stopped_in_a_comparison_goes_on_without_it(phone_in):
    cluster, first = await phone_in()
    await first.check_round(await first.turn())
    await layerfold("compare", "1", "--against=0", "--config", cluster.config_path)
    phone = await first.another("second")

    async def stop(request, forward):
        if "v0-manifest" not in request.path:
            return await forward()
        phone.process.kill()
        return web.Response(status=503)

    async with front_end(cluster.urls[0], stop) as url:
        assert [(await phone.turn(urls=[url])).status for _ in range(2)] == ["killed", "ok"]


async def test_a_wait_that_was_told_under_a_later_date_keeps_its_length(phone_in):
    cluster, phone = await phone_in()

    async def in_an_hour(request, forward):
        return web.json_response({"status": "come_back", "reason": "", "after_s": 3600, "before_s": 3600})

    async with front_end(cluster.urls[0], in_an_hour) as url:
        assert (await phone.turn(urls=[url])).status == "not_now"
    saved = (phone.folder / "notes").read_text().partition("\n")[2]
    ahead = json.dumps(json.loads(saved, parse_float=lambda at: float(at) and float(at) + 365 * 86_400))
    (phone.folder / "notes").write_text(f"{blake3(ahead.encode()).hexdigest()}\n{ahead}")
    assert 0 < (await phone.turn()).next_turn_s <= 3600


@needs_strace
async def test_a_failed_read_of_an_earlier_update_does_not_count_against_the_next(phone_in):
    _, phone = await phone_in()
    phone.folder.mkdir()
    (mark := phone.folder / "body.unreadable").touch()
    assert (await phone.turn(prefix=failing("pread64", "EIO", phone.folder / "body", 1))).status == "disk"
    assert not mark.exists()


@needs_strace
async def test_a_release_that_does_not_fit_leaves_its_room_to_turns(phone_in):
    cluster, phone = await phone_in()
    await cluster.operator.release(0)
    last = Path((await (await phone.another("roomy")).release()).files["layers/3"]).name
    done = await phone.release(prefix=failing("pwrite64", "ENOSPC", phone.folder / "files" / last))
    assert done.status == "disk" and not list((phone.folder / "files").iterdir())


@needs_strace
async def test_a_private_turn_gives_up_its_comparison_for_the_room_to_train(phone_in):
    cluster, phone = await phone_in({"goal": 20, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)})
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    await cluster.operator.compare(1, against=0, precision="bfloat16")
    prefix = failing("openat", "ENOSPC", phone.folder / "body.scratch", 1)
    done = await phone.turn(prefix=prefix, spare_memory_bytes=0)
    assert (done.status, done.message) == ("ok", "")


@needs_strace
async def test_a_saved_private_update_needs_no_room_to_be_counted_again(phone_in):
    cluster, phone = await phone_in({"goal": 20, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)})
    await saved_update(cluster, phone, max_epsilon=8)
    prefix = failing("pwrite64", "ENOSPC", phone.folder / "turns.partial")
    assert (await phone.turn(prefix=prefix, max_epsilon=8)).status == "ok"


@by_both_hosts
async def test_a_drop_tells_two_precisions_of_one_version_apart(phone_in):
    cluster, phone = await phone_in()
    await cluster.operator.release(0)
    used = await phone.release()
    await cluster.operator.release(0, precision="int8")
    later = await phone.release()
    old, new = ({*map(Path, each.files.values())} for each in (used, later))
    assert old - new and used.version == later.version
    assert (await phone.call("drop", files_id=used.files_id)).status == "ok"
    assert all(map(Path.exists, old | new))
    done = await phone.call("drop", files_id=later.files_id)
    assert (done.status, done.next_turn_s) == ("ok", 0)
    assert {path for path in old | new if path.exists()} == new


@needs_strace
@pytest.mark.parametrize("call", ["turn", "release"])
async def test_a_full_disk_gets_back_the_files_of_a_turn_whose_round_is_over(phone_in, call):
    cluster, phone = await phone_in()
    assert (await phone.turn(prefix=failing("openat", "EIO", phone.folder / "body.partial"))).status == "disk"
    await cluster.operator.release(0)
    no_room = failing("pwrite64", "ENOSPC", phone.folder / "notes.partial")
    assert (await phone.call(call, prefix=no_room)).status == "disk" and list(
        phone.folder.glob("files/*weights*")
    )
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    await phone.call(call, prefix=no_room)
    assert not list(phone.folder.glob("files/*weights*"))
