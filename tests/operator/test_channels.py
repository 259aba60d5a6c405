"""A maker's own channel, as the maker, its rivals, their phones and the operator see it."""

import asyncio
import random

import pytest

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator.client import OperatorClient
from layerfold.protocol import channels, tokens
from layerfold.protocol.channels import Channel, Order
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.shipping import Audience, Shipping
from tests.aggregator.phones import until

OWN = "--maker", "maker-1"


def phone(cluster, maker, name="p"):
    return Client(cluster.urls, tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=name))


async def shipped_to(cluster, maker, count=1):
    async def ask(index):
        async with phone(cluster, maker, f"p{index}") as client:
            return (await client.release()).target.version

    return set(await asyncio.gather(*map(ask, range(count))))


async def test_a_maker_holds_tries_and_rolls_back_beside_the_operator(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    for _ in range(2):
        await train_round(cluster)
    assert "released nothing" in await cli.error("channel", "approve", *OWN)
    await cli.text("release", 0)
    assert "follows the operator" in await cli.text("channel", *OWN)
    await cli.text("channel", "hold", *OWN)
    assert "maker-1 holds its own channel, and ships version 0" in await cli.text("release", 1)
    assert (await shipped_to(cluster, "maker-0"), await shipped_to(cluster, "maker-1")) == ({1}, {0})

    await cli.text("channel", "approve", 2, "--share", "50%", *OWN)
    await cli.text("release", 2, "--maker", "maker-2")
    assert "50% of the phones of maker-1" in await cli.text("status")
    assert (await shipped_to(cluster, "maker-1", 30), await shipped_to(cluster, "maker-2")) == ({0, 2}, {2})
    assert "maker-2" not in await cli.text("channel", "--maker", "maker-0", "--json")

    async with phone(cluster, "maker-1") as client:
        seen = [await client.release()]
        for action in ("promote", "rollback", "approve", "rollback", "follow"):
            await cli.text("channel", action, *OWN)
            seen.append(await client.release())
            assert (await client.download(seen[-1].target)).manifest.version == seen[-1].target.version
    assert [one.target.version for one in seen[1:]] == [2, 0, 1, 0, 1]
    assert [one.number - seen[0].number for one in seen] == list(range(6))
    assert "only `approve`" in await cli.error("channel", "hold", 1, *OWN)


async def test_only_that_makers_shipper_changes_a_channel(start_cluster):
    cluster = await start_cluster()
    await cluster.operator.release(0)
    own, rival = cluster.maker_keys["maker-1"], cluster.maker_keys["maker-2"]
    for key, role in (own, "maker"), (own, "phone"), (rival, "shipper"), (cluster.operator_key, "operator"):
        client = OperatorClient(cluster.urls, tokens.sign(key, role, maker="maker-1", subject="p"))
        with pytest.raises(Refusal) as refused:
            await client.change_channel(Order("hold", 1))
        assert refused.value.reason.value in ("forbidden", "bad_token")
    assert (await cluster.status()).held == {}
    shipper = OperatorClient(cluster.urls, tokens.sign(own, "shipper", maker="maker-1"))
    for call in shipper.release(0), shipper.status(), shipper.pause(), shipper.maker_figures():
        with pytest.raises(Refusal):
            await call
    with pytest.raises(Refusal, match="look again"):
        await shipper.change_channel(Order("approve", 0))
    assert (await shipper.change_channel(Order("hold", 1))).is_held
    assert (await cluster.operator.shipping()).number == 1


async def test_retention_and_a_restore_keep_what_a_maker_holds(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    for _ in range(4):
        await train_round(cluster)
    await cli.text("channel", "approve", 1, *OWN)
    await cli.text("retention", "--versions", 2, "--yes")

    async def is_gone():
        return isinstance(
            (await asyncio.gather(cluster.operator.version(2), return_exceptions=True))[0], Refusal
        )

    await until(is_gone)
    async with phone(cluster, "maker-1") as client:
        assert (await client.download((before := await client.release()).target)).manifest.version == 1
    await cli.text("backup", "safe", "--versions", 1)
    keys, cluster = cluster.maker_keys, await start_cluster(checkpoint=None)
    cli.use(cluster)
    cluster.maker_keys.update(keys)
    assert "maker-1 holds its own channel" in await cli.text("restore", "safe")
    await cli.text("release", 4)
    with pytest.raises(Refusal, match="no version is released"):
        await shipped_to(cluster, "maker-1")
    shipper = OperatorClient(cluster.urls, tokens.sign(keys["maker-1"], "shipper", maker="maker-1"))
    await shipper.change_channel(Order("approve", (await shipper.channel()).shipping.number, 1))
    async with phone(cluster, "maker-1") as client:
        assert (await client.download((after := await client.release()).target)).manifest.version == 1
    assert after.number > before.number


async def test_an_older_backup_keeps_a_hold_that_a_newer_one_shows(cli, start_cluster):
    cli.use(await start_cluster())
    older = (await cli.json("backup", "safe"))["index"]
    await cli.text("channel", "approve", 0, *OWN)
    await cli.text("backup", "safe")
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("restore", older)
    await cli.text("release", 0)
    assert (await cluster.status()).held["maker-1"].target is None


@pytest.mark.parametrize("seed", range(5))
def test_holding_changes_no_phones_version_and_any_change_raises_its_number(seed):
    rng, operators, channel = random.Random(seed), Shipping(), Channel()

    def got():
        shipping = channel.in_force(operators, "acme")
        targets = [shipping.target_for("acme", f"p{index}") for index in range(12)]
        return shipping.number, [ref and (ref, shipping.is_8_bit(ref)) for ref in targets]

    for _ in range(300):
        ref, (number, before) = VersionRef(rng.randrange(9), "manifest", ""), got()
        share, is_8_bit, step = rng.choice([0.5, 1]), rng.random() < 0.5, rng.randrange(4)
        try:
            if step == 0:
                audience = Audience(rng.choice([(), ("acme", "bolt"), ("bolt",)]), share)
                operators = operators.release(ref, audience, 0, is_8_bit)
            elif step == 1:
                channel = channel.held(operators, "acme", 0)
            elif step == 2:
                own = channel.held(operators, "acme", 0).own
                channel = channels.holding(own.release(ref, Audience(share=share), 0, is_8_bit))
            else:
                channel = channel.following(operators, 0)
        except LayerfoldError:
            continue
        assert got()[0] >= number + (got()[1] != before)
        assert got()[1] == before or step > 1 or not channel.is_held
        kept = operators.protected() | channels.protected({"acme": channel})
        assert all(ref.version in kept for ref, _ in filter(None, got()[1]))
