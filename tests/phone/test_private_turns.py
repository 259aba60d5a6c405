"""Nothing that a server sees of a private turn depends on the text, whatever fails on it."""

import itertools
import json
import re
import shutil
import time

import pytest

from layerfold.client.unseen import padding_s
from layerfold.protocol.privacy import BudgetSettings
from tests.client.front_end import front_end, recording
from tests.kit import apps
from tests.kit.apps import failing_from, report_of
from tests.kit.clients import BAD_LISTS, token_listing
from tests.kit.native import needs_library
from tests.trust.callers import model_of

pytestmark = needs_library
SETTINGS = {"goal": 20, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)}
SOUND, SECRET, FOREIGN = ([[[1, 2, 3, token, 5, 6]]] for token in (4, 100, apps.SHAPE.words))


async def test_a_failure_in_training_scoring_or_comparing_shows_only_to_the_app(phone_in):
    cluster, first = await phone_in(SETTINGS)
    await apps.publish_kit(cluster, failing_from(100))
    await cluster.operator.end_round(1)
    await model_of(cluster, 1)
    await cluster.operator.compare(1, against=0, precision="bfloat16")
    texts, seen = [(SOUND, SOUND), (SECRET, SOUND), (SOUND, SECRET), (FOREIGN, SOUND), (SOUND, FOREIGN)], []
    for number, (batches, held_out) in enumerate(texts):
        phone = await first.another(f"p{number}")
        async with recording(cluster.urls[0]) as (url, requests):
            done = await phone.turn(urls=[url], texts=[], batches=batches, held_out=held_out, max_epsilon=8)
        assert (done.status, bool(done.message)) == ("ok", number > 0), done
        seen.append((requests, report_of(phone)))
    assert seen == seen[:1] * len(texts) and requests["v0"] and requests["upload"]


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
async def test_a_turn_that_dies_after_reading_has_paid_and_ends_in_zeros(phone_in):
    _, phone = await phone_in(SETTINGS)
    killer = ["strace", "-o/dev/null", "-P", phone.folder / "body.partial", "-einject=openat:signal=KILL"]
    for _ in range(2):
        assert (await phone.turn(prefix=killer, max_epsilon=8)).status == "killed"
        assert (phone.folder / "turns").exists() and not report_of(phone)["outcome"]
    done = await phone.turn(max_epsilon=8)
    assert done.status == "ok" and "zeros" in done.message, done


async def test_its_account_is_by_cluster_and_sends_nothing_if_damaged(phone_in, tmp_path):
    _, first = await phone_in(SETTINGS)
    assert (await first.turn(max_epsilon=8)).status == "ok"
    saved = (first.folder / "turns").read_bytes()
    _, elsewhere = await phone_in(SETTINGS)
    for app, turns, why in (
        (first, saved.replace(b":0.", b":0.0"), "damaged"),
        (elsewhere, saved, "own count"),
    ):
        (phone := await app.another(why[:3])).folder.mkdir()
        (phone.folder / "turns").write_bytes(turns)
        done = await phone.turn(max_epsilon=8)
        assert done.status == "not_private" and why in done.message, done


async def test_a_reinstalled_app_learns_where_it_was_counted_and_remembers(phone_in):
    cluster, phone = await phone_in(SETTINGS)
    await apps.add_de(cluster)
    assert (await phone.turn(model="de", max_epsilon=8)).status == "ok"

    def by_name():
        """Servers tell a model's name, and not its id."""
        return re.sub(r'\.[0-9a-f]{16}"', '"', (phone.folder / "turns").read_text().partition("\n")[2])

    account = by_name()
    shutil.rmtree(phone.folder)
    assert (await phone.turn(max_epsilon=8)).status == "not_private"
    assert by_name() == account


async def test_the_makers_count_in_the_token_outlasts_a_reinstall(phone_in):
    """The servers know of no turn of these phones, as when their rests are over."""
    cluster, first = await phone_in(SETTINGS)
    budget = {"epsilon": 8, "delta": 1e-7}
    cases = [({"default": budget}, "ok", ""), ({"de": budget}, "not_private", "own count")]
    cases += [(listed, "not_private", "token's claims") for listed in BAD_LISTS]
    for number, (listed, status, why) in enumerate(cases):
        phone = await first.another(f"p{number}")
        done = await phone.turn(token=token_listing(cluster, f"p{number}", listed), max_epsilon=8)
        assert done.status == status and why in done.message, done


async def test_a_turn_with_no_text_does_not_upload_sooner_than_a_second(phone_in):
    (cluster, phone), asked_at_s = await phone_in(SETTINGS | {"deadline_s": 3600}), {}

    async def note(request, forward):
        asked_at_s.setdefault("kit" if "-kit." in request.path else request.method, time.monotonic())
        return await forward()

    async with front_end(cluster.urls[0], note) as url:
        assert (await phone.turn(urls=[url], texts=[])).status == "ok"
    assert asked_at_s["PUT"] - asked_at_s["kit"] >= 1


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
async def test_a_kill_in_the_wait_is_reported_no_more_than_one_in_the_work(phone_in):
    """It comes as the update's digest has been saved."""
    _, first = await phone_in(SETTINGS)
    for number in itertools.count(1):
        phone = await first.another(f"p{number}")
        killer = "strace", "-o", "/dev/null", "-etrace=fsync", f"-einject=fsync:signal=KILL:when={2 * number}"
        assert (await phone.turn(prefix=killer)).status == "killed"
        notes = json.loads((phone.folder / "notes").read_text().partition("\n")[2])
        if notes["models"][""]["update"]["digest"]:
            break
    assert notes["stage"] == "reading"


def test_a_turn_that_is_ready_in_time_does_not_wait_past_the_deadline():
    ends_s = {0: 1, 1.25: 2, 4: 4, 65: 128, 257: 300, 351: 375, 401: 512}
    assert {taken_s: taken_s + padding_s(taken_s, 400) for taken_s in ends_s} == ends_s
