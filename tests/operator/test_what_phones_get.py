"""A random history on real servers agrees with a plain model of what each maker's phones get."""

import asyncio
import copy
import dataclasses
import random
from collections import defaultdict

import pytest

from layerfold.client import Client
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.channels import KEPT, Order
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.weights import identity
from tests.kit.several import play
from tests.storage.rig import until

MAKERS, STEPS = ("maker-0", "maker-1"), 80
PHONES, SHARES = "abcd", (0.25, 0.5, 0.75, 1 - 1e-12)


@dataclasses.dataclass
class Shelf:
    """A release is a version and a precision."""

    given: list
    """To every phone, the newest last."""
    trial: tuple | None = None
    share: float = 1.0

    def give(self, release):
        self.given = [*(one for one in self.given if one != release), release]

    def obey(self, action, release, share):
        """False if that must be refused."""
        if action == "trial" and release[0] != self.given[-1][0]:
            self.trial, self.share = release, share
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
        self.makers[maker].share = self.operators.share
        return True

    def by_operator(self, action, release, maker, share):
        before = set(self.operators.given)
        if not self.operators.obey(action, release, share):
            return False
        self.on_trial = [maker] if action == "trial" else self.on_trial
        withdrawn = before - set(self.operators.given)
        for one in set(MAKERS) - self.held:
            self.makers[one].given = [each for each in self.makers[one].given if each not in withdrawn]
            self.follow(one)
        return True

    def by_maker(self, action, release, maker, share):
        if action == "follow":
            return self.follow(maker)
        own = dataclasses.replace(self.makers[maker], given=self.makers[maker].given[-1 - KEPT :])
        if is_done := own.obey(action, release, share):
            self.makers[maker] = Shelf(own.given[-1 - KEPT :], own.trial, own.share)
            self.held.add(maker)
        return is_done


async def by_operator(cluster, action, release, maker, share):
    if action in ("release", "trial"):
        audience = ([maker], share) if action == "trial" else ()
        return await cluster.operator.release(release[0], *audience, precision=release[1])
    return await (cluster.operator.promote() if action == "promote" else cluster.operator.roll_back())


async def by_maker(cluster, action, release, maker, share):
    client = OperatorClient(
        cluster.urls, tokens.sign(cluster.maker_keys[maker], "shipper", maker=maker), patience_s=60
    )
    number, share = (await client.channel()).shipping.number, {"release": 1, "trial": share}.get(action)
    await client.change_channel(
        Order("approve", number, release[0], share, release[1]) if share else Order(action, number)
    )


async def gets(cluster, maker, name):
    token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=name)
    async with Client(cluster.urls, token) as phone:
        files = (await phone.download((release := await phone.release()).target)).manifest
        precision = "int8" if release.int8_signature else "average"
        return release.number, (release.target.version, precision), identity(files)


class Lots:
    """A phone has one lot for a version, and is in its trial if that is below the share."""

    def __init__(self):
        self.bounds = defaultdict(lambda: (0.0, SHARES[-1]))

    def allow(self, phone, is_in, share):
        low, high = self.bounds[phone]
        low, high = self.bounds[phone] = (low, min(high, share)) if is_in else (max(low, share), high)
        return low < high


@pytest.mark.parametrize("seed", range(3))
async def test_releases_trials_holds_rollbacks_and_retentions(cli, start_cluster, train_round, seed):
    cluster = await start_cluster(aggregator_settings={"commit_interval_s": 0.05, "poll_s": 0.02})
    rng, model, numbers, lots = random.Random(seed), Model(), dict.fromkeys(MAKERS, 0), Lots()
    cli.use(cluster)
    await cli.text("init", "--from=default:0", "--name=other")
    weights = [identity(await cluster.operator.manifest())]

    async def publish(how):
        if how == "round":
            await train_round(cluster)
            weights.append(identity(await cluster.operator.manifest()))
        elif how == "revert":
            await cli.text("revert", older := rng.choice(model.operators.given)[0], "--name=default", "--yes")
            weights.append(weights[older])
        else:
            await play(cluster, "other")
            await cli.text("adopt", "other:latest", "--name=default", "--yes")
            weights.append(identity(await cluster.operator_of("other").manifest()))

    async def is_pruned():
        return not (await cluster.operator.deletions({})).versions

    await cluster.operator.release(0)
    for step in range(STEPS):
        if step % 10 == 0:
            for how in rng.sample(["round", "round", "revert", "adopt"], 3):
                await publish(how)
            latest = len(weights) - 1
            await cluster.operator.change_retention({"versions": rng.choice([2, 2, 5, None])})
            await until(is_pruned)
            for version, _ in {one for own in (model.operators, *model.makers.values()) for one in own.given}:
                await cluster.operator.version(version)
        actions = ["release", "trial", "promote", "rollback"]
        expected, real = model.by_operator, by_operator
        if rng.random() < 0.5:
            actions, expected, real = [*actions, "hold", "follow", "follow"], model.by_maker, by_maker
        release = latest - rng.randrange(2), rng.choice(["average", "int8"])
        if expected(*(asked := (rng.choice(actions), release, rng.choice(MAKERS), rng.choice(SHARES)))):
            await real(cluster, *asked)
        else:
            with pytest.raises(Refusal):
                await real(cluster, *asked)
        for maker, own in model.makers.items():
            answers = await asyncio.gather(*(gets(cluster, maker, name) for name in PHONES))
            for name, (number, got, its_weights) in zip(PHONES, answers, strict=True):
                case = step, asked, maker, name
                assert got in (own.trial, own.given[-1]) and its_weights == weights[got[0]], case
                assert not own.trial or lots.allow(
                    (own.trial[0], maker, name), got == own.trial, own.share
                ), case
                assert number >= numbers[maker], case
                numbers[maker] = number
    lows, highs = zip(*lots.bounds.values(), strict=True)
    assert max(lows) >= 0.5 >= min(highs), "a share must leave out some phones, and take in others"
    assert (await cluster.operator.deletions({})).kept < latest
