"""New connections at a door whose loop is behind. A test blocks the loop, and takes requests in its place."""

import asyncio
import contextlib
import math
import select
import socket
import ssl
import time

import msgspec
import pytest

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import door as doors
from layerfold.aggregator.http.queueing import Precedence
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.messages import ComeBack
from layerfold.support import run_times
from layerfold.support.tls import Identity, operator_context
from layerfold.trust.authority import Authority
from tests.kit.ports import free_address

OPEN_FILES, INFO = 900, 4
NO_ANSWER_S = 0.3


def wait_for(condition):
    end_s = time.monotonic() + 60
    while not (found := condition()):
        assert time.monotonic() < end_s
        time.sleep(0.01)
    return found


def heard(callers, within_s=0.0):
    """Those that have had a word, or a reset."""
    poller = select.poll()
    for one in callers:
        poller.register(one, select.POLLIN)
    ready = dict(poller.poll(1000 * within_s))
    return [one for one in callers if one.fileno() in ready]


class Scene:
    def __init__(self, folder, ends):
        ours = Authority.open_or_create(folder).issue("node", ["127.0.0.1"])
        self.phones, self.monitors = ssl.create_default_context(cafile=ours.ca), operator_context(ours.ca)
        settings = AggregatorSettings(storage=["unused"], tls=Identity(ours.cert, ours.key), threads=1)
        self.door, self.address, self._ends = (
            doors.Door(settings, Load(settings), OPEN_FILES),
            free_address(),
            ends,
        )
        ends.callback(self.door.close)
        ends.callback(self.door.stop_listening)
        self.door.listen(*self.address, lambda connection: connection.close())
        self.lane = self.door.greetings.native

    def connect(self, source="127.0.0.1"):
        return self._ends.enter_context(socket.create_connection(self.address, 60, (source, 0)))

    def ask(self, opening):
        phone = self._ends.enter_context(self.phones.wrap_socket(self.connect(), server_hostname="127.0.0.1"))
        phone.sendall(f"{opening} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        return phone

    def fall_behind(self, requests=10):
        for _ in range(requests):
            self.ask("GET /v1/info")
        wait_for(lambda: heard([self.lane]))
        self.lane.give_way(0.0)

    def say_hello(self, library=None, source="127.0.0.1"):
        caller, written = self.connect(source), ssl.MemoryBIO()
        with contextlib.suppress(ssl.SSLWantReadError):
            (library or self.phones).wrap_bio(ssl.MemoryBIO(), written, False, "127.0.0.1").do_handshake()
        caller.sendall(written.read())
        return caller

    def settle(self):
        wait_for(lambda: not heard(self.door._listeners))
        time.sleep(NO_ANSWER_S)

    def take(self, requests):
        for _ in range(requests):
            link, *_ = wait_for(lambda: self.lane.take_greeted(INFO))
            self._ends.enter_context(socket.socket(fileno=link.fd))


@pytest.fixture
async def scene(tmp_path):
    with contextlib.ExitStack() as ends:
        yield Scene(tmp_path, ends)


async def test_a_crowd_gets_no_handshake_and_no_reset_until_the_loop_has_caught_up(scene):
    scene.fall_behind()
    crowd = [scene.say_hello() for _ in range(100)]
    assert not heard(crowd, NO_ANSWER_S)
    scene.take(10)
    wait_for(lambda: len(heard(crowd)) + scene.door.greetings.figures().refused >= len(crowd))
    assert any(one.recv(1) for one in heard(crowd))


@pytest.mark.parametrize("differs_in", ["library", "address"])
async def test_a_probe_is_next_but_one_however_many_phones_came_before_and_after(scene, differs_in):
    scene.fall_behind()
    crowd = [scene.say_hello() for _ in range(40)]
    probe = (
        scene.say_hello(scene.monitors) if differs_in == "library" else scene.say_hello(source="127.0.0.2")
    )
    crowd += [scene.say_hello() for _ in range(40)]
    scene.settle()
    for handshakes in (1, 2):
        scene.take(4)
        wait_for(lambda handshakes=handshakes: len(heard([*crowd, probe])) == handshakes)
    assert probe.recv(1) and len(heard(crowd)) == 1


async def test_phones_that_each_have_a_private_address_take_only_a_few_lines(scene):
    scene.fall_behind(requests=50)
    crowd = [scene.say_hello(source=f"127.0.1.{host}") for host in range(1, 100)]
    probe = scene.say_hello(scene.monitors)
    scene.settle()
    for handshakes in range(1, 11):
        scene.take(4)
        wait_for(lambda handshakes=handshakes: len(heard([*crowd, probe])) == handshakes)
    assert heard([probe])


async def test_a_full_lobby_drops_the_oldest_of_its_longest_line(scene):
    scene.fall_behind()
    probe, crowd = scene.say_hello(scene.monitors), [scene.say_hello() for _ in range(OPEN_FILES // 3 + 9)]
    wait_for(lambda: scene.door.greetings.figures().refused == 10)
    assert wait_for(lambda: len(found := heard([probe, *crowd])) == 10 and found) == crowd[:10]


async def test_a_door_is_crowded_and_hears_no_batches_only_while_a_long_line_stands(scene):
    scene.fall_behind()
    for callers, is_crowded in (1, False), (30, False), (1, True):
        for _ in range(callers):
            scene.say_hello()
        scene.settle()
        time.sleep(NO_ANSWER_S)
        wait_for(lambda is_crowded=is_crowded: scene.door.is_crowded() == is_crowded)
        scene.door.batch(0.25)
        assert scene.door.hearing.is_in_batches != is_crowded
    scene.take(10)
    wait_for(lambda: not scene.door.is_crowded())


async def test_no_handshake_is_spent_on_a_phone_that_has_left(scene):
    scene.fall_behind()
    before, stayed, after = (scene.say_hello() for _ in range(3))
    for left in before, after:
        left.shutdown(socket.SHUT_WR)
    scene.settle()
    scene.take(4)
    assert stayed.recv(1)


async def test_a_check_in_in_a_standing_queue_is_told_when_to_come_back_and_an_upload_to_try_again(scene):
    answers = {}
    for kind, opening in (doors._CHECK_INS, "POST /v1/check-in"), (doors._UPLOADS, "PUT /v1/updates/0"):
        scene.lane.limit_wait(kind, 1e-9)
        phone, _ = scene.ask(opening), scene.ask(opening)
        answers[kind] = phone.recv(4096).partition(b"\r\n\r\n")[2]
    assert msgspec.json.decode(answers[doors._CHECK_INS], type=ComeBack).after_s >= 10
    assert msgspec.json.decode(answers[doors._UPLOADS])["reason"] == "overloaded"


def test_handshakes_give_way_only_to_a_loop_that_waits_for_a_core():
    precedence = Precedence()
    assert precedence.behind_s(ran_s=1.0, waited_s=0.02) == math.inf
    assert precedence.behind_s(ran_s=1.3, waited_s=0.72) == 0.1
    precedence.batch_s = 0.5
    assert precedence.behind_s(ran_s=1.6, waited_s=1.42) == 0.6
    assert precedence.behind_s(ran_s=2.6, waited_s=1.44) == math.inf


async def test_the_door_looks_at_its_loops_wait_for_a_core(scene, monkeypatch):
    looks = []
    monkeypatch.setattr(run_times, "of_this_thread_s", lambda: looks.append(0) or (len(looks), len(looks)))
    watching = asyncio.create_task(scene.door.watch(lambda: 0.01))
    while not looks:
        await asyncio.sleep(0.01)
    watching.cancel()
    scene.ask("GET /v1/info")
    wait_for(lambda: heard([scene.lane]))
    time.sleep(NO_ANSWER_S)
    assert not heard([scene.say_hello()], NO_ANSWER_S)
