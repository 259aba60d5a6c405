"""Plays commands over several models, and keeps its own tally of what each has spent."""

import uuid

from layerfold.privacy.accounting import epsilon_of, rho_of
from layerfold.sim.chaos.checker.privacy import worst_rho
from tests.kit.rescues import forgotten
from tests.kit.several import overview, play

STEPS, DELTA, SLACK = 25, 1e-7, 1 + 1e-6
BUDGET = {"epsilon": 8, "rounds": 10, "turns": 10, "layers": 2}


class History:
    """A model owes every cost that has gone into its weights, or into a namesake's."""

    def __init__(self, cli, cluster, rng):
        self.cli, self.cluster, self.rng, self.done = cli, cluster, rng, []
        self.costs, self.owed, self.live, self.stated = [], {"default": set()}, ["default"], {}

    def tally(self, name):
        return sum(self.costs[at] for at in self.owed[name])

    def incur(self, name, rho):
        self.owed[name].add(len(self.costs))
        self.costs.append(rho)

    async def train(self, name):
        operator = self.cluster.operator_of(name)
        if self.stated.get(name, 0) > 0.98 * rho_of(8, DELTA):
            return
        await play(self.cluster, name)
        spent = (await operator.manifest()).privacy
        earlier = worst_rho(spent.period, spent.rounds - 1) if spent.rounds > 1 else 0
        self.incur(name, worst_rho(spent.period, spent.rounds) - earlier)

    async def declare(self, name):
        epsilon = self.rng.uniform(1, 6)
        await self.cli.text("settings", f"--name={name}", f"--set=privacy.spent_at_least={epsilon}")
        self.incur(name, max(0, rho_of(epsilon, DELTA) - self.stated.get(name, 0)))

    async def switch_off_and_on(self, name):
        for privacy in "off", BUDGET:
            await self.cluster.operator_of(name).change_settings({"privacy": privacy})

    async def adopt(self, name):
        if others := [other for other in self.live if other != name]:
            source = self.rng.choice(others)
            refusal, _ = await self.cli.run("adopt", f"{source}:latest", f"--name={name}", "--yes")
            assert not refusal or "over its budget" in refusal
            self.owed[name] |= set() if refusal else self.owed[source]

    async def revert(self, name):
        await self.cli.text("revert", 0, f"--name={name}", "--yes")

    async def copy(self, name):
        if free := [other for other in ("de", "fr") if other not in self.live]:
            await self.cli.text("init", f"--from={name}:latest", f"--name={free[0]}")
            self.owed[free[0]] = self.owed.get(free[0], set()) | self.owed[name]
            self.live.append(free[0])

    async def delete(self, name):
        if name != "default":
            await self.cli.text("models", "delete", name, "--yes")
            self.live.remove(name)

    async def lose_rounds(self, name):
        """Returns the highest version of each model, as an operator finds it in the logs."""
        for _ in range(2):
            await self.train(name)
            await self.check()
        return {one: (await self.cluster.operator_of(one).version()).version for one in self.live}

    async def resume(self, highest):
        for name, version in highest.items():
            word = "resume", f"--name={name}", f"--last-version={version}", "--yes"
            if refusal := (await self.cli.run(*word))[0]:
                assert "--spent" in refusal
                await self.cli.text(*word, f"--spent={epsilon_of(self.stated[name], DELTA)}")

    async def restore(self, name, start_cluster):
        await self.cli.text("backup", "safe")
        highest = await self.lose_rounds(name)
        await self.start_from_the_backup(start_cluster)
        await self.resume(highest)

    async def start_from_the_backup(self, start_cluster):
        for node in self.cluster.aggregators + self.cluster.storage:
            await node.kill()
        keys, self.cluster = self.cluster.maker_keys, await start_cluster(checkpoint=None)
        self.cluster.maker_keys = keys
        self.cli.use(self.cluster)
        await self.cli.text("restore", "safe")
        await self.cluster.ready()

    async def rescue(self, name, start_cluster):
        async with forgotten(self.cli, self.cluster, its_id=uuid.uuid4().hex):
            highest = await self.lose_rounds(name)
        await self.resume(highest)

    async def play(self, steps):
        usual = [self.train, self.adopt, self.copy] * 2
        for _ in range(steps):
            await self.take(
                self.rng.choice([*usual, self.declare, self.switch_off_and_on, self.revert, self.delete])
            )

    async def take(self, step, *more):
        self.done.append((step.__name__, name := self.rng.choice(self.live)))
        await step(name, *more)
        await self.check()

    async def check(self):
        found = await overview(self.cli)
        now = {row["name"]: rho_of(row["epsilon"] or 0, DELTA) for row in found["models"]}
        for name in self.live:
            assert self.tally(name) / SLACK <= now[name] <= rho_of(8, DELTA) * SLACK, (name, self.done)
        now["all models"] = rho_of(found["privacy"]["epsilon"], DELTA)
        assert sum(self.costs) <= now["all models"] * SLACK, self.done
        assert all(self.stated.get(name, 0) <= rho * SLACK for name, rho in now.items()), self.done
        self.stated |= now
