"""One maker's requests, or one error, take nothing from the rest."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from layerfold.aggregator.closing.closer import Closer
from layerfold.aggregator.http import maker_routes
from layerfold.errors import Fatal, LayerfoldError
from layerfold.holder.link import Link, Transport
from layerfold.local.ports import Ports
from layerfold.protocol.reasons import Refusal
from layerfold.trust.authority import Authority
from tests.aggregator.connection import connect
from tests.aggregator.phones import Phones, until
from tests.simulation.world import counted, simulate


def test_a_maker_that_asks_for_many_lists_gets_two_at_a_time_and_delays_no_other(monkeypatch):
    reading = []

    async def caller(request, role):
        return SimpleNamespace(book=SimpleNamespace(number=2)), request

    async def receipts_of(number, maker):
        reading.append(maker)
        await asyncio.sleep(10)
        return []

    async def main(world):
        archive = SimpleNamespace(receipts_of=receipts_of, receipts_bytes=mock.AsyncMock(return_value=0))
        routes = maker_routes.MakerRoutes(mock.Mock(archive=archive))
        requests = [SimpleNamespace(maker=maker, match_info={"number": "1"}) for maker in "a" * 100 + "b"]
        answers = await asyncio.gather(*map(routes.receipts, requests), return_exceptions=True)
        assert sorted(reading) == list("aab") and answers[-1].status == 200
        assert [one.reason.value for one in answers if isinstance(one, Refusal)] == ["overloaded"] * 98

    monkeypatch.setattr(maker_routes, "caller", caller)
    simulate(main)


def test_an_error_with_a_message_for_users_does_not_end_the_aggregator(monkeypatch):
    errors, usual = [LayerfoldError("planted")], Closer.step

    async def step(*arguments):
        if errors:
            raise errors.pop()
        return await usual(*arguments)

    async def main(world):
        [server] = await world.start(servers=1, goal=1)
        monkeypatch.setattr(Closer, "step", step)
        await world.until(lambda: not errors)
        await counted(server, world.update("p"))
        await world.published(1)

    simulate(main)


def test_a_chore_that_nobody_awaits_outlives_even_a_fatal_error():
    async def main(world):
        [server] = await world.start(servers=1)
        chore = mock.AsyncMock(side_effect=[Fatal("planted"), None])
        await server.core.supervisor.keep_for_good("the chore", chore)
        assert chore.call_count == 2 and "the chore" in server.core.supervisor.failing[0]

    simulate(main)


async def test_holders_are_first_called_with_the_last_sound_certificate(tmp_path):
    identity, ports = Authority.open_or_create(tmp_path).issue("aggregator", []), Ports()
    Transport(identity)
    Path(identity.key).write_text("half copied")
    link = Link("holder", f"https://127.0.0.1:{ports.reserve()}", of_a_later_model := Transport(identity), {})
    with contextlib.suppress(Refusal):
        await link.call("greeting", None, bool)
    await of_a_later_model.close()
    ports.release()
    assert "connect" in link.trouble


async def test_a_status_that_is_under_way_at_a_stop_can_still_call_the_holders(start_cluster):
    cluster = await start_cluster(holders=3)
    await cluster.status()
    phones, node = Phones(cluster, None), cluster.aggregators[0]

    async def has_stopped_listening():
        with contextlib.suppress(ConnectionError):
            async with connect(phones):
                return False
        return True

    async with connect(phones) as asking:
        cluster.storage[0].pause()
        await asking.head("GET", "/v1/admin/status", cluster.operator_token, {})
        await phones.ask("GET", "/healthz")
        os.kill(node.pid, signal.SIGTERM)
        await until(has_stopped_listening)
        cluster.storage[0].resume()
        await asking.is_closed_by_the_server()
    await node.stop()
    assert "Session is closed" not in node.log_path.read_text()
