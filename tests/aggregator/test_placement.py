"""Real aggregators, of which only one is a member of a model. The others pass its phones on."""

import asyncio
import itertools
import re
import socket
from contextlib import AsyncExitStack
from unittest import mock

import pytest
from msgspec import UNSET, json
from msgspec.structs import replace

from layerfold.aggregator.admission import offers
from layerfold.aggregator.admission.gate import Need
from layerfold.aggregator.admission.offers import Offered
from layerfold.aggregator.http import passing_on
from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.taking_in import TakingIn
from layerfold.aggregator.placement.guesses import NEED_LASTS_S
from layerfold.aggregator.placement.messages import Rouse, Weigh, giving
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.uploads.path import RECEIPT_WAIT_S
from layerfold.operator.client import OperatorClient
from layerfold.protocol import model_ids, records
from layerfold.protocol.messages import CheckIn, ComeBack, Invitation, Profile
from layerfold.protocol.tokens import Caller
from layerfold.sim import shapes
from layerfold.storage import connect, scopes
from layerfold.storage.interfaces import Transaction, under
from tests.aggregator.connection import connect as connect_to
from tests.aggregator.fleet import Fleet
from tests.aggregator.phones import Upload, until

LAYERS = [(0, 1), (1, 2), (0, 3), (2, 3)]


class Placed:
    """The model "de", and the numbers of its servers."""

    def __init__(self, fleet, phones):
        self.fleet, self.phones, self.cluster = fleet, phones, fleet.cluster
        self.scope = model_ids.scope_of(phones.model)

    async def table(self):
        seen = await self.fleet.storage.ledger.read(records.PLACEMENT)
        return seen.decoded(records.PLACEMENT, records.Placement) or {}

    async def members(self):
        seen = await scopes.ledger_of(self.fleet.storage.ledger, self.scope).read(under(records.MEMBER))
        return sorted(one.name for one in seen.decoded_under(records.MEMBER, records.Member).values())

    async def settle(self):
        """Every server has read the table once its invitations name the servers that the table does."""
        urls = {node.name: node.url for node in self.cluster.aggregators}

        async def is_as_placed():
            place = (await self.table()).get(self.scope)
            for server in range(3):
                told = (await self.phones.invitation(self.phones.token("scout"), server)).get("servers")
                if not place or told != [urls[name] for name in place.servers]:
                    return None
            return (
                place
                and len(place.homes) == 1
                and place.standby
                and [*place.homes] == await self.members()
                and place
            )

        place, names = await until(is_as_placed), [node.name for node in self.cluster.aggregators]
        self.home, self.standby = names.index(place.homes[0]), names.index(place.standby)
        [self.visitor] = {0, 1, 2} - {self.home, self.standby}

    async def metric(self, server, name):
        text = (await self.phones.ask("GET", "/metrics", server=server)).body.decode()
        return float(found[1]) if (found := re.search(rf"^layerfold_{name} (.*)$", text, re.M)) else 0.0

    async def counted_on(self):
        return {one: n for one in range(3) if (n := await self.metric(one, "updates_total"))}


@pytest.fixture
async def start(start_cluster, tiny_checkpoint, tiny_settings):
    async with AsyncExitStack() as storages:

        async def begin(checkpoint=None, aggregator=(), **options):
            """Three models with huge goals hold the servers' loads even, so that "de" stays where it is."""
            huge = replace(tiny_settings, goal=200_000)
            own = {"memory_gb": 2, "commit_interval_s": 0.1} | dict(aggregator)
            cluster = await start_cluster(huge, aggregators=3, aggregator_settings=own, **options)
            storage = await storages.enter_async_context(connect(cluster.storage_urls, cluster.identity))
            fleet = Fleet(cluster, storage, tiny_checkpoint, huge)
            for name in "big", "bigger":
                await fleet.add(name)
            placed = Placed(fleet, await fleet.add("de", checkpoint, settings=tiny_settings))
            await placed.settle()
            return placed

        yield begin


@pytest.mark.parametrize("tls", [False, True])
async def test_a_phone_that_knows_only_a_visitor_takes_a_whole_turn_and_the_home_counts_it(start, tls):
    de = await start(tls=tls)
    phones, urls = de.phones, de.cluster.urls
    invitation = await phones.invitation(phones.token("p0"), de.visitor)
    assert invitation["servers"] == [urls[de.home], urls[de.standby]]

    uploads = await phones.cohort(*LAYERS, server=de.visitor)
    assert (await phones.look_up(uploads[0], de.visitor)).reason == "not_received"
    counted = await phones.count(uploads, de.visitor)
    await phones.check_version(1, counted, de.visitor)
    for server in range(3):
        assert (await phones.deliver(uploads[0], server)).receipt == counted[0][0]
        assert (await phones.look_up(uploads[0], server)).receipt == counted[0][0]
    assert await de.counted_on() == {de.home: 4}
    assert len(await de.members()) == 1


async def test_refusals_are_the_same_through_a_visitor_as_at_the_home(start):
    de = await start()
    phones = de.phones
    good = await phones.prepare("p", server=de.home)
    other = phones.trained(good.ticket, (0, 1), seed=1)
    await phones.deliver(good, de.home)
    second = await phones.prepare("q", server=de.home)
    cases = {
        "conflict": other,
        "bad_ticket": Upload(good.ticket[:-2] + "zz", good.body),
        "bad_format": Upload(second.ticket, b"no update"),
        "too_large": Upload(second.ticket, bytes(3 << 20)),
    }
    for reason, upload in cases.items():
        there, here = [await phones.deliver(upload, server) for server in (de.home, de.visitor)]
        assert (here.reason, here.json) == (reason, there.json)
    forged = phones.token("p")[:-4] + "AAAA"
    asked = {"json": {"profile": {"budget": 4}, "models": [{"model": "de"}]}}
    assert (await phones.insist("POST", "/v1/check-in", forged, de.visitor, **asked)).reason == "bad_token"


async def test_odd_requests_get_the_homes_answers_at_a_visitor_and_a_strangers_are_not_passed_on(start):
    de = await start()
    phones, upload = de.phones, await de.phones.prepare("p", server=de.home)

    async def require_alike(method, path, token, **more):
        there, here = [await phones.ask(method, path, token, one, **more) for one in (de.home, de.visitor)]
        assert (here.status, here.reason) == (there.status, there.reason), (path, token, more)
        assert here.reason != "unavailable"

    def check_in(offer=(), **fields):
        return {"profile": {"budget": 4}, "models": [{"model": "de", **dict(offer)}], **fields}

    passed_on = await de.metric(de.visitor, 'passed_on_total{kind="check_in"}')
    for token in "none", "a.b.c", "", de.cluster.operator_token:
        await require_alike("POST", "/v1/check-in", token, json=check_in())
    assert await de.metric(de.visitor, 'passed_on_total{kind="check_in"}') == passed_on > 0
    for at, number in enumerate([-(2**63) - 1, -1, 10**18, 2**63, 2**64, 10**400]):
        for fields in check_in({"seen_version": number}), check_in(terms_format=number):
            await require_alike("POST", "/v1/check-in", phones.token(f"q{at}"), json=fields)
    for digest in "%ff", "%00", "%ed%a0%80", "g" * 64, "0" * 7000:
        await require_alike("GET", f"/v1/updates/{digest}", upload.ticket)
        await require_alike("PUT", f"/v1/updates/{digest}", upload.ticket, data=upload.body)
    assert (await phones.deliver(upload, de.visitor)).receipt


async def test_a_home_calls_its_visitors_once_as_a_complaint_begins():
    host, home = mock.MagicMock(), mock.MagicMock(**{"me.id": "a", "tracker.is_visiting": False})
    (passing := PassingOn(host, None)).lines["other"] = line = mock.AsyncMock()
    for beat, calls in (records.Beat(), 0), *[(records.Beat(trouble="its disk"), 1)] * 2:
        home.tracker.state.view.beats = {"a": beat}
        passing.after_a_look("scope", home)
        await asyncio.sleep(0)
        assert line.ask.await_args_list == [mock.call(Rouse("scope", 0))] * calls


async def test_an_upload_that_is_cut_at_a_visitor_is_resumed_through_it(start):
    de = await start(shapes.filled(shapes.of_sizes([400_000] * 4), 0))
    phones, upload = de.phones, await de.phones.prepare("p", server=de.visitor)
    half = len(upload.body) // 2
    async with connect_to(phones, de.visitor) as connection:
        headers = {"Content-Length": len(upload.body), "Expect": "100-continue"}
        await connection.head("PUT", upload.path, upload.ticket, headers)
        assert (await connection.answer()).status == 100
        await connection.send(upload.body[:half])

    async def is_held():
        return (await phones.look_up(upload, de.visitor)).headers.get("Upload-Offset") == str(half)

    await until(is_held)
    rest = {"data": upload.body[half:], "headers": {"Upload-Offset": str(half)}}
    receipt = (await phones.insist("PATCH", upload.path, upload.ticket, de.visitor, **rest)).receipt
    others = await phones.count(await phones.cohort(*LAYERS[1:], prefix="q"), de.visitor)
    await phones.check_version(1, [(receipt, upload.deltas), *others])


async def test_a_visitor_answers_a_phone_whose_home_has_fallen_silent_but_is_still_a_member(start):
    de = await start()
    phones, upload = de.phones, await de.phones.prepare("p", server=de.home)
    frozen = [de.cluster.aggregators[de.home], *de.cluster.storage]  # With no ledger, nobody is fenced.
    async with connect_to(phones, de.visitor) as connection:
        headers = {"Content-Length": len(upload.body), "Expect": "100-continue", "Prefer": "wait=4"}
        await connection.head("PUT", upload.path, upload.ticket, headers)
        assert (await connection.answer()).status == 100
        for one in frozen:
            one.pause()
        await connection.send(upload.body)
        async with asyncio.timeout(RECEIPT_WAIT_S):  # The longest that any phone is promised.
            assert (await connection.answer()).reason == "unavailable"
    for one in frozen:
        one.resume()


async def test_a_close_counts_a_body_that_had_reached_a_visitor_which_had_not_read_it(start):
    de = await start(aggregator={"fence_after_s": 30, "flush_s": 30})
    phones = de.phones
    *uploads, held = await phones.cohort(*LAYERS, (0, 1), server=de.visitor)
    await phones.count(uploads[:1], de.visitor)
    ledger = scopes.ledger_of(de.fleet.storage.ledger, de.scope)

    async def is_past_open():
        opened = records.decode_round((await ledger.read(records.ROUND)).entries[records.ROUND].value)
        return opened.phase != "open" or opened.number > 1

    async with connect_to(phones, de.visitor) as connection:
        headers = {"Content-Length": len(held.body), "Expect": "100-continue"}
        await connection.head("PUT", held.path, held.ticket, headers)
        assert (await connection.answer()).status == 100
        de.cluster.aggregators[de.visitor].pause()
        await connection.send(held.body)
        await phones.count(uploads[1:], de.home)
        await until(is_past_open)
        await asyncio.sleep(2)  # Far longer than a close that did not wait would take.
        de.cluster.aggregators[de.visitor].resume()
        assert (await connection.answer()).receipt.round == 1
    assert (await phones.manifest(1)).round.phones == 5


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_a_close_waits_for_the_phones_of_a_visitor_that_was_lost_before_it_passed_any_on(start, fault):
    de = await start(aggregator={"flush_s": 40})
    phones, visitor = de.phones, de.cluster.aggregators[de.visitor]
    *uploads, held = await phones.cohort(*LAYERS, (0, 1), server=de.home)
    async with connect_to(phones, de.visitor) as connection:
        visitor.pause()
        await connection.head("PUT", held.path, held.ticket, {"Content-Length": len(held.body)})
        await connection.send(held.body)
        if fault == "kill":
            await visitor.kill()
        await phones.count(uploads, de.home)
        await asyncio.sleep(6)  # Far longer than a close that did not wait would take.
        assert (await phones.deliver(held, de.home)).receipt.round == 1


@pytest.mark.parametrize("role", ["home", "visitor"])
async def test_a_close_waits_for_a_body_that_no_server_would_take_while_storage_was_down(start, role):
    de = await start(aggregator={"flush_s": 60})
    phones, server = de.phones, getattr(de, role)
    *uploads, held = await phones.cohort(*LAYERS, (0, 1), server=de.home)
    await de.cluster.storage[0].kill()

    async def is_home_unready():
        return (await phones.ask("GET", "/readyz", server=de.home)).status != 200

    async def is_given_up():
        return "no server that this model lives on" in (await phones.put(held, server)).body.decode()

    await until(is_home_unready)
    await until(is_given_up)
    await de.cluster.storage[0].start()
    await phones.count(uploads, de.home)
    await asyncio.sleep(3)  # Far longer than a close that did not wait would take.
    assert (await phones.deliver(held, de.standby)).receipt.round == 1
    assert (await phones.manifest(1)).round.phones == 5


async def test_servers_that_cannot_reach_each_other_all_join_before_any_phone_comes(
    start_cluster, tiny_checkpoint, tiny_settings
):
    with socket.socket() as shut:
        shut.bind(("127.0.0.1", 0))
        own = {"memory_gb": 2, "peer_address": f"127.0.0.1:{shut.getsockname()[1]}"}
        cluster = await start_cluster(aggregators=3, aggregator_settings=own)
        async with connect(cluster.storage_urls) as storage:
            fleet = Fleet(cluster, storage, tiny_checkpoint, tiny_settings)
            *_, de = [Placed(fleet, await fleet.add(name)) for name in ("a", "b", "c", "d", "e", "de")]

            async def have_all_joined():
                place = (await de.table()).get(de.scope)
                return place and len(place.homes) < 3 == len(await de.members())

            await asyncio.sleep(8)  # Longer than those that join a new model take to leave it.
            await until(have_all_joined)
            uploads = await de.phones.cohort(*LAYERS)
            counted = [
                one for at, upload in enumerate(uploads) for one in await de.phones.count([upload], at % 3)
            ]
            await de.phones.check_version(1, counted)


@pytest.mark.parametrize("fault", ["kill", "pause", "stop"])
async def test_the_standby_takes_over_and_the_visitor_becomes_the_new_standby(start, fault):
    de = await start()
    phones, home = de.phones, de.cluster.aggregators[de.home]
    uploads = await phones.cohort(*LAYERS, server=de.visitor)
    early = await phones.count(uploads[:2], de.visitor)
    if fault == "pause":
        home.pause()
    else:
        await getattr(home, fault)()
    late = await phones.count(uploads[2:], de.visitor)
    await phones.check_version(1, early + late, de.visitor)
    survivors = sorted(de.cluster.aggregators[one].name for one in (de.standby, de.visitor))

    async def has_moved():
        place = (await de.table())[de.scope]
        return sorted(place.servers) == survivors and [*place.homes] == await de.members()

    await until(has_moved)
    token = de.cluster.operator_token
    for model in "de", "big", "bigger":
        status = (await phones.insist("GET", f"/v1/admin/status?model={model}", token, de.visitor)).json
        assert any(f"{home.name} is not serving" in one for one in status["warnings"]) == (fault != "stop")


async def test_a_home_that_restarts_keeps_its_model_and_counts_the_phones_that_it_had_invited(start):
    de = await start(aggregator={"poll_s": 1})
    phones, home = de.phones, de.cluster.aggregators[de.home]
    uploads = await phones.cohort(*LAYERS, server=de.home)
    await home.kill()
    early = await phones.count(uploads[:2], de.visitor)

    async def is_fenced():
        return home.name not in await de.members()

    await until(is_fenced)
    await home.start()
    await phones.check_version(1, early + await phones.count(uploads[2:], de.home))
    assert (await de.table())[de.scope].homes == (home.name,)


async def test_a_killed_home_is_fenced_in_every_model_with_no_wait_for_its_silence(start):
    de = await start(aggregator={"fence_after_s": 3600})
    home = de.cluster.aggregators[de.home]
    uploads = await de.phones.cohort(*LAYERS, server=de.home)
    early = await de.phones.count(uploads[:2], de.home)
    await home.kill()
    await de.phones.check_version(1, early + await de.phones.count(uploads[2:], de.standby), de.standby)
    assert home.name not in await de.members()


async def test_a_check_in_that_offers_models_on_different_servers_gets_the_one_that_wants_it(start):
    de = await start()
    await de.fleet.add("idle", paused=True)
    for server in range(3):
        await de.phones.insist("GET", "/v1/info?model=idle", server=server)
        offered = [{"model": "idle"}, {"model": "de"}]
        invitation = await de.phones.invitation(de.phones.token(f"p{server}"), server, models=offered)
        assert invitation["base"]["model"] == de.phones.model


class Offering:
    """A server that is the home of "here". The home of "there" needs phones as much as `chance` says."""

    def __init__(self, chance):
        self.chance, self.invited, self.asks = chance, set(), []
        self.host = host = mock.MagicMock(served={"here": mock.Mock(gives_way=None), "there": mock.Mock()})
        host.served["there"].residence.is_home = False
        self.passing, self.routes = (
            PassingOn(host, None),
            mock.Mock(promptly=lambda work, *given: work(*given)),
        )
        host.front.is_crowded.return_value = False
        self.passing._ask = self.answer
        self.desk = mock.Mock(proven=self.caller, **{"is_beyond.return_value": False})
        self.desk.need.return_value = Need(True, 0, True, 0.5, 0.0)
        self.invite = mock.AsyncMock(return_value=mock.Mock(Invitation))

    @staticmethod
    def caller(token):
        return Caller("phone", *token.split("/"), "key")

    async def answer(self, _, ask):
        self.asks.append(type(ask).__name__)
        if isinstance(ask, Weigh):
            return giving(Need(True, int(ask.caller in self.invited), True, self.chance, -1.0))
        self.invited.add(ask.caller)
        return giving(ComeBack("not_sampled", 1.0, 2.0))

    async def asks_for(self, token, scopes=("here", "there")):
        self.asks = []
        here = [Offered(scope, CheckIn(Profile(2)), self.desk, self.invite, None) for scope in scopes]
        self.got = offers.answer(token, [self.passing.offered(one.name, self.routes, one) for one in here])
        if not isinstance(self.got, ComeBack):
            self.got = await self.got()
        return self.asks


async def test_another_home_is_asked_once_for_each_makers_newcomers_until_its_answer_is_old(monkeypatch):
    server = Offering(chance=0.1)
    monkeypatch.setattr(passing_on, "now_s", lambda: 100.0)
    asks = [await server.asks_for(token) for token in ("a/p", "a/q", "b/p", "b/q")]
    assert asks == [["Weigh"], [], ["Weigh"], []]
    monkeypatch.setattr(passing_on, "now_s", lambda: 100.0 + NEED_LASTS_S)
    assert await server.asks_for("a/r") == ["Weigh"]


async def test_a_phone_that_asks_again_meets_the_model_that_invited_it_whatever_is_guessed(monkeypatch):
    server = Offering(chance=0.9)
    monkeypatch.setattr(passing_on, "now_s", lambda: 100.0)
    assert await server.asks_for("a/p") == ["Weigh", "Admit"]
    server.chance = 0.1
    assert [await server.asks_for(token) for token in ("a/q", "a/r")] == [["Weigh"], []]
    assert await server.asks_for("a/p") == ["Weigh", "Admit"]
    assert await server.asks_for("a/s") == ["Weigh"]  # A refusal ends the guess.

    server.invited.add(caller := server.caller("a/t"))  # through another server, which asked this one too
    taking_in = TakingIn(server.host, {"here": server.routes}, None, mock.Mock(), server.passing)
    server.host.served["here"].desk = server.desk
    monkeypatch.setattr("layerfold.aggregator.http.taking_in.now_s", lambda: 100.0)
    taking_in._answer(Weigh("here", CheckIn(Profile(2)), caller))
    assert await server.asks_for("a/t") == ["Weigh", "Admit"]


async def test_a_server_that_is_not_the_first_models_home_guesses_nothing():
    server = Offering(chance=0.1)
    for token in "a/p", "a/q":
        assert await server.asks_for(token, ("there", "here")) == ["Weigh"]


@pytest.mark.parametrize("but", [None, "not crowded", "no address", "the home is down", "it stands in"])
async def test_a_crowded_visitor_passes_no_check_in_on_that_could_go_to_the_home(but):
    server = Offering(chance=0.9)
    server.host.front.is_crowded.return_value = but != "not crowded"
    server.host.steward.homes.return_value = () if but == "no address" else ("https://home.test",)
    server.host.served["there"].residence.place = records.Place(("home",))
    server.host.served["there"].residence.is_wanted.return_value = but == "it stands in"
    server.passing.lines["home"] = mock.Mock(is_up=but != "the home is down")
    assert await server.asks_for("a/p", ["there"]) == (["Admit"] if but else [])
    assert isinstance(server.got, ComeBack)
    assert await server.asks_for("a/q", ["there", "here"]) == (["Weigh", "Admit"] if but else [])
    assert isinstance(server.got, Invitation)


async def test_every_server_tells_a_phone_the_home_and_serves_one_that_was_told_another(start):
    de = await start()
    phones, homes = de.phones, [de.cluster.urls[de.home]]
    for server in range(3):
        token = phones.token(f"p{server}")
        assert (await phones.invitation(token, server, homes=["http://127.0.0.1:1"]))["homes"] == homes
    await de.cluster.operator_of("de").pause()

    async def come_back():
        answer = (await phones.check_in(phones.token("late"), de.visitor)).json
        return answer.get("status") == "come_back" and answer

    assert (await until(come_back))["homes"] == homes


@pytest.mark.parametrize(("told", "is_passed_on"), [(UNSET, False), (("b", "a"), False), (("a",), True)])
def test_a_home_shares_out_the_phones_that_do_not_know_of_a_new_one(told, is_passed_on):
    host = mock.MagicMock(
        **{"steward.homes.return_value": ("a", "b"), "front.is_crowded.return_value": False}
    )
    host.served["scope"].gives_way = None
    here = Offered("de", CheckIn(Profile(2), homes=told), None, None, None)
    assert bool(PassingOn(host, None).offered("scope", mock.Mock(), here).away) == is_passed_on


async def test_the_only_home_tells_a_phone_to_stay_when_it_is_full_and_a_visitor_passes_that_on(start):
    de = await start(aggregator={"max_open_uploads": 1})
    slow, other = await de.phones.cohort(*LAYERS[:2], server=de.home)
    async with connect_to(de.phones, de.home) as connection:
        headers = {"Content-Length": len(slow.body), "Expect": "100-continue"}
        await connection.head("PUT", slow.path, slow.ticket, headers)
        assert (await connection.answer()).status == 100
        answers = [await de.phones.put(other, server) for server in (de.home, de.visitor)]
    assert [(one.reason, one.json.get("stay")) for one in answers] == [("overloaded", True)] * 2


async def test_a_table_that_names_only_strangers_costs_time_and_nothing_else(start):
    de = await start()
    phones, ledger = de.phones, de.fleet.storage.ledger
    uploads = await phones.cohort(*LAYERS, server=de.visitor)
    early = await phones.count(uploads[:2], de.visitor)
    nonsense = {scope: records.Place(("nobody",), "nobody-else") for scope in await de.table()}

    async def spoil():
        while True:
            await ledger.write(Transaction("place", {}, {records.PLACEMENT: json.encode(nonsense)}))
            await asyncio.sleep(0.1)

    spoiling = asyncio.create_task(spoil())
    try:
        await asyncio.sleep(2)
        late = await phones.count(uploads[2:], de.visitor)
        await phones.check_version(1, early + late, de.visitor)
    finally:
        spoiling.cancel()


async def test_a_visitor_answers_an_operator_as_a_member_does(start):
    de = await start()
    phones, token = de.phones, de.cluster.operator_token
    await phones.count(await phones.cohort(*LAYERS[:3], server=de.visitor), de.visitor)
    shown = [
        (await phones.insist("GET", "/v1/admin/status?model=de", token, server)).json
        for server in (de.home, de.visitor)
    ]
    for status in shown:
        assert (status["round"]["counted"], status["state"]) == (3, "training")
    assert shown[0]["warnings"] == shown[1]["warnings"]
    assert (await phones.ask("GET", "/readyz", server=de.visitor)).status == 200
    await OperatorClient([de.cluster.urls[de.visitor]], token, model="de").end_round(1)
    assert (await phones.manifest(1, de.visitor)).round.phones == 3


async def test_status_works_out_the_links_from_a_real_rounds_phones(
    start_cluster, tiny_checkpoint, tiny_settings
):
    paced = replace(tiny_settings, goal=1000, invite_s=120)
    cluster = await start_cluster(paced, aggregator_settings={"link_gbit_s": 1e-9})
    async with connect(cluster.storage_urls, cluster.identity) as storage:
        phones = Fleet(cluster, storage, tiny_checkpoint, paced).first
        await phones.count(await phones.cohort((0, 1)))
        visitors = itertools.count()

        async def warns_of_both():
            await phones.check_in(phones.token(f"v{next(visitors)}"))
            told = " ".join((await cluster.status()).warnings)
            return "each aggregator would need a link" in told and "each storage node would need" in told

        await until(warns_of_both)


async def test_a_visitor_vouches_for_no_phone_that_offers_one_model():
    """A home of 0.7.0 would not ask whether the token is for that model."""
    passing = passing_on.PassingOn(mock.Mock(settings=AggregatorSettings(storage=["unused"])), mock.Mock())
    routes, here = mock.Mock(promptly=mock.AsyncMock()), mock.Mock()
    await passing._admit_if_genuine(routes, "scope", here, "token", None)
    routes.promptly.assert_awaited_once_with(passing._admit, "scope", here, "token", None)
