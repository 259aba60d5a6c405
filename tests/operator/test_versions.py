"""Shipping, keeping and reverting versions, as an operator and phones see it."""

import asyncio
import io
import json
import time

import aiohttp
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator import report
from layerfold.protocol import tokens
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.shipping import EVERYONE, Audience, Shipping, Trial
from tests.aggregator.phones import until
from tests.kit.operating import Terminal
from tests.trust.callers import marked


def phone(cluster, maker="maker-0", name="p"):
    return Client(cluster.urls, tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=name))


async def shipped_to(cluster, maker, count=1):
    async def ask(index):
        async with phone(cluster, maker, f"p{index}") as client:
            return (await client.release()).target.version

    return await asyncio.gather(*map(ask, range(count)))


async def ask(cluster, method, path, body):
    async with (
        aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.operator_token}"}) as session,
        session.request(
            method, f"{cluster.urls[0]}/v1/admin/{path}", data=body, headers=await marked(cluster)
        ) as response,
    ):
        return await response.json()


async def test_a_trial_reaches_its_audience_and_is_promoted_or_rolled_back(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    assert "none to go back to" in await cli.error("release", 1, "--share", "5%")
    await cli.text("release", 0)
    assert "no maker 'maker0'" in await cli.error("release", 1, "--maker", "maker0")
    for share in ("1", "5", "0", "101%", "nan", "5,5%"):
        assert "--share" in await cli.error("release", 1, "--share", share)
    assert "no version is on trial" in await cli.error("promote")

    assert "25% of the phones of maker-1" in await cli.text("release", 1, "--maker=maker-1", "--share=25%")
    few = await shipped_to(cluster, "maker-1", 60)
    assert 7 <= sum(few) <= 23 and await shipped_to(cluster, "maker-0", 20) == [0] * 20
    await cli.text("release", 1, "--share", 0.75)
    many = await shipped_to(cluster, "maker-1", 60)
    assert 37 <= sum(many) <= 53 and all(now >= before for now, before in zip(many, few, strict=True))
    assert "Version 1 is on trial" in await cli.text("status")

    async with phone(cluster, "maker-1", f"p{few.index(1)}") as client:
        seen = [await client.release()]
        for command in (
            ["rollback"],
            ["release", 1, "--maker", "maker-1"],
            ["promote", "--yes"],
            ["rollback"],
        ):
            await cli.text(*command)
            seen.append(await client.release())
        assert (await client.download(seen[-1].target)).manifest.version == 0
    assert [(one.number, one.target.version) for one in seen] == [(3, 1), (4, 0), (5, 1), (6, 1), (7, 0)]

    assert (await ask(cluster, "POST", "release/rollback", '{"number": 6}'))["number"] == 7, "a retry"
    assert (await ask(cluster, "POST", "release/rollback", '{"number": 5}'))["reason"] == "conflict"
    assert "no earlier release" in await cli.error("rollback")
    assert "number 6: promote, version 1" in await cli.text("release")


def test_a_stored_trial_with_no_release_under_it_ends_only_by_a_release():
    old, tried, other = (VersionRef(number, f"v{number}-manifest", "") for number in range(3))
    stored = Shipping(1, trial=Trial(tried, Audience(share=0.5)))
    for strand_phones in (stored.rollback_version, lambda: stored.release(other, Audience(share=0.1), 0)):
        with pytest.raises(LayerfoldError, match="first release one"):
            strand_phones()
    assert stored.release(old, EVERYONE, 0).shipped() == [old]
    assert stored.promote(0).shipped() == [tried]


async def test_retention_asks_first_and_spares_what_a_rollback_needs(
    cli, start_cluster, train_round, monkeypatch
):
    cli.use(cluster := await start_cluster())
    for _ in range(5):
        await train_round(cluster)
    for command in (["release", 1], ["release", 5], ["pin", 2]):
        await cli.text(*command)
    status = await cluster.status()
    assert all(version.new_bytes > 6 * 72 for version in status.history) and status.storage[0].free_bytes
    assert report.status_lines(replace(status, disks_full_in_s=3 * 86_400))[-2].endswith("full in 3 days.")

    assert "write 1000 or 1" in await cli.error("retention", "--versions", "1.000")
    assert "ambiguous" in (await ask(cluster, "PATCH", "retention", '{"versions": 1.000}'))["message"]
    found = await cluster.operator.deletions({"versions": 1, "receipt_days": 7})
    assert (found.versions, found.kept, found.receipt_rounds) == (3, 3, 0)
    for stdin in (io.StringIO("y\ny\n"), Terminal("n\nn\ny\n")):
        monkeypatch.setattr("sys.stdin", stdin)
        for command in (["retention", "--versions", 1], ["revert", 1]):
            assert "nothing was changed" in await cli.error(*command)
    assert (await cluster.status()).retention.versions is None
    await cli.text("retention", "--versions", 1)

    async def is_gone(version):
        try:
            return not await cluster.operator.version(version)
        except Refusal:
            return True

    await until(lambda: is_gone(4))
    assert [await is_gone(version) for version in range(6)] == [True, False, False, True, True, False]
    assert (await cluster.status()).disks_full_in_s is None
    assert "is version 1" in await cli.text("rollback")
    assert "not pinned" in await cli.error("unpin", 1)
    monkeypatch.setattr("sys.stdin", io.StringIO())
    assert "--yes" in await cli.error("unpin", 2)
    await cli.text("unpin", 2, "--yes")
    await until(lambda: is_gone(2))

    events = map(json.loads, cluster.aggregators[0].log_path.read_text().splitlines())
    logged = [event["changes"] for event in events if event["event"] == "operator"]
    assert {"config.retention.versions": {"from": None, "to": 1}} in logged
    assert logged[-2]["release.target.version"] == {"from": 5, "to": 1}


async def test_training_goes_on_from_a_reverted_version(cli, start_cluster, train_round, tiny_settings):
    cli.use(
        cluster := await start_cluster(replace(tiny_settings, learning=LearningSettings(optimiser="adam")))
    )

    async def model(version):
        async with phone(cluster) as client:
            return await client.download(await client.version(version))

    for _ in range(3):
        await train_round(cluster)
    assert "version 9" in await cli.error("revert", 9)
    await cli.text("pause")
    assert await cli.json("revert", 0, "--yes") == {"version": 4, "reverted_to": 0}
    await cli.text("resume")
    assert "revert to 0" in await cli.text("status")
    assert await cli.json("receipts", 4, "--maker", "maker-0") == []
    await train_round(cluster)
    for earlier, later in ((0, 4), (1, 5)):
        old, new = (await model(earlier)).tensors, (await model(later)).tensors
        assert all(old[name].tobytes() == new[name].tobytes() for name in old)
    assert [(await model(version)).manifest.reverted_to for version in (4, 5)] == [0, None]

    twice = [await ask(cluster, "POST", "revert", '{"version": 2, "id": "a"}')]

    async def is_published():
        return (await cluster.operator.version()).version == 6

    await until(is_published)
    twice.append(await ask(cluster, "POST", "revert", '{"version": 2, "id": "a"}'))
    assert twice == [{"version": 6, "reverted_to": 2}] * 2


async def test_a_restore_says_what_came_back_and_keeps_pins(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    for _ in range(3):
        await train_round(cluster)
    for command in (["release", 0], ["release", 1, "--share", "5%"], ["pin", 2]):
        await cli.text(*command)
    assert (await cli.json("backup", "safe", "--versions", 1))["versions_with_weights"] == 4
    key_id = (await cluster.status()).makers["maker-3"][0]
    cli.use(await start_cluster(checkpoint=None))
    said = await cli.text("restore", "safe")
    assert f"Keys of maker-3: {key_id}" in said and "Version 1 is on trial" in said
    shipping = await cli.json("release")
    assert (shipping["target"], shipping["trial"], shipping["pins"]) == (None, None, [2])


async def test_retention_asks_through_a_server_that_has_just_started(cli, start_cluster, train_round):
    """It cannot know for how long the leader has served the open round."""
    cli.use(cluster := await start_cluster(aggregators=2))
    await train_round(cluster)
    [entry] = (await cluster.operator.status(1)).history
    await asyncio.sleep(3)  # It waits for nothing: the round's age is the input, and any more will do.
    await cluster.aggregators[0].stop()
    await cluster.aggregators[0].start()
    await cluster.ready()
    days = (time.time() - entry.published_at - 0.5) / 86_400
    assert "receipts of 2 rounds" in await cli.error("retention", "--receipt-days", days)
