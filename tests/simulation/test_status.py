"""`status` and readiness, as each aggregator gives them through faults."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace
from prometheus_client import generate_latest

from layerfold.aggregator.http import maker_routes
from layerfold.aggregator.http.answers import AGGREGATOR, HOST, answering
from layerfold.aggregator.http.counts import with_counts
from layerfold.aggregator.http.watch_routes import WatchRoutes
from layerfold.aggregator.reports import evaluations
from layerfold.aggregator.reports.cluster_metrics import ClusterMetrics
from layerfold.aggregator.reports.status import Reporter
from layerfold.errors import Unavailable
from layerfold.operator import score_report, survey
from layerfold.protocol import records, tokens
from layerfold.protocol.operator import Evaluation, NodeHealth, Score
from layerfold.protocol.privacy import UNCHOSEN, BudgetSettings
from layerfold.protocol.settings import Retention
from layerfold.storage import transactions
from layerfold.storage.client import peers
from layerfold.support.clock import now_s
from tests.kit.scenes import scored
from tests.simulation.world import KEY, counted, simulated


def request_to(server, headers, **more):
    host = SimpleNamespace(first=server.core, spokesman=server.core, listed=records.Models())
    host.served, host.steward = {"": server.core}, SimpleNamespace(servers={})
    host.settings = server.core.settings
    request = make_mocked_request("GET", "/", headers, app={HOST: host}, **more)
    request[AGGREGATOR] = server.core
    return request


async def status_of(server):
    return await Reporter(server.core).status(await server.core.tracker.fresh(), 20)


def hide_nodes(server, *hidden):
    """They answer this server's ledger calls through the others, and nothing else."""
    health = server.link.health

    async def seen():
        nodes = [replace(node, name=name) for name, node in zip("abc", await health(), strict=True)]
        return [replace(node, ready=False, fault="down") if node.name in hidden else node for node in nodes]

    server.link.health = seen


@simulated
async def test_one_aggregator_that_is_cut_off_does_not_say_that_rounds_have_stopped(world):
    first, second = await world.start()
    hide_nodes(first, "b", "c")
    hide_nodes(second)
    await asyncio.sleep(2)
    own, other = await status_of(first), await status_of(second)
    assert not own.stalled and own.waiting_for.startswith("Waiting for phones")
    assert "Aggregator aggregator-0 cannot reach b, c" in own.warnings[0]
    assert not any("node b" in each for each in own.warnings)
    merged = survey.merged([own, other])
    assert merged.storage == other.storage and not merged.stalled
    assert (
        "Aggregator aggregator-0 cannot reach b, c, though others can: mend its network." in merged.warnings
    )

    second.crash()
    await asyncio.sleep(40)
    alone = await status_of(first)
    assert (
        alone.stalled and "though the ledger has its majority. Mend the network to b, c" in alone.waiting_for
    )


@simulated
async def test_nodes_that_have_just_died_are_not_said_to_be_reached_by_others(world):
    servers = await world.start()
    await asyncio.sleep(2)
    for server in servers:
        hide_nodes(server, "b", "c")
    statuses = [await status_of(server) for server in servers]
    merged = survey.merged(statuses)
    assert merged.stalled and "Rounds have stopped" in merged.waiting_for
    assert not any("cannot reach" in each for each in merged.warnings)
    assert not any("others can" in each for status in statuses for each in status.warnings)


@pytest.mark.parametrize("twins_address", ["there", "aggregator-0"])
@simulated
async def test_a_lost_aggregator_is_missed_though_another_has_its_name(world, twins_address):
    def started(address):
        server = world.new_server(0)
        server.link.listen = lambda name, answer: listen(server, name, answer, address)
        return server

    async def listen(server, name, answer, address):
        return replace(await type(server.link).listen(server.link, address, answer), name=name)

    [first], second = await world.start(servers=1), started(twins_address)
    await asyncio.sleep(5)
    assert "Several aggregators are named aggregator-0" in " ".join((await status_of(first)).warnings)
    second.crash()
    await asyncio.sleep(20)
    assert [one.name for one in (await status_of(first)).absent] == ["aggregator-0"]
    first.crash()
    first = world.new_server(0)
    await asyncio.sleep(20)
    assert len((await status_of(first)).absent) == 1
    third = started("elsewhere")
    await asyncio.sleep(5)
    assert not (await status_of(first)).absent
    third.crash()
    started("at a new address, before it is fenced")
    await asyncio.sleep(20)
    assert not (await status_of(first)).absent


@pytest.mark.parametrize(("goes", "how"), [(0, "stop"), (0, "crash"), (1, "stop"), (1, "crash")])
@simulated
async def test_an_aggregator_that_is_replaced_under_its_name_is_up(world, goes, how):
    [old], new = await world.start(servers=1), world.new_server(0)
    await asyncio.sleep(5)
    getattr((old, new)[goes], how)()
    await asyncio.sleep(20)
    status = await status_of((new, old)[goes])
    assert bool(status.absent) == ((goes, how) == (1, "crash"))
    assert b'aggregator_up{aggregator="aggregator-0"} 1' in generate_latest(ClusterMetrics(status, []))


@simulated
async def test_a_round_that_waits_for_a_command_is_stalled(world):
    [server] = await world.start(servers=1)
    for changes, is_stalled in (
        ({"paused": True}, False),
        ({"loss": UNCHOSEN}, True),
        ({"paused": False, "loss": None}, False),
        ({"makers": {}}, True),
    ):
        world.configure(**changes)
        assert (await status_of(server)).stalled == is_stalled


@simulated
async def test_counts_do_not_fall_when_every_aggregator_restarts(world):
    servers = await world.start(servers=4, goal=100)
    await asyncio.sleep(3)
    await asyncio.gather(*(counted(servers[i % 4], world.update(f"p{i}")) for i in range(8)))
    for server in servers:
        server.crash()
    await asyncio.sleep(20)

    async def first_count(server):
        await world.until(lambda: server.core.tracker.state)
        return (await with_counts(server.core.tracker, await server.core.tracker.fresh())).book.counted

    assert await asyncio.gather(*(first_count(world.new_server(i)) for i in range(4))) == [8] * 4


@simulated
async def test_counts_are_not_old_after_the_leader_died_in_an_outage_of_the_ledger(world):
    leader, *others = await world.start(servers=3, goal=9, aggregator={"bookkeepers": 1})
    await asyncio.sleep(2)
    leader.crash()
    await counted(others[0], world.update("a"))
    for server in others:
        server.link.refuses = lambda label: True
    await asyncio.sleep(6)
    for server in others:
        server.link.refuses = lambda label: False
    tracker = others[1].core.tracker
    assert (await with_counts(tracker, await tracker.fresh())).book.counted == 1


@simulated
async def test_a_server_keeps_books_for_a_status_only_while_the_leader_is_silent(world):
    settings = {"bookkeepers": 1, "fence_after_s": 10}
    leader, _, other = await world.start(servers=3, goal=9, aggregator=settings)
    tracker = other.core.tracker
    await asyncio.sleep(10)
    for _ in range(100):
        await asyncio.sleep(0.3)
        assert not (await with_counts(tracker, await tracker.fresh())).view.is_booked
    leader.crash()
    await counted(world.servers[1], world.update("a"))
    await asyncio.sleep(8)
    assert (await with_counts(tracker, await tracker.fresh())).book.counted == 1
    await asyncio.sleep(30)
    assert (await with_counts(tracker, await tracker.fresh())).view.is_booked == other.is_leader


@simulated
async def test_a_status_that_a_close_overtakes_gives_its_own_rounds_invitations(world):
    [server] = await world.start(servers=1)
    for phone in "ab":
        await server.check_in(phone)
    health = server.link.health

    async def slow():
        server.link.health = health
        await asyncio.gather(*(counted(server, world.update(phone)) for phone in "ab"))
        await world.published(1)
        await asyncio.sleep(2)
        return await health()

    state = await server.core.tracker.fresh()
    server.link.health = slow
    status = await Reporter(server.core).status(state, 20)
    assert (status.round.number, status.round.invited) == (1, 2)


@simulated
async def test_silent_storage_nodes_cost_a_status_only_its_history(world):
    [server] = await world.start(servers=1)
    await asyncio.gather(*(counted(server, world.update(phone)) for phone in "ab"))
    await world.until(lambda: server.core.tracker.state.book.number == 2)
    hide_nodes(server, *"abc")
    server.link.get = lambda name: asyncio.sleep(15)
    began_s, status = now_s(), await status_of(server)
    assert now_s() - began_s < 2 and status.stalled and "history is incomplete" in status.warnings[-1]


async def play(world, server, **losses):
    number = world.history.round.number
    for maker, loss in losses.items():
        for i in range(2):
            await counted(server, scored(world, f"{maker}{i}", loss and loss + i / 1e4, maker))
    await world.published(number)
    return await status_of(server)


@simulated
async def test_the_median_does_not_improve_because_a_maker_is_missing(world):
    [server] = await world.start(1, makers=tuple("abcd"), goal=8, quorum=2)
    await play(world, server, a=4.0, b=4.2, c=4.4, d=4.6)
    await play(world, server, a=None, b=4.2, c=4.4, d=4.6)
    status = await play(world, server, a=4.05, b=4.25, c=4.45, d=None)
    first, partial, last = (each.median for each in status.scores)
    assert last.loss - first.loss == pytest.approx(0.05, abs=1e-3) and partial is None
    assert status.baseline.scores.median == first


@simulated
async def test_no_change_is_given_across_a_change_of_the_window(world):
    [server] = await world.start(1, quorum=2)
    settings = world.config.settings
    world.configure(settings=replace(settings, recipe=replace(settings.recipe, window=16)))
    assert (await play(world, server, acme=4)).baseline.scores
    status = await play(world, server, acme=5)
    assert status.baseline.scores is None and [each.basis[-3:] for each in status.scores] == ["128", " 16"]
    assert "\n".join(score_report.curve_lines(status.scores, settings)).count(" 128)") == 1


@simulated
async def test_a_revert_is_not_advised_again_until_phones_have_scored_what_it_published(world):
    [server] = await world.start(1, quorum=2)
    for loss in (4, 9, 9, 9):
        status = await play(world, server, acme=loss)
    assert "`layerfold revert 0`" in " ".join(status.warnings)
    world.configure(ended_round=5, revert=records.Revert("id", 5, world.ledger.versions()[0].ref))
    await world.published(5)
    for status in (await status_of(server), await play(world, server, acme=None)):
        assert not status.rises and "revert" not in " ".join(status.warnings)
    for loss in (4, 9, 9):
        assert not (await play(world, server, acme=loss)).rises
    assert "`layerfold revert 6`" in " ".join((await play(world, server, acme=9)).warnings)


async def revert_to(world, version):
    number = world.history.round.number
    world.configure(
        ended_round=number, revert=records.Revert("id", number, world.ledger.versions()[version].ref)
    )
    await world.published(number)


async def evaluate(server, version, loss, text="", overall=None):
    new = Evaluation(version, Score(overall or loss, 0, 0), {"acme": Score(loss, 0, 0)}, text)
    tracker = server.core.tracker
    watch = await evaluations.watch_after(tracker.ledger, (await tracker.fresh()).view, new)
    await tracker.ledger.write(transactions.score({}, new, watch))
    return [each for each in (await status_of(server)).warnings if "loss" in each]


@simulated
async def test_no_loss_that_falls_after_a_revert_is_warned_of(world):
    [server] = await world.start(1, quorum=2)

    async def warnings_at(loss):
        await play(world, server, acme=loss)
        return await evaluate(server, world.history.round.number - 2, loss)

    for loss in (4.0, 3.95, 3.9, 3.85, 3.8, 3.75, 3.7, 4.5, 4.5):
        assert not await warnings_at(loss)
    assert len(await warnings_at(4.5)) == 2
    await revert_to(world, 2)
    for loss in (3.9, 3.899, 3.898, 3.897, 3.896):
        assert not await warnings_at(loss)


@pytest.mark.parametrize(("first", "advised"), [(5.0, None), (3.1, "revert 0")])
@simulated
async def test_only_a_version_that_was_better_is_advised_once_the_best_is_deleted(world, first, advised):
    [server] = await world.start(1, quorum=2)
    world.configure(retention=Retention(versions=2), kept_through=0)
    for loss in (first, *[3.0] * 7, 4.0, 4.0, 4.0):
        await play(world, server, acme=loss)
    await world.until(lambda: not world.ledger.versions()[9].has_weights)
    [warning] = [each for each in (await status_of(server)).warnings if "loss" in each]
    assert advised in warning if advised else "revert" not in warning


@simulated
async def test_a_slow_rise_shows_though_retention_has_deleted_its_start(world):
    [server] = await world.start(1, quorum=2)
    world.configure(retention=Retention(versions=2, receipt_days=0))
    for version in range(1, 32):
        await play(world, server, acme=None)
        found = await evaluate(server, version, 3 + version / 2000, overall=3 - version / 100)
    await world.until(lambda: 20 not in world.ledger.versions())
    assert found == ["Held-out loss is rising for acme (+0.015 since version 1)."]
    status = await status_of(server)
    text = generate_latest(ClusterMetrics(status, status.storage)).decode()
    assert 'evaluated_loss_rise{maker="acme"} 0.01' in text and 'last_layer_phones{layer="l2"} 2.0' in text
    assert 'evaluated_top3{maker="acme"} 0.0' in text and '_layer_phones{layer="l2"} 0.0' in text


@simulated
async def test_the_watch_takes_scores_in_any_order_and_follows_the_newest_text(world):
    [server] = await world.start(1, quorum=2)
    for _ in range(9):
        await play(world, server, acme=None)
    for version in world.rng.sample(range(9), 9):
        found = await evaluate(server, version, 3 + version / 100)
    assert found == [
        "Held-out loss is rising for all makers (+0.080 since version 0), acme (+0.080 since version 0)."
    ]
    assert await evaluate(server, 4, 1.0, "other") == found
    assert not await evaluate(server, 9, 9.0, "other", overall=1e308)
    assert await evaluate(server, 9, 3.08) == found
    world.configure(release_floor=9)  # As a restore or a rescue does.
    assert not await evaluate(server, 8, 3.08) and not await evaluate(server, 9, 3.08)


@simulated
async def test_the_forecast_counts_receipts_until_they_expire(world):
    [server] = await world.start(1)
    health = server.link.health

    async def nearly_full():
        return [replace(node, free_bytes=10**6) for node in await health()]

    server.link.health = nearly_full
    world.configure(retention=Retention(versions=2))
    for _ in range(3):
        status = await play(world, server, acme=4)
    assert 0 < status.disks_full_in_s < 86_400
    world.configure(retention=Retention(versions=2, receipt_days=0))
    assert (await status_of(server)).disks_full_in_s is None


@simulated
async def test_a_disk_without_room_for_a_rounds_logs_is_full_under_any_retention(world):
    [server] = await world.start(1)
    health, sums_bytes = (
        server.link.health,
        sum(map(server.core.tracker.state.book.scheme.sum_bytes, range(3))),
    )

    async def nearly_full():
        return [replace(node, free_bytes=8 * sums_bytes) for node in await health()]

    server.link.health = nearly_full
    world.configure(retention=Retention(versions=1, receipt_days=0))
    for _ in range(3):
        status = await play(world, server, acme=4)
    assert status.disks_full_in_s == 0 and any("no room for a busy round" in one for one in status.warnings)


@simulated
async def test_the_forecast_counts_every_file_that_goes_with_the_weights(world):
    [server] = await world.start(1)
    status, manifest = await play(world, server, acme=4), server.core.tracker.state.book.base
    weights = [
        file.size_bytes
        for layer in manifest.layers
        for file in layer.weights()
        if file.name.startswith("v1-")
    ]
    assert status.history[-1].new_bytes == sum(weights) + manifest.learning.size_bytes


@simulated
async def test_layers_that_privacy_never_trains_stay_out_once_the_budget_is_spent(world):
    [server] = await world.start(1, goal=6, quorum=2, privacy=BudgetSettings(epsilon=8, rounds=1, layers=1))
    assert (await status_of(server)).round.first_layer == 2
    await asyncio.gather(*(counted(server, scored(world, f"p{i}", 4)) for i in range(6)))
    await world.published(1)
    status = await status_of(server)
    assert "budget is spent" in status.waiting_for and status.round.first_layer == 2
    world.configure(
        settings=replace(world.config.settings, privacy=BudgetSettings(epsilon=16, rounds=1, layers=1))
    )
    await world.published(2)
    assert [each.first_layer for each in (await status_of(server)).history] == [0, 2, 2]


@simulated
async def test_an_idle_aggregator_is_unready_while_most_nodes_are_down_and_ready_once_they_are_back(world):
    servers = await world.start()
    for server in servers:
        server.link.refuses = lambda label: label in ("health", "put")
    await world.until(lambda: all(server.core.fitness.trouble for server in servers), 20)
    await asyncio.sleep(5)
    assert await servers[0].check_in("p") == "unavailable" and (await status_of(servers[0])).stalled
    for server in servers:
        server.link.refuses = lambda label: False
    await world.until(lambda: not any(server.core.fitness.trouble for server in servers), 5)


@pytest.mark.parametrize("after_s", [0.1, 0.7, 1.3, 1.9, 2.5, 3.1])
@simulated
async def test_an_idle_aggregator_sees_within_12_s_that_most_nodes_are_silent(world, after_s):
    [server] = await world.start(servers=1)
    await asyncio.sleep(90 + after_s)
    health = server.link.health

    async def silent():
        await asyncio.sleep(peers.INFO_S)
        return await health()

    server.link.refuses, server.link.health = lambda label: label in ("health", "put"), silent
    await world.until(lambda: server.core.fitness.trouble, 12)


@simulated
async def test_a_beat_from_before_an_outage_is_not_taken_for_a_slow_clock(world):
    first, second, third = servers = await world.start(servers=3)
    third.process.date_error_s = -600
    for server in servers:
        server.link.refuses = lambda label: True
    await asyncio.sleep(90)

    async def wrong_clocks():
        status = await first.process.start(status_of(first))
        return [each for each in status.warnings if "clock" in each]

    async def on_time():
        return [NodeHealth(name, "", True, "", clock_ahead_s=0.0) for name in "abcde"]

    first.link.refuses, first.link.health = lambda label: False, on_time
    assert await wrong_clocks() == []
    second.link.refuses = third.link.refuses = first.link.refuses
    await asyncio.sleep(20)
    [warning] = await wrong_clocks()
    assert "aggregator-2 is 10.0 minutes behind" in warning


@pytest.mark.parametrize("refused", [("read",), ("read", "health", "put", "get", "beat")])
@pytest.mark.parametrize("route", ["status", "metrics"])
@simulated
async def test_a_key_that_may_have_been_revoked_reads_no_nodes(world, route, refused):
    [server] = await world.start(servers=1)
    headers = {"Authorization": f"Bearer {tokens.sign(KEY, 'viewer')}"}

    async def ask():
        request = request_to(server, headers)
        return (await answering(getattr(WatchRoutes(server.core), route))(request)).body.decode()

    name = (await server.link.health())[0].name
    assert f'"{name}"' in await ask()
    server.link.refuses = lambda label: label in refused
    await asyncio.sleep(1)
    world.configure(operators={})
    answer = await ask()
    assert f'"{name}"' not in answer and ("ledger_up 0" if route == "metrics" else "unavailable") in answer


@pytest.mark.parametrize("route", ["receipts", "proof", "unhonoured", "figures"])
@simulated
async def test_a_makers_request_has_one_deadline_which_grows_with_the_round(world, route):
    [server] = await world.start(1)
    await play(world, server, acme=4)
    headers = {"Authorization": f"Bearer {tokens.sign(KEY, 'maker', maker='acme')}"}
    request = request_to(server, headers, match_info={"number": "1"})
    world.configure(operators={})
    get, began_s = server.link.get, now_s()

    async def slow(name):
        await asyncio.sleep(13 if route == "unhonoured" else 7)
        return await get(name)

    server.link.get = slow
    with pytest.raises(Unavailable):
        await getattr(maker_routes.MakerRoutes(server.core), route)(request)
    assert now_s() - began_s < 12.1
    if route in ("receipts", "proof"):
        with mock.patch.object(maker_routes, "_SLOWEST_BYTES_PER_S", 5):
            assert (await getattr(maker_routes.MakerRoutes(server.core), route)(request)).status == 200


@simulated
async def test_makers_whose_loss_is_not_watched_are_named(world):
    [server] = await world.start(servers=1)
    for count, said in (128, []), (130, ["m128, m129."]):
        new = Evaluation(0, Score(4, 0, 0), {f"m{n:03}": Score(4, 0, 0) for n in range(count)})
        world.ledger.write(transactions.score({}, new, None))
        warnings = (await status_of(server)).warnings
        assert [one.partition("and not ")[2] for one in warnings if "watched" in one] == said
