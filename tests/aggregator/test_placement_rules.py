"""The choices of placement, with no servers."""

import functools
import math
import random
from collections import Counter
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from layerfold.aggregator.placement import contacts, plan, routes
from layerfold.aggregator.placement.residence import STANDING_IN_S, Residence
from layerfold.aggregator.placement.steward import Steward
from layerfold.aggregator.reports import shape
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.operator import report
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Member, Place
from layerfold.sim import shapes
from layerfold.trust.seal import SealKey

ZIPF = {f"m{rank:02}": 1 / rank for rank in range(1, 33)}


def servers(count, sites=3):
    return {f"s{number:02}": f"site{number % sites}" for number in range(count)}


def carried(table, loads):
    found = Counter()
    for scope, place in table.items():
        found.update({name: loads[scope] / len(place.homes) for name in place.homes})
    return found


def pairs(table):
    return {(scope, name) for scope, place in table.items() for name in place.servers}


some_loads = st.dictionaries(st.text("abc", max_size=3), st.floats(1e-4, 1e4), min_size=2, max_size=30)
some_sites = st.dictionaries(
    st.text("xyz", min_size=1, max_size=3), st.sampled_from(["", "a", "b"]), min_size=2
)


@given(some_sites, some_loads, some_sites, some_loads)
def test_every_model_outlasts_a_site_and_a_table_once_made_stays(old_sites, old_loads, sites, loads):
    table = plan.place(sites, loads, plan.place(old_sites, old_loads, {}))
    site_of = {name: site or name for name, site in sites.items()}
    assert table.keys() == loads.keys()
    for place in table.values():
        assert place.homes and len(set(place.servers)) == len(place.servers) >= 2
        assert len({site_of[name] for name in place.servers}) >= min(2, len(set(site_of.values())))
    for _ in range(3):
        before, table = table, plan.place(sites, loads, table)
    assert table == before


@pytest.mark.parametrize("count", [2, 4, 6, 24, 60])
def test_the_pairs_grow_with_models_plus_servers_and_no_server_has_half_again_its_share(count):
    table = plan.place(servers(count), ZIPF, {})
    assert len(pairs(table)) <= 2 * len(ZIPF) + 2 * count
    assert max(carried(table, ZIPF).values()) <= 1.5 * sum(ZIPF.values()) / count


def test_a_dead_servers_models_go_to_their_standbys_and_few_others_move():
    before, left = plan.place(servers(6), ZIPF, {}), {k: v for k, v in servers(6).items() if k != "s03"}
    after = plan.place(left, ZIPF, before)
    for scope, place in before.items():
        assert set(place.servers) & set(after[scope].servers)
    lost = {pair for pair in pairs(before) if pair[1] == "s03"}
    assert len(pairs(before) - pairs(after) - lost) <= len(lost) // 2


def test_a_lost_servers_load_is_spread_over_its_standbys():
    loads = {f"m{number}": 1 + number % 3 for number in range(48)}
    table = {}
    for count in range(2, 49):  # The models are added one at a time.
        table = plan.place(servers(4, sites=4), dict(list(loads.items())[:count]), table)
    inherited = Counter()
    for scope, place in table.items():
        inherited[place.homes[0], place.standby] += loads[scope]
    assert max(inherited.values()) <= 0.55 * sum(loads.values()) / 4


def test_servers_that_start_one_by_one_end_up_sharing_the_work():
    table = {}
    for count in range(2, 13):
        table = plan.place(servers(count), ZIPF, table)
    load = carried(table, ZIPF)
    assert len(load) == 12 and max(load.values()) <= 1.5 * sum(ZIPF.values()) / 12


def test_loads_that_waver_move_nothing_and_a_flood_gets_more_servers():
    rng, table = random.Random(1), plan.place(servers(6), ZIPF, {})
    for _ in range(50):
        assert plan.place(servers(6), {k: v * rng.uniform(0.9, 1.1) for k, v in ZIPF.items()}, table) == table
    assert len(plan.place(servers(6), ZIPF | {"m32": 20.0}, table)["m32"].homes) == 6


def test_one_model_or_one_server_has_no_table():
    assert plan.place(servers(1), ZIPF, {}) == plan.place(servers(6), {"": 1.0}, {}) == {}


def test_a_masked_rounds_homes_get_equal_loads_and_few_makers_each():
    sizes, homes = {f"maker-{rank}": 9000 // rank for rank in range(1, 10)}, ["a", "b", "c", "d"]
    went = [
        (maker, routes.by_maker(homes, maker, f"{maker}/{number}", sizes))
        for maker, size in sizes.items()
        for number in range(size)
    ]
    assert all(sorted(order) == homes for _, order in went)
    assert len({(maker, order[0]) for maker, order in went}) <= len(sizes) + len(homes) - 1
    assert max(Counter(order[0] for _, order in went).values()) < 1.05 * len(went) / len(homes)


async def test_an_address_that_a_storage_node_plants_in_the_ledger_is_never_used():
    class Peers:
        async def listen(self, name, answer):
            return Member(name, "a.internal:8300", "a.internal")

    key, settings = SealKey(bytes(32)), AggregatorSettings(storage=["x"], url="https://a.example/")
    genuine = await contacts.Announcing(Peers(), settings, key).listen("a", None)
    assert contacts.vouched([genuine], key)["a"].url == "https://a.example"
    for field in "name", "address", "certified_name", "url", "voucher":
        assert not contacts.vouched([replace(genuine, **{field: "évil.example"})], key)
    assert not contacts.vouched([genuine], SealKey(bytes([1] * 32)))


def test_a_visitor_stands_in_only_once_the_placed_servers_have_had_their_time():
    residence, woken = Residence("me", patience_s=5), []
    residence.on_wanted = lambda: woken.append(1)
    residence.follow(Place(("home",), "standby"))
    for at_s in 100, 104:
        residence.note_unserved("ask", at_s, at_s)
        assert not residence.is_wanted(at_s)
    residence.note_served("ask")
    residence.note_unserved("ask", 106, 106)
    assert not residence.is_wanted(106)
    residence.note_unserved("ask", 111, 111)
    assert woken and residence.is_wanted(111) and not residence.is_wanted(111 + STANDING_IN_S)
    residence.note_unserved("ask", 0, 500)  # As behind a firewall between the servers.
    assert residence.is_wanted(500)


def test_check_ins_that_pass_do_not_hide_that_no_upload_does():
    residence = Residence("me", patience_s=5)
    residence.follow(Place(("home",), "standby"))
    for at_s in range(100, 106):
        assert not residence.is_wanted(at_s)
        residence.note_served("ask")
        residence.note_unserved("upload", math.inf, at_s)
    assert residence.is_wanted(105)


def warned(per_s, count, sites, values=0, models=1, download_bytes=0, nodes=3, link_gbit_s=10):
    """Each phone trains four of 24 layers."""
    members = {name: Member(name, site=site) for name, site in servers(count, sites).items()}
    demand = shape.Demand(per_s / models, [(values, 1 / 6)] * 24, 4.5, download_bytes, 1 / models)
    settings = AggregatorSettings(storage=["unused"], link_gbit_s=link_gbit_s)
    return " ".join(shape.warnings([demand] * models, members, nodes, settings))


def test_status_warns_of_the_link_that_the_rounds_would_fill():
    tallow = functools.partial(warned, 100, 3, 3, 1_875_000)
    assert not tallow() and not tallow(models=32)
    # 100 phones a second bring 3.4 Gbit/s, to two servers that may be 70% full.
    assert "each aggregator would need a link of 2.4 Gbit/s, and `link_gbit_s` is 2. Add" in tallow(
        link_gbit_s=2
    )
    assert "node" not in tallow(link_gbit_s=2)
    assert "each storage node would need" in tallow(link_gbit_s=4, models=32)
    assert not tallow(link_gbit_s=10, models=32, nodes=9) and "node" not in tallow(
        link_gbit_s=4, models=32, nodes=9
    )
    assert "Put a CDN in front" in tallow(download_bytes=37_000_000)


def test_status_adds_up_what_the_models_open_rounds_may_take_of_a_disk():
    busy, idle = (shape.Demand(per_s, [], 4.5, 0, 1, working_bytes=2 * 10**9) for per_s in (1, 0))
    nodes = [NodeHealth(name, "", True, "", free_bytes=gb * 10**9) for name, gb in {"a": 90, "b": 24}.items()]
    assert not shape.of_disks([busy] * 12 + [idle] * 20, nodes)
    [said] = shape.of_disks([busy] * 32, nodes)
    assert "32 models may take 64.0 GB on each storage node, and b has 24.0 GB free" in said


def test_status_warns_of_too_few_aggregators_to_outlast_a_site():
    assert not warned(14, 1, 1) and not warned(14, 2, 1) and not warned(333, 6, 3) and not warned(333, 5, 1)
    assert "needs about 6 aggregators, and the loss of one site would leave 4" in warned(555, 6, 3)
    assert "loss of one aggregator would leave 3" in warned(333, 4, 4)
    assert "would leave 0" in warned(333, 1, 1)


def test_init_says_how_fast_versions_fill_a_disk():
    said = report.disk_line(shapes.layout("tallow"), 600)
    assert "540.0 MB on every storage node" in said and "77.8 GB a day" in said


def test_a_request_whose_model_was_deleted_while_it_waited_is_told_to_try_again():
    steward = Steward({"": Mock()}, Mock())
    for route in (
        lambda: steward.for_check_in("gone", "phone"),
        lambda: steward.for_turn("gone", "maker", "phone"),
        lambda: steward.urls("gone", "maker", "phone"),
    ):
        with pytest.raises(Refusal, match="just been deleted") as refused:
            route()
        assert refused.value.reason is Reason.UNAVAILABLE


def test_a_crowded_server_keeps_a_masked_rounds_phone_though_its_makers_sums_are_elsewhere():
    servers = {name: records.Member(name, url=f"https://{name}.test") for name in "ab"}
    first = Mock(**{"tracker.state.view.members": servers, "tracker.state.view.revision_of.return_value": -1})
    first.settings.name = "a"
    steward = Steward({"": first}, Mock())
    steward._servers, steward.for_turn = servers, lambda *_: ["b", "a"]
    assert steward.urls("", "maker", "phone") == ("https://b.test", "https://a.test")
    assert steward.urls("", "maker", "phone", is_crowded=True) == ("https://a.test", "https://b.test")


def test_a_home_that_has_stepped_aside_is_asked_last():
    first = Mock(**{"residence.place": Place(("a",), "b")})
    steward = Steward({"": first}, Mock())
    assert steward.for_check_in("", "phone") == ["a", "b"]
    steward._troubled = {"a"}
    assert steward.for_check_in("", "phone") == ["b", "a"]
