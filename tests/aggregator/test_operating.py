"""Stopping an aggregator, and the operators' routes."""

import asyncio

from tests.aggregator.connection import begun
from tests.aggregator.phones import Phones, until
from tests.trust.callers import marked


async def test_sigterm_loses_no_upload_that_has_begun(start_cluster, tiny_checkpoint):
    cluster = await start_cluster(aggregator_settings={"commit_interval_s": 3600, "poll_s": 0.1})
    phones = Phones(cluster, tiny_checkpoint.layout)
    whole, half, *later = await phones.cohort((0,), (0,), (0,), (0,))

    async def reason_is(reason, request):
        return (await request).reason == reason

    async with begun(phones, whole, len(whole.body)) as first, begun(phones, half, 100) as second:
        await until(lambda: reason_is("in_progress", phones.look_up(whole)))
        stopping = asyncio.create_task(cluster.aggregators[0].stop(grace_s=60))
        counted = [((await first.answer()).receipt, whole.deltas)]
        assert (await phones.put(later[0])).reason == "draining"
        assert (await phones.check_in(phones.token("p"))).reason == "draining"
        assert (await phones.ask("GET", "/readyz")).status == 503
        await second.send(half.body[100:])
        counted.append(((await second.answer()).receipt, half.deltas))
    await stopping
    await cluster.aggregators[0].start()
    assert len((await cluster.status()).aggregators) <= 1, "it left, and nobody has to fence it"
    await phones.check_version(1, counted + await phones.count(later))


async def test_a_phone_that_says_how_long_it_waits_is_answered_before_a_late_commit(
    start_cluster, tiny_checkpoint
):
    late = {"commit_interval_s": 0.1, "busy_updates": 1, "busy_commit_interval_s": 3600}
    phones = Phones(await start_cluster(aggregator_settings=late), tiny_checkpoint.layout)
    told, still_sending = await phones.cohort((0,), (0,))
    async with begun(phones, still_sending, 100):
        answer = await phones.ask("PUT", told.path, told.ticket, headers={"Prefer": "wait=0"}, data=told.body)
    assert answer.reason in ("in_progress", "unavailable")


async def operate(phones, method, path, message=None):
    token, headers = phones.cluster.operator_token, await marked(phones.cluster, path)
    return await phones.ask(method, f"/v1/admin/{path}", token, headers=headers, json=message)


async def next_version(phones):
    upload = await phones.prepare("p", (1,))
    return await phones.published((await phones.deliver(upload)).receipt.round)


async def test_shipping_older_weights_moves_the_release_and_reuses_no_number(phones):
    old, new, token = await next_version(phones), await next_version(phones), phones.token("p")
    numbers = []
    for ref in (new, old, old, new):
        await operate(phones, "POST", "release", {"version": ref["version"]})
        release = (await phones.ask("GET", "/v1/release", token)).json
        assert release["target"] == ref
        assert (await phones.ask("GET", "/v1/versions/latest", token)).json == new
        numbers.append(release["number"])
    assert numbers == [1, 2, 2, 3]
    for version in (new["version"] + 1, -1, 10**18):
        assert (await operate(phones, "POST", "release", {"version": version})).reason == "not_found"
    assert (await next_version(phones))["version"] == new["version"] + 1


async def test_a_bad_change_of_settings_names_its_cause_and_changes_nothing(phones):
    before = await phones.cluster.status()
    for path, change, cause in [
        ("settings", {"goal": 7, "qourum": 2}, "qourum"),
        ("settings", {"quorum": 0}, "quorum"),
        ("settings", {"deadline_s": "nan"}, "deadline_s"),
        ("settings", {"learning": {"optimiser": "sgd"}}, "sgd"),
        ("settings", {"learning": 3}, "learning"),
        ("settings", [], "object"),
        ("retention", {"versions": 0}, "versions"),
    ]:
        answer = await operate(phones, "PATCH", path, change)
        assert (answer.reason, cause in answer.json["message"]) == ("bad_request", True), answer
    after = await phones.cluster.status()
    assert (after.next_settings, after.retention) == (before.next_settings, before.retention)


async def test_receipts_past_retention_are_no_longer_known(start_cluster, tiny_checkpoint):
    phones = Phones(await start_cluster(), tiny_checkpoint.layout)
    await phones.count(uploads := await phones.cohort((0,), (0,), (0,), (0,)))
    await phones.published(1)
    await operate(phones, "PATCH", "retention", {"receipt_days": 0})

    async def is_forgotten():
        return (await phones.ask("GET", "/v1/receipts/1", phones.token("m", role="maker"))).reason

    assert await until(is_forgotten) == (await phones.put(uploads[0])).reason == "no_longer_known"
