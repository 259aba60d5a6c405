"""Real aggregators that serve several models at one address."""

import asyncio
import json
import os
import random
import shutil
import signal
import sys
from asyncio.subprocess import PIPE
from collections import Counter

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.aggregator import memory
from layerfold.aggregator.admission.link import Link
from layerfold.aggregator.rhythm import Rhythm, Tempo
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.local import Placement
from layerfold.operator import models
from layerfold.operator.client import OperatorClient
from layerfold.protocol import model_ids, receipts, tickets, tokens
from layerfold.protocol.keyring import is_signed
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.sim import shapes
from layerfold.storage import connect
from layerfold.support.fair_room import FairRoom, Stock
from tests.aggregator.connection import begun
from tests.aggregator.fleet import Fleet
from tests.aggregator.phones import Phones, Upload, until

LAYERS = [(0, 1), (1, 2), (0, 3), (2, 3)]


@pytest.fixture
async def fleet(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(
        aggregators=2, aggregator_settings={"memory_gb": 1, "commit_interval_s": 0.1}
    )
    async with connect(cluster.storage_urls) as storage:
        yield Fleet(cluster, storage, tiny_checkpoint, tiny_settings)


async def test_models_publish_side_by_side_from_the_same_phones_though_a_server_dies(fleet):
    every = [fleet.first, *[await fleet.add(name) for name in ("de", "fr", "pt-BR")]]

    async def count(phones, layer_sets, server, prefix):
        return await phones.count(await phones.cohort(*layer_sets, server=server, prefix=prefix), server)

    early = await asyncio.gather(*(count(one, LAYERS[:2], 1, "a") for one in every))
    await fleet.cluster.aggregators[1].kill()
    late = await asyncio.gather(*(count(one, LAYERS[2:], 0, "b") for one in every))
    for phones, some, others in zip(every, early, late, strict=True):
        assert ((await phones.check_version(1, some + others)).model or "") == phones.model
        key = (await phones.insist("GET", f"/v1/info?model={phones.model}")).json["manifest_key"]
        receipt = some[0][0]
        assert receipt.model == phones.model
        for model in {one.model for one in every}:
            text = receipts.statement(replace(receipt, model=model))
            assert is_signed(key, receipt.signature, text.encode()) == (model == phones.model)


async def test_a_ticket_is_good_in_its_own_model_alone_and_ends_with_it(fleet):
    de, fr = await fleet.add("de"), await fleet.add("fr")
    upload = await de.prepare("p")
    for other in (fr, fleet.first):
        moved = replace(tickets.peek(upload.ticket), scope=model_ids.scope_of(other.model))
        text = tickets.issue(moved, bytes(32)).partition(".")[0] + "." + upload.ticket.partition(".")[2]
        assert (await de.deliver(Upload(text, upload.body))).reason == "bad_ticket"
    await de.check_version(1, await de.count([upload, *await de.cohort(*LAYERS[1:], prefix="q")]))

    await models.delete(fleet.storage.ledger, fleet.storage.blobs, model_ids.scope_of(de.model))

    async def is_forgotten():
        return (await de.put(upload)).reason == "no_longer_known"

    await until(is_forgotten)
    assert (await de.insist("GET", "/v1/release?model=de", de.token("p"))).json["message"].endswith("'de'")
    again = await fleet.add("de")
    offer = {"model": de.model, "seen_version": 1}
    assert (await de.invitation(de.token("p"), models=[offer]))["base"]["model"] == again.model
    latest = await de.insist("GET", f"/v1/versions/latest?model={de.model}&seen=1", de.token("p"))
    assert (latest.json["model"], latest.json["version"]) == (again.model, 0)
    assert await is_forgotten()


async def test_one_check_in_leads_to_a_model_that_wants_the_phone_and_that_its_token_allows(fleet):
    de, _, _ = await fleet.add("de"), await fleet.add("fr"), await fleet.add("idle", paused=True)
    await de.insist("GET", "/v1/info?model=idle")
    bilingual = de.token("p", models=["de", "fr", "idle"])

    assert await fleet.invited_to(bilingual, "idle", "unknown", "default", "de") == "de"
    await de.deliver(de.trained((await de.invitation(bilingual))["ticket"], (0, 1)))
    assert await fleet.invited_to(bilingual, "de", "fr") == "fr"
    for offered, reason in (("default", "forbidden"), ("unknown", "not_found")):
        asked = {"profile": {"budget": 4}, "models": [{"model": offered}]}
        assert (await de.insist("POST", "/v1/check-in", bilingual, json=asked)).reason == reason
    assert await fleet.invited_to(de.token("any"), "idle", "default") == "default"


async def test_a_model_that_is_too_large_or_has_lost_its_files_holds_up_no_other(fleet):
    await asyncio.gather(*(node.kill() for node in fleet.cluster.aggregators))
    huge = await fleet.add("huge", shapes.filled(shapes.of_sizes([9_000_000]), 0))
    ruined, de = await fleet.add("ruined"), await fleet.add("de")
    for path in fleet.cluster.directory.glob(f"**/v0-manifest_{model_ids.scope_of(ruined.model)}*"):
        path.unlink()
    await asyncio.gather(*(node.start() for node in fleet.cluster.aggregators))
    for phones in (fleet.first, de):
        await phones.check_version(1, await phones.count(await phones.cohort(*LAYERS)))
    assert await fleet.invited_to(de.token("p"), "huge", "ruined", "de") == "de"
    assert [(await one.check_in(de.token("p"))).reason for one in (huge, ruined)] == ["unavailable"] * 2

    async def names_the_cause():
        ready = await de.ask("GET", "/readyz")
        return ready.status == 200 and "memory_gb" in str(ready.json.get("failing"))

    await until(names_the_cause)
    for one, status in (de, 200), (huge, 503):
        ticket = tickets.Ticket(1, "m", "p", "k", Profile(1), (), scope=model_ids.scope_of(one.model))
        assert (await de.ask("GET", "/readyz", tickets.issue(ticket, bytes(32)))).status == status


def test_a_flooded_model_leaves_the_others_room_and_a_lone_one_has_it_all():
    flooded = FairRoom(stock := Stock(1000))
    assert flooded.has(1000)
    others = [FairRoom(stock) for _ in range(9)]
    taken = Counter()
    for room in (flooded, *others):
        while room.has(1):
            room.take(1)
            taken[room] += 1
    assert list(taken.values()) == [750, 100, 100, 50]


def through_a_full_link(knows_models):
    """It moves 1,200 files in all. One model asks for 300, and the other for all that it can get."""
    link, rng, moving, done = Link(), random.Random(0), [], Counter()
    for _ in range(1200):
        for model in ["flooded"] * (50 if done.total() > 50 else 2) + ["modest"] * (rng.random() < 0.25):
            if not link.holds(1, knows_models and model):
                (held := link.carrying(1_000_000, knows_models and model)).__enter__()
                moving.append([1e6, model, held])
        link.observe(1e6, 0.1)
        for one in moving:
            one[0] -= 1e6 / len(moving)
        for one in [one for one in moving if one[0] <= 0]:
            moving.remove(one)
            one[2].__exit__(None, None, None)
            done[one[1]] += 1
    return done


def test_a_full_link_has_room_for_a_modest_model_however_hard_another_pushes():
    fair, blind = through_a_full_link(True), through_a_full_link(False)
    assert fair["modest"] > 250 > 3 * blind["modest"] and fair.total() > 0.95 * blind.total()


def test_models_commit_at_the_same_moments_unless_one_is_in_a_hurry():
    first, rng = Rhythm(tempo := Tempo(1.5, 0.5)), random.Random(0)
    first.play(True)
    assert first.commit_at_s(10.0, 1.5, 20.0, 9) == pytest.approx(11.31) and first.poll_in_s(1.5, 10.0) == 1.5
    (other := Rhythm(tempo)).play(True)
    moments = set()
    for rhythm in [first, other] * 500:
        since_s = (last_s := rng.uniform(0, 100)) + rng.uniform(-0.5, 3)
        at_s = rhythm.commit_at_s(last_s, 1.5, since_s, 9)
        assert max(since_s, last_s) <= at_s <= max(since_s, last_s + 1.5 / 4) + 1.5
        assert rhythm.commit_at_s(last_s, 0.0, since_s, 9) == last_s
        assert 0 < rhythm.poll_in_s(1.5, since_s) <= 1.5
        moments.add(round(at_s % 1.5, 4))
    assert max(moments) - min(moments) < 1e-3 and min(moments) % 0.5 == pytest.approx(0.31)


def test_a_paced_model_commits_just_after_the_ends_of_uploads_are_heard_and_never_later_for_it():
    rhythm, rng = Rhythm(Tempo(1.5, 0.5)), random.Random(0)
    assert rhythm.commit_at_s(10.0, 1.5, 10.0, 9) == 11.5
    rhythm.play(True)
    for last_s in (rng.uniform(0, 1e6) for _ in range(1000)):
        at_s = rhythm.commit_at_s(last_s, 1.5, last_s, 9)
        assert last_s + 1 < at_s < last_s + 1.503 and at_s % 0.5 == pytest.approx(0.31)
        for late_s in -0.001, 0.1:
            assert rhythm.commit_at_s(at_s + late_s, 1.5, at_s, 9) == pytest.approx(at_s + 1.5, abs=1e-6)
        assert rhythm.commit_at_s(last_s, 1.5, last_s, 2) == last_s + 1.5
        assert rhythm.commit_at_s(last_s, 1.9, last_s, 9) == last_s + 1.9


async def test_a_bench_of_paced_models_verifies_every_total_though_an_aggregator_dies():
    words = "bench --models 3 --phones 90 --speed 50 --processes 1 --aggregators 2 --storage-nodes 1 --json"
    # Paced, so that the models share their commits. They invite far more than they need, and so end soon.
    words += " --set invite_s=60 --set deadline_s=300 --set return_rate=0.1 --set quorum_wait_s=0"
    bench = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "layerfold", *words.split(), stdout=PIPE
    )
    result = json.loads((await bench.communicate())[0])
    assert result["verified"] and result["acknowledged"] >= 90 and result["kill"]["victim"] == "aggregator"
    assert len({one["parameters"] for one in result["by_model"].values()}) == 3


async def test_older_models_get_their_memory_first_and_a_broken_one_is_passed():
    settings, pot, order = AggregatorSettings(storage=["unused"], fence_after_s=3600), memory.Pot(), []
    budgets = [memory.Budget(settings, pot) for _ in range(4)]

    async def ask(at):
        await budgets[at].wait_for_turn()
        order.append(at)

    await asyncio.gather(*map(ask, (3, 1, 2, 0)))
    memory.Budget(settings, pot)
    budgets.append(memory.Budget(replace(settings, fence_after_s=0.01), pot))
    await ask(4)
    assert order == [0, 1, 2, 3, 4]


async def test_a_key_that_the_server_has_yet_to_read_leads_to_a_model_that_its_token_allows(fleet):
    de = await fleet.add("de")
    await de.invitation(de.token("p"), server=1)
    for number in range(3):
        key = Ed25519PrivateKey.generate()
        token = tokens.sign(key, "phone", maker=f"new{number}", subject="p", models=["de"])
        await fleet.cluster.operator.add_key(f"new{number}", tokens.public_hex(key))
        answers = (de.check_in(token, at, models=[{"model": "default"}, {"model": "de"}]) for at in (0, 1))
        assert not any(answer.json.get("final") for answer in await asyncio.gather(*answers))


async def test_a_phone_does_not_rest_from_one_model_while_it_offers_another(fleet):
    budget = BudgetSettings(epsilon=8, rounds=100_000, turns=1)
    settings = replace(fleet.settings, privacy=budget, simulated_phones=True)
    await fleet.cluster.add_model("private", fleet.checkpoint, settings)
    await fleet.cluster.operator.pause()
    alone, beside = [
        await fleet.first.invitation(fleet.first.token(phone), models=[{"model": one} for one in offered])
        for phone, offered in (("p", ["private"]), ("q", ["private", "default"]))
    ]
    assert alone["next_check_in_s"] > 3600 > beside["next_check_in_s"]


async def test_phones_get_the_keys_though_the_first_model_has_lost_its_files(fleet):
    de = await fleet.add("de")
    await asyncio.gather(*(node.kill() for node in fleet.cluster.aggregators))
    for path in fleet.cluster.directory.glob("**/v0-manifest.*"):
        path.unlink()
    await fleet.cluster.aggregators[0].start()
    info = (await de.insist("GET", "/v1/info")).json
    assert info["manifest_key"] and not info["files_url"]


async def test_a_token_for_a_model_that_the_server_has_yet_to_hear_of_is_not_forbidden(fleet):
    for name in ("de", "fr", "it"):
        token, offered = (
            (await fleet.add(name)).token("p", models=[name]),
            [{"model": "default"}, {"model": name}],
        )
        answers = await asyncio.gather(*(fleet.first.check_in(token, at, models=offered) for at in (0, 1)))
        assert not any(answer.json.get("final") for answer in answers)


async def test_a_model_whose_turn_came_to_nothing_lets_the_phone_go_to_another(fleet):
    failing = await fleet.add("failing", settings=replace(fleet.settings, phone_s=0))
    await failing.invitation(token := failing.token("p"))

    async def is_let_go():
        return await fleet.invited_to(token, "failing", "default") == "default"

    await until(is_let_go)
    assert await fleet.invited_to(token, "failing") == "failing"


async def test_a_ticket_of_a_model_that_the_cluster_never_had_is_not_called_forgotten(fleet):
    upload = await fleet.first.prepare("p")
    foreign = tickets.issue(replace(tickets.peek(upload.ticket), scope="0" * 16), bytes(32))
    assert (await fleet.first.deliver(Upload(foreign, upload.body))).reason == "bad_ticket"


async def test_an_app_without_masks_rests_for_long_only_if_every_model_that_it_offers_has_them(fleet):
    for name in "de", "fr":
        await fleet.add(name, settings=replace(fleet.settings, masks=MaskSettings()))
    await fleet.cluster.operator.pause()

    async def answer(*offered):
        asked = {"profile": {"budget": 4}, "models": [{"model": one} for one in offered]}
        return (await fleet.first.insist("POST", "/v1/check-in", fleet.first.token("p"), json=asked)).json

    for offered in ["de"], ["fr"], ["de", "fr"]:
        assert (await answer(*offered))["after_s"] > 10
    assert (await answer("de", "default"))["reason"] == "paused"


async def test_metrics_and_the_list_tell_of_every_model_though_nobody_serves_the_first(
    start_cluster, tiny_checkpoint, tiny_settings
):
    huge = shapes.filled(shapes.of_sizes([9_000_000]), 0)
    cluster = await start_cluster(tiny_settings, huge, aggregator_settings={"memory_gb": 4})
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    await cluster.aggregators[0].stop()
    cluster.placements["aggregator-1"] = Placement(settings={"memory_gb": 1})
    await cluster.add_aggregator().start()
    await cluster.aggregators[1].ready()

    async def has_both():
        text = (await Phones(cluster, None).ask("GET", "/metrics", cluster.operator_token, 1)).body.decode()
        wanted = "ledger_up 1", 'stalled{model="de"} 0', 'stalled{model="default"} 1'
        return all(f"layerfold_cluster_{line}.0" in text for line in wanted)

    await until(has_both)
    rows = (await Phones(cluster, None).insist("GET", "/v1/models", cluster.operator_token, 1)).json
    assert [row["state"] for row in rows] == ["stalled", "training"]
    assert await OperatorClient(cluster.urls[1:], cluster.operator_token).holders() == []


async def test_a_model_that_is_added_during_a_drain_drains_too(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(aggregators=2, aggregator_settings={"drain_s": 600, "idle_s": 600})
    phones = Phones(cluster, tiny_checkpoint.layout)

    async def is_draining(model):
        return (await phones.check_in(phones.token("q"), models=[{"model": model}])).reason == "draining"

    async with begun(phones, await phones.prepare("p"), 10):
        os.kill(cluster.aggregators[0].pid, signal.SIGTERM)
        await until(lambda: is_draining("default"))
        await cluster.add_model("de", tiny_checkpoint, tiny_settings)
        await until(lambda: is_draining("de"))


async def test_an_aggregator_that_exits_for_a_ledger_that_went_back_logs_only_json(
    start_cluster, tiny_checkpoint, tiny_settings, tmp_path
):
    cluster = await start_cluster()
    [node], [aggregator] = cluster.storage, cluster.aggregators
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    await node.stop()
    shutil.copytree(node.data_dir, copy := tmp_path / "copy")
    await node.start()
    await cluster.ready()
    for goal in range(100, 140):
        await cluster.operator.change_settings({"goal": goal})
    await node.stop()
    shutil.rmtree(node.data_dir)
    copy.rename(node.data_dir)
    await node.start()
    await until(lambda: asyncio.sleep(0, not aggregator.running))
    lines = list(map(json.loads, aggregator.log_path.read_text().splitlines()))
    assert lines[-1]["event"] == "exiting" and "KeyError" not in str(lines)
