"""The demo: phones train the stand-in through a real cluster while things go wrong."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, aclosing
from dataclasses import dataclass, replace
from pathlib import Path

import psutil
import torch

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.demo.story import Story, checks
from layerfold.sim.demo.view import View
from layerfold.sim.fleet import Fleet, FleetSettings, Outcome
from layerfold.sim.phones.clients import masking
from layerfold.sim.phones.population import Phone, Population, makers_for
from layerfold.sim.standin import model as standin
from layerfold.sim.standin.scores import StandInEvaluator
from layerfold.sim.standin.trainers import open_source

_PATIENCE_S = 1800


@dataclass(frozen=True)
class Script:
    shape: standin.Shape
    rounds: int
    goal: int
    held_out_sequences: int
    most_workers: int
    rate: float
    """An untrained model cannot be harmed, and a few rounds are too few for layers to find their rates."""
    holders: int = 0


FULL = Script(standin.Shape(), rounds=5, goal=24, held_out_sequences=8, most_workers=4, rate=15)
QUICK = Script(
    standin.Shape(width=32, blocks=6, words=64),
    rounds=3,
    goal=24,
    held_out_sequences=32,
    most_workers=1,
    rate=2,
)
SCRIPTS = {  # By `--quick` and `--masked`. A bucket takes ten phones of one maker on one layer.
    (False, False): FULL,
    (True, False): QUICK,
    (False, True): replace(QUICK, rounds=4, goal=400, most_workers=4, holders=9),
    (True, True): replace(QUICK, goal=120, most_workers=2, holders=9),
}


async def run(directory: Path, script: Script) -> bool:
    """Play the script, show what happens, and say whether every check passed."""
    torch.set_num_threads(1)
    story = Story()
    with View(script.rounds, script.goal) as view:
        view.doing("Starting the cluster")
        try:
            async with (
                asyncio.timeout(_PATIENCE_S),
                LocalCluster(
                    directory, aggregator_settings={"commit_interval_s": 0.5}, holders=script.holders
                ) as cluster,
            ):
                await _Demo(cluster, script, story, view).play()
                view.doing("Stopping the cluster")
        except TimeoutError:
            raise LayerfoldError(f"the demo did not finish in {_PATIENCE_S} s") from None
    results = checks(story)
    view.ending(story, results)
    return all(check.passed for check in results)


class _Demo:
    def __init__(self, cluster: LocalCluster, script: Script, story: Story, view: View) -> None:
        self._cluster, self._script, self._story, self._view = cluster, script, story, view
        self._counted: dict[int, int] = {}
        self._started_in_round_2 = 0
        self._time_to_kill, self._killed = asyncio.Event(), asyncio.Event()

    async def play(self) -> None:
        cluster, script, view = self._cluster, self._script, self._view
        model = standin.checkpoint(standin.StandIn(script.shape))
        learning = LearningSettings(rate=script.rate)
        settings = RoundSettings(
            goal=script.goal,
            quorum=2,
            quorum_wait_s=0,
            invite_s=0,
            return_rate=0.2,
            learning=learning,
            masks=MaskSettings() if script.holders else "off",
        )
        self._population = Population(layers=script.shape.blocks, makers=makers_for(settings))
        await cluster.init(model, settings)
        view.started(cluster, model, settings)
        del model
        workers = min(script.most_workers, _cores())
        async with AsyncExitStack() as stack:
            self._source = await stack.enter_async_context(open_source(self._population, workers))
            observer = await stack.enter_async_context(Client(cluster.urls, cluster.operator_token))
            evaluator = StandInEvaluator(cluster.operator, observer, sequences=script.held_out_sequences)
            view.doing("Scoring the untrained model")
            self._story.evaluations.append(await evaluator.evaluate(0))
            view.scored(self._story.evaluations[0], None)
            view.counted(1, 0)
            upload_late = await self._straggler(stack)

            plan = FleetSettings(workers=workers + 1)
            fleet = Fleet(
                cluster.urls, cluster.maker_keys, self._population, self, plan, None, self._saw, cluster.seats
            )
            async for report in await stack.enter_async_context(aclosing(fleet.rounds(script.rounds))):
                self._story.reports.append(report)
                self._story.evaluations.append(await evaluator.evaluate(report.manifest.version))
                view.scored(self._story.evaluations[-1], report)
                if report.manifest.version == 1:
                    await upload_late()
                    await self._kill_the_leader()
                if report.manifest.version == 2:
                    await asyncio.gather(*(node.start(wait=False) for node in cluster.aggregators))
                    view.event("Started the killed aggregator again.")
            view.on_phones((await cluster.status()).scores, self._story.evaluations)

    async def update(self, phone: Phone, invitation: Invitation, client: Client) -> bytes:
        """Round 2's last phones wait for the kill, so that it falls mid-round on a machine of any speed."""
        if invitation.round == 2:
            self._started_in_round_2 += 1
            if self._started_in_round_2 > self._script.goal * 3 // 4:
                await self._killed.wait()
        return await self._source.update(phone, invitation, client)

    def _saw(self, outcome: Outcome) -> None:
        if outcome.receipt:
            counted = self._counted[outcome.round] = self._counted.get(outcome.round, 0) + 1
            self._view.counted(outcome.round, counted)
            if outcome.round == 2 and counted >= self._script.goal // 4:
                self._time_to_kill.set()

    async def _kill_the_leader(self) -> None:
        """It dies with part of round 2 committed, and more of it to come."""
        await self._time_to_kill.wait()
        leaders = [each.name for each in (await self._cluster.status()).aggregators if each.leader]
        victim = max(self._cluster.aggregators, key=lambda node: node.name in leaders)
        self._story.killed_at = time.time()
        await asyncio.gather(*(node.kill() for node in (victim, *self._cluster.holders[:1])))
        self._killed.set()
        role = ", the leader," if victim.name in leaders else ""
        self._view.event(f"Killed {victim.name}{role} with SIGKILL in the middle of round 2.")
        for holder in self._cluster.holders[:1]:
            self._view.event(f"Killed {holder.name} too, for good.")

    async def _straggler(self, stack: AsyncExitStack) -> Callable[[], Awaitable[None]]:
        """Let a phone train for round 1 now. It uploads when the result is called."""
        phone = self._population.phone(0)
        key = self._cluster.maker_keys[phone.maker]
        token = tokens.sign(key, "phone", maker=phone.maker, subject="straggler", valid_s=2 * _PATIENCE_S)
        own = masking(self._cluster.seats, key, phone.maker, "straggler")
        client = await stack.enter_async_context(Client(self._cluster.urls, token, masking=own))
        invitation = await client.invitation(phone.profile)
        body = await self._source.update(phone, invitation, client)

        async def upload() -> None:
            try:
                await client.upload(invitation, body)
            except Refusal as refusal:
                self._story.late_refusal = refusal.problem
                self._view.event(f"A phone came back late with its update for round 1. Refused, {refusal}.")

        return upload


def _cores() -> int:
    process = psutil.Process()
    return len(process.cpu_affinity()) if hasattr(process, "cpu_affinity") else os.cpu_count() or 1
