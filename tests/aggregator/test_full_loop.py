"""A full event loop keeps its turns short, has the surplus refused, and invites fewer phones."""

import asyncio
import math
import socket
import time

from aiohttp import web

from layerfold.aggregator.admission.load import Links, Load
from layerfold.aggregator.http.queueing import MOST_AT_A_TIME, Lateness, Stride
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.settings import RoundSettings
from tests.kit.door import answer, ask, serving

SETTINGS = AggregatorSettings(storage=["unused"])


def test_long_batches_or_turns_shrink_the_stride_and_short_ones_restore_it():
    for note in Stride.note_batch, Stride.note_turn:
        stride = Stride()
        for _ in range(10):
            note(stride, 0.2)
        assert stride.requests == 1
        for _ in range(100):
            note(stride, 0.005)
        assert stride.requests == MOST_AT_A_TIME


def test_the_queue_behind_a_stall_is_served_if_it_soon_clears():
    lateness = Lateness()
    for at_s, waited_s in (100, 30), (102.5, 20), (102.6, 0), (104, 1), (106, 1):
        lateness.note_wait(waited_s, at_s)
        assert not lateness.is_standing(at_s)


def test_a_queue_stands_from_its_third_late_second_until_refusals_have_stopped():
    lateness = Lateness()
    for at_s in range(4):
        assert not lateness.is_standing(at_s)
        lateness.note_wait(1.0, at_s)
    for at_s in range(4, 60):
        assert lateness.is_standing(at_s)
        lateness.note_wait(0.4, at_s)
        lateness.note_refusals(at_s)
    assert not lateness.is_standing(63)


def paces_after(refused, taken):
    """Of two models that let in 30 and 10 uploads a second, and of one that has none."""
    first = Load(SETTINGS, links := Links())
    loads = {first: 30, Load(SETTINGS, links): 10, Load(SETTINGS, links): 0}
    for load in loads:
        load.plan(RoundSettings())
    for at_s in range(60):
        for load, uploads in loads.items():
            for _ in range(uploads):
                load.let_upload_in(1).end()
        first.note_unread_uploads(refused, taken)
        paces = [load.slowest_stage(1.0, at_s) for load in loads]
    return paces


def test_uploads_that_the_door_refuses_slow_each_models_invitations():
    (limit, large), (_, small), (_, idle) = paces_after(refused=400, taken=50)
    assert limit == "uploads" and 0 < large < 30 and 0 < small < 10 and idle == math.inf


def test_a_flood_of_strangers_at_the_door_slows_no_invitation():
    assert {per_s for _, per_s in paces_after(refused=40_000, taken=5000)} == {math.inf}
    assert {per_s for _, per_s in paces_after(refused=0, taken=50)} == {math.inf}


async def test_a_standing_queue_is_refused_without_the_loop_and_operators_are_not(monkeypatch):
    monkeypatch.setattr(Lateness, "is_standing", lambda self, now_s: True)
    served, load = [], Load(SETTINGS)

    async def note(request):
        served.append(request.path)
        return web.Response()

    async with serving(note, load, threads=1) as address:
        await asyncio.sleep(1.1)  # The door looks at its queues each second.
        old = [ask(address, "PUT /v1/updates/old") for _ in range(20)]
        operators = [ask(address, "GET /v1/admin/status")]
        time.sleep(0.5)
        operators.append(ask(address, "GET /v1/admin/status"))
        for _ in range(300):
            if _has_an_answer(old[-1]):
                break
            ask(address, "PUT /v1/updates/new").close()
            time.sleep(0.1)
        assert not served
        assert {one.reason for one in await asyncio.gather(*map(answer, old))} == {"overloaded"}
        assert {one.status for one in await asyncio.gather(*map(answer, operators))} == {200}
        async with asyncio.timeout(30):
            while load.refusals["overloaded"] < 20:
                await asyncio.sleep(0.1)


def _has_an_answer(phone):
    phone.setblocking(False)
    try:
        return bool(phone.recv(1, socket.MSG_PEEK))
    except BlockingIOError:
        return False


async def test_a_loop_that_is_offered_too_much_has_the_surplus_refused_before_its_queue_is_full():
    """Each request takes the loop 20 ms, and 200 come each second. A plain queue would grow without end."""
    served, load, stop = [], Load(SETTINGS), False

    async def slowly(request):
        served.append(request.path)
        time.sleep(0.02)
        return web.Response()

    def offer():
        phones = []
        while not stop and len(phones) < 3000:
            phones.append(ask(address, f"PUT /v1/updates/{len(phones)}"))
            time.sleep(0.005)
            if len(phones) > 300:
                phones[-300].close()
        for phone in phones:
            phone.close()
        return len(phones)

    async with serving(slowly, load) as address:
        offering = asyncio.create_task(asyncio.to_thread(offer))
        while not (load.refusals["overloaded"] or offering.done()):
            await asyncio.sleep(0.1)
        stop = True
        offered = await offering
    assert load.refusals["overloaded"] and len(served) < offered < 4096
