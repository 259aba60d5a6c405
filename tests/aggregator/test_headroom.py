"""Downloads and commits on one link, which is shared by connections as TCP shares it. Time is counted."""

import asyncio
import math
from statistics import fmean
from unittest import mock

from aiohttp import web

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import door as doors
from layerfold.aggregator.http.answers import connection_of
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.settings import RoundSettings
from tests.kit.door import answer, ask
from tests.kit.ports import free_address

LINK, STEP_S = 100e6, 0.05
UPDATE_BYTES, UPDATES_PER_S, COPIES = 4e6, 2, 3
COMMITS_SHARE = 0.03
"""Of a full link: three connections beside a hundred."""


def play(wanted, storage=math.inf, settings=RoundSettings(), seconds=300, most_updates=math.inf):  # noqa: B008
    """Return each receipt's wait, and the downloads' rate in each second. `wanted` gives their demand."""
    load = Load(AggregatorSettings(storage=["unused"]))
    load.plan(settings)
    waiting, batch, waits_s, rates, due_s, left_bytes, sent_bytes = [], [], [], [], -math.inf, 0.0, 0.0
    speed, steps = load.commits.speed, round(1 / STEP_S)
    for step in range(1, seconds * steps + 1):
        now_s = step * STEP_S
        if step % (steps // UPDATES_PER_S) == 0:
            waiting.append((upload := load.let_upload_in(1), now_s))
            upload.arrived(now_s)
        if waiting and not batch and now_s >= due_s + 1.5:
            batch, waiting, due_s = waiting, [], now_s
            left_bytes = min(most_updates, len(batch)) * UPDATE_BYTES * COPIES
        downloads = min(wanted(now_s), load.headroom.downloads_bytes_per_s, LINK)
        storing = min(storage, max(LINK - downloads, COMMITS_SHARE * LINK)) if batch else 0
        sent_bytes += min(downloads, LINK - storing) * STEP_S
        if batch and (left_bytes := left_bytes - storing * STEP_S) <= 0:
            speed.stored(now_s - due_s, len(batch) * UPDATE_BYTES)
            speed.counted(len(batch), 0.0, due_s, now_s)
            for upload, arrived_s in batch:
                upload.end()
                waits_s.append(now_s - arrived_s)
            batch = []
        if step % steps == 0:
            load.observe(sent_bytes, 0, 1, now_s)
            rates.append(sent_bytes)
            sent_bytes = 0.0
    return waits_s, rates


def test_downloads_that_would_fill_the_link_leave_commits_their_part_and_take_most_of_the_rest():
    waits_s, rates = play(lambda _: 2 * LINK)
    assert len(waits_s) > 0.98 * 300 * UPDATES_PER_S
    assert max(waits_s) < 5
    assert fmean(rates) > 0.75 * (LINK - UPDATES_PER_S * UPDATE_BYTES * COPIES)


def test_a_round_that_is_not_paced_holds_nothing_back():
    waits_s, rates = play(lambda _: 2 * LINK, settings=RoundSettings(invite_s=0))
    assert max(waits_s) > 20
    assert min(rates) > 0.96 * LINK


def test_downloads_that_leave_room_are_never_held():
    assert min(play(lambda _: LINK / 2)[1]) == LINK / 2


def test_commits_that_are_late_for_another_cause_cost_downloads_a_bounded_part_however_they_grow():
    _, rates = play(lambda now_s: LINK / 20 if now_s < 100 else LINK / 2, storage=LINK / 100)
    assert min(rates[120:]) > 0.39 * LINK / 2


def test_commits_that_are_long_whatever_downloads_do_cost_those_only_seconds():
    _, rates = play(lambda _: LINK / 2, storage=LINK / 10, most_updates=3)
    assert min(rates[30:]) == LINK / 2


def test_the_limit_is_lifted_once_the_crowd_has_gone():
    _, rates = play(lambda now_s: 2 * LINK if now_s < 60 else LINK / 10 if now_s < 100 else 0.65 * LINK)
    assert rates[101] > 0.64 * LINK


async def test_downloads_keep_to_the_headroom_and_new_ones_are_refused_meanwhile(monkeypatch):
    async def send(request):
        connection_of(request).write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
        await connection_of(request).send([body])
        return await asyncio.Future()

    async def until(is_so):
        async with asyncio.timeout(60):
            while not is_so():
                await asyncio.sleep(0.01)

    body, settings = bytes(64 << 20), AggregatorSettings(storage=["unused"])
    door, server = doors.Door(settings, load := Load(settings), 1000), web.Server(send)
    monkeypatch.setattr(doors, "_TICK_S", 0.01)
    monkeypatch.setattr(load, "observe", observe := mock.Mock())
    load.headroom.downloads_bytes_per_s = 1
    address = free_address()
    door.listen(*address, lambda connection: connection.attach(server()))
    watching = asyncio.create_task(door.watch())
    try:
        await until(lambda: observe.called)
        reading = asyncio.create_task(answer(ask(address, "GET /")))
        await until(lambda: reading.done() or door.download_share() >= 1)
        assert 0 < door.downloads.figures().moved_bytes < 5 << 20
        load.headroom.downloads_bytes_per_s = math.inf
        assert (await reading).body == body
    finally:
        watching.cancel()
        door.stop_listening()
        await server.shutdown(0.1)
        door.close()


def test_a_process_may_be_frozen_for_days():
    load = Load(AggregatorSettings(storage=["unused"]))
    load.headroom.downloads_bytes_per_s = 1e6
    load.observe(0, 0, 1e6, 1e6)
    assert load.headroom.downloads_bytes_per_s == math.inf
