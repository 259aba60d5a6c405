"""Turns that are killed, cancelled or failed by the disk, and what the next one does and reports."""

import asyncio
import itertools
import json
import re
import shutil
from pathlib import Path

import pytest

from layerfold.protocol.recipe import RecipeSettings
from tests.client.front_end import front_end
from tests.kit.apps import App, by_both_hosts, endorse
from tests.kit.links import counted, request_in, watched_link
from tests.kit.native import needs_library

pytestmark = needs_library
NO_LEAK_CHECK = "ASAN_OPTIONS=detect_leaks=0"
"""It cannot run in a process that is traced."""


def report_of(phone):
    """What its next check-in will carry."""
    notes = json.loads((phone.folder / "notes").read_bytes().partition(b"\n")[2])
    return tuple(notes["kept"]["last_turn"][name] for name in ("outcome", "stage"))


def ending_it_in_mid_upload(phone, sends, how="kill"):
    sent_bytes = 0

    async def watch(data, _):
        nonlocal sent_bytes
        if data.startswith((b"PUT /v1/", b"PATCH /v1/")):
            sends.append(request_in(data))
        if sent_bytes <= 300_000 < (sent_bytes := sent_bytes + len(data)):
            getattr(process := phone.process, how)()
            await process.wait()
            return "cut"
        return None

    return watch


@by_both_hosts
@pytest.mark.parametrize(("how", "status"), [("kill", "killed"), ("terminate", "cancelled")])
async def test_an_upload_that_was_ended_goes_on_from_what_the_server_holds(phone_in, how, status):
    (cluster, phone), sends = await phone_in(aggregators=2), []
    async with watched_link(cluster.urls[0], ending_it_in_mid_upload(phone, sends, how)) as url:
        assert (await phone.turn(urls=[url])).status == status
        await phone.check_round(await phone.turn(urls=[url], texts=[]))
    assert sends[0] == "PUT updates" and re.fullmatch(r"PATCH updates \d{6}", sends[1])


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize(("call", "stride"), [("rename", 1), ("fsync", 1), ("pwrite64", 17), ("sendto", 3)])
async def test_killed_at_any_point_it_is_counted_once(phone_in, tmp_path, call, stride):
    """Each phone is killed at a later system call than the one before, until one gets through."""
    (cluster, _), digests = await phone_in({"goal": 1000}), {}
    for number in itertools.count(1, stride):
        phone = await App.of(cluster, tmp_path, name=f"p{number}")
        killer = (
            "strace",
            "-o",
            "/dev/null",
            "-e",
            f"trace={call}",
            "-e",
            f"inject={call}:signal=KILL:when={number}",
        )
        if (done := await phone.turn(prefix=killer)).status != "killed":
            break
        done = await phone.call("turn")
        while done.status == "not_now" and (await cluster.status()).round.counted <= len(digests):
            done = await phone.call("turn")
        assert done.status in ("ok", "not_now"), done
        digests[f"p{number}"] = done.receipt and done.receipt["digest"]
    listed = await counted(cluster)
    assert done.status == "ok" and len(listed) == len(digests) + 1 > 4
    assert all(digest in (None, listed[1, name].digest) for name, digest in digests.items())
    assert "conflict" not in (await cluster.status()).refusals


async def test_a_killed_download_goes_on_under_the_same_invitation(phone_in):
    (cluster, phone), asked = await phone_in(), []

    async def kill_in_the_kit(request, forward):
        asked.append((request.path.split("/")[-1].partition(".")[0], request.headers.get("Range")))
        if asked.count(("v1-kit", None)) == 1 and asked[-1] == ("v1-kit", None):
            (phone.folder / "files" / request.path.split("/")[-1]).write_bytes((await forward()).body[:5000])
            phone.process.kill()
            await phone.process.wait()
        return await forward()

    async with front_end(cluster.urls[0], kill_in_the_kit) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
        before = len(asked)
        await phone.check_round(await phone.turn(urls=[url]))
    assert {each for each in asked[before:] if "-" in each[0]} == {("v1-kit", "bytes=5000-")}


async def test_a_phone_that_wakes_after_its_round_reports_the_kill(phone_in):
    cluster, phone = await phone_in()
    async with watched_link(cluster.urls[0], ending_it_in_mid_upload(phone, [])) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
    assert not await counted(cluster)
    assert ((done := await phone.turn()).status, done.reason) == ("refused", "stale")
    assert report_of(phone) == ("killed", "upload") and not (phone.folder / "body").exists()


@by_both_hosts
async def test_a_report_goes_with_the_next_check_in_and_is_the_same_whatever_the_text(phone_in):
    (cluster, phone), reports = await phone_in(), []

    async def call_back_at_once(request, forward):
        answer = await forward()
        if request.method == "POST" and (told := json.loads(answer.body)).get("status") == "invited":
            reports.append((await request.json())["last_turn"])
            answer.body = json.dumps(told | {"next_check_in_s": 0}).encode()
        return answer

    async with front_end(cluster.urls[0], call_back_at_once) as url:
        assert (await phone.turn(urls=[url], texts=[])).status == "no_text"
        unknown = [{"name": f"text-{n}", "tokens": [9999] * 20} for n in range(9)]
        assert (await phone.turn(urls=[url], texts=unknown)).status == "bad_argument"
        assert (await phone.turn(urls=[url])).status == "ok"
    finished = {"outcome": "finished", "stage": "", "app": "1.0 😀", "model": "default"}
    assert reports[0] is None and reports[-2:] == [finished] * 2
    assert report_of(phone) == ("finished", "")


@pytest.mark.parametrize(("most_bytes", "stage"), [(100_000, "download"), (600_000, "training")])
async def test_a_full_disk_is_named_and_the_turn_goes_on_once_there_is_room(phone_in, most_bytes, stage):
    _, phone = await phone_in()
    done = await phone.turn(prefix=("prlimit", f"--fsize={most_bytes}"))
    assert done.status == "disk" and "cannot write" in done.message and report_of(phone) == ("disk", stage)
    await phone.check_round(await phone.turn())


@pytest.mark.parametrize("what", ["body", "notes"])
async def test_a_damaged_body_or_note_is_named_and_nothing_is_sent(phone_in, what):
    (cluster, phone), sends = await phone_in(), []
    async with watched_link(cluster.urls[0], ending_it_in_mid_upload(phone, sends)) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
        (data := bytearray((phone.folder / what).read_bytes()))[-9] ^= 1
        (phone.folder / what).write_bytes(data)
        sends.clear()
        assert (await phone.turn(urls=[url])).status == "damaged" and not sends
    assert (await phone.call("turn")).status in ("ok", "not_now")


async def test_a_damaged_cache_is_mended(phone_in):
    _, phone = await phone_in()
    assert (await phone.turn(prefix=("prlimit", "--fsize=600000"))).status == "disk"
    first, *others = sorted(phone.folder.glob("files/*"))
    first.unlink()
    (first / "a folder").mkdir(parents=True)
    for path, change in zip(
        others, itertools.cycle([lambda b: b"?" + b[1:], lambda b: b + b"?", lambda b: b[1:]])
    ):
        path.write_bytes(change(path.read_bytes()))
    await phone.check_round(await phone.turn())


async def test_a_second_call_on_one_folder_is_refused(phone_in):
    (cluster, phone), is_inside, may_go = await phone_in(), asyncio.Event(), asyncio.Event()

    async def hold(request, forward):
        is_inside.set()
        await may_go.wait()
        return await forward()

    async with front_end(cluster.urls[0], hold) as url:
        first = asyncio.create_task(phone.turn(urls=[url]))
        await is_inside.wait()
        assert (await phone.release()).status == "busy"
        may_go.set()
        await phone.check_round(await first)


def killing_it_at(phone, word):
    """Once the server has answered."""

    async def hook(request, forward):
        answer = await forward()
        if word in request.path and answer.status == 200:
            phone.process.kill()
            await phone.process.wait()
        return answer

    return hook


async def test_a_killed_turn_is_invited_again_if_its_ticket_was_revoked(phone_in):
    cluster, phone = await phone_in()
    async with front_end(cluster.urls[0], killing_it_at(phone, "-kit")) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
    await endorse(cluster, new_keys=True)
    await cluster.status()  # The server has now seen them.
    await phone.check_round(await phone.turn())


async def test_an_app_that_became_stricter_still_hears_that_it_was_counted(phone_in):
    cluster, phone = await phone_in()
    async with front_end(cluster.urls[0], killing_it_at(phone, "updates")) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
    await phone.check_round(await phone.turn(max_epsilon=8))


async def test_a_turn_spares_a_cut_release_and_one_whose_notes_were_damaged(phone_in):
    cluster, phone = await phone_in({"recipe": RecipeSettings()})
    await cluster.operator.release(0)
    async with front_end(cluster.urls[0], killing_it_at(phone, "-asset")) as url:
        assert (await phone.release(urls=[url])).status == "killed"
    begun = [*phone.folder.glob("files/*")]
    assert (await phone.turn()).status == "ok" and len(begun) > 4 and all(map(Path.exists, begun))
    in_use = [*map(Path, (await phone.release()).files.values())]
    (phone.folder / "notes").write_bytes(b"")
    assert [(await phone.turn()).status for _ in range(2)] == ["damaged", "ok"]
    assert len(in_use) > 4 and all(map(Path.exists, in_use))


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
async def test_a_release_is_on_the_disk_before_the_app_has_it(phone_in, tmp_path):
    cluster, phone = await phone_in()
    await cluster.operator.release(0)
    done = await phone.release(
        prefix=("env", NO_LEAK_CHECK, "strace", "-y", "-etrace=fsync", "-o", tmp_path / "calls")
    )
    synced = set(re.findall(r"fsync\(\d+<(.*)>\)", (tmp_path / "calls").read_text()))
    assert done.files and {*done.files.values(), str(phone.folder / "files")} <= synced
