"""A random history on real servers agrees with a plain model of what each maker's phones get."""

import copy
import dataclasses
import random

import pytest

from layerfold.client import Client
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.channels import KEPT, Order
from layerfold.protocol.reasons import Refusal
from tests.storage.rig import until

MAKERS, STEPS = ("maker-0", "maker-1"), 80
NEARLY_ALL = 1 - 1e-12


@dataclasses.dataclass
class Shelf:
    """A release is a version and a precision."""

    given: list
    """To every phone, the newest last."""
    trial: tuple | None = None

    def give(self, release):
        self.given = [*(one for one in self.given if one != release), release]

    def obey(self, action, release):
        """False if that must be refused."""
        if action == "trial" and release[0] != self.given[-1][0]:
            self.trial = release
        elif action == "release" or (action == "promote" and self.trial):
            self.give(release if action == "release" else self.trial)
            self.trial = None
        elif action == "rollback" and self.trial:
            self.trial = None
        elif action == "rollback" and len(self.given) > 1:
            self.given.pop()
        else:
            return action == "hold"
        return True


class Model:
    def __init__(self):
        self.operators, self.on_trial, self.held = Shelf([(0, "average")]), (), set()
        self.makers = {maker: copy.deepcopy(self.operators) for maker in MAKERS}

    def follow(self, maker):
        self.held.discard(maker)
        self.makers[maker].give(self.operators.given[-1])
        self.makers[maker].trial = self.operators.trial if maker in self.on_trial else None
        return True

    def by_operator(self, action, release, maker):
        before = set(self.operators.given)
        if not self.operators.obey(action, release):
            return False
        self.on_trial = [maker] if action == "trial" else self.on_trial
        withdrawn = before - set(self.operators.given)
        for one in set(MAKERS) - self.held:
            self.makers[one].given = [each for each in self.makers[one].given if each not in withdrawn]
            self.follow(one)
        return True

    def by_maker(self, action, release, maker):
        if action == "follow":
            return self.follow(maker)
        own = Shelf(self.makers[maker].given[-1 - KEPT :], self.makers[maker].trial)
        if is_done := own.obey(action, release):
            self.makers[maker] = Shelf(own.given[-1 - KEPT :], own.trial)
            self.held.add(maker)
        return is_done


async def by_operator(cluster, action, release, maker):
    if action in ("release", "trial"):
        return await cluster.operator.release(release[0], [maker] * (action == "trial"), precision=release[1])
    return await (cluster.operator.promote() if action == "promote" else cluster.operator.roll_back())


async def by_maker(cluster, action, release, maker):
    client = OperatorClient(
        cluster.urls, tokens.sign(cluster.maker_keys[maker], "shipper", maker=maker), patience_s=60
    )
    number, share = (await client.channel()).shipping.number, {"release": 1, "trial": NEARLY_ALL}.get(action)
    await client.change_channel(
        Order("approve", number, release[0], share, release[1]) if share else Order(action, number)
    )


async def gets(cluster, maker):
    token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject="p")
    async with Client(cluster.urls, token) as phone:
        await phone.download((release := await phone.release()).target)
        return release.number, (release.target.version, "int8" if release.int8_signature else "average")


@pytest.mark.parametrize("seed", range(3))
async def test_releases_trials_holds_rollbacks_and_retentions(start_cluster, train_round, seed):
    cluster = await start_cluster(aggregator_settings={"commit_interval_s": 0.05, "poll_s": 0.02})
    rng, model, numbers, latest = random.Random(seed), Model(), dict.fromkeys(MAKERS, 0), 0

    async def is_pruned():
        return not (await cluster.operator.deletions({})).versions

    await cluster.operator.release(0)
    for step in range(STEPS):
        if step % 10 == 0:
            for _ in range(3):
                latest = (await train_round(cluster))[0][1].round
            await cluster.operator.change_retention({"versions": rng.choice([2, 2, 5, None])})
            await until(is_pruned)
            for version, _ in {one for own in (model.operators, *model.makers.values()) for one in own.given}:
                await cluster.operator.version(version)
        actions = ["release", "trial", "promote", "rollback"]
        expected, real = model.by_operator, by_operator
        if rng.random() < 0.5:
            actions, expected, real = [*actions, "hold", "follow", "follow"], model.by_maker, by_maker
        release = latest - rng.randrange(2), rng.choice(["average", "int8"])
        if expected(*(asked := (rng.choice(actions), release, rng.choice(MAKERS)))):
            await real(cluster, *asked)
        else:
            with pytest.raises(Refusal):
                await real(cluster, *asked)
        for maker, own in model.makers.items():
            number, got = await gets(cluster, maker)
            assert got == (own.trial or own.given[-1]) and number >= numbers[maker], (step, asked, maker)
            numbers[maker] = number
    assert (await cluster.operator.deletions({})).kept < latest
