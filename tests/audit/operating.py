"""An operator who meddles with training while the faults go on, and the check of the rounds that it ends."""

import asyncio
import itertools
import json

from tests.audit.private import is_spent

TRIES = 5
OPTIMISERS = ["muon", "momentum", "adam", "mean"]
# A phone rests for two rounds after each turn.
BUDGET = {"privacy.epsilon": 40, "privacy.rounds": 300, "privacy.turns": 100, "privacy.layers": 3}


def options(settings):
    return [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]


class Operator:
    def __init__(self, cluster, faults, private_versions):
        self.cluster, self.faults, self.private_versions = cluster, faults, private_versions
        self.phones, self.record, self.rng = faults.phones, faults.record, faults.rng
        self.turns = itertools.count()
        self.stopping = False

    async def command(self, *words, **about):
        """One that fails, as in an outage, may still have taken effect. Its `output` is None."""
        start, words = self.record.now(), [str(word) for word in words]
        output = await self.cluster.command(*words, "--json", check=False)
        about |= {"output": output and json.loads(output), "errors": self.cluster.last_error}
        return self.record.add("command", start=start, words=words, **about)["output"]

    async def change_settings(self, budget=None):
        turn = next(self.turns)
        settings = {"quorum": 2 + turn % 3, "learning.optimiser": OPTIMISERS[turn % 4]}
        words = options(settings | (budget or {"privacy": "off"}))
        while not await self.command("settings", *words, settings=settings | {"private": bool(budget)}):
            await asyncio.sleep(1)

    async def end_round(self):
        """Tries again if the command met an outage, or a round that was closing anyway."""
        for _ in range(TRIES):
            await self.faults.mid_round()
            if output := await self.command("end-round", "--yes"):
                reference = (await self.phones.insist(self.phones.get_version, output["version"]))["reply"]
                if (await self.phones.manifest(reference["manifest"]))["round"]["ended"]:
                    return

    async def revert(self):
        for _ in range(TRIES):
            await self.faults.mid_round()
            if await self.command("revert", self.rng.integers(self.phones.latest), "--wait", 60, "--yes"):
                return

    async def compare(self):
        latest = self.phones.latest
        await self.command("compare", latest, "--against", self.rng.integers(latest))

    async def replace_keys(self):
        await self.command("keys", "replace", "root.pem")

    async def go_private(self):
        await self.change_settings(BUDGET)
        await self.faults.progress(1)
        for _ in range(self.private_versions):
            await self.phones.pick([self.end_round, self.revert, *[lambda: self.faults.progress(1)] * 6])()

    async def work(self):
        """Does everything at least once."""
        acts = [self.compare, self.end_round, self.replace_keys, self.go_private, self.revert]
        for done, act in enumerate(itertools.cycle(acts), 1):
            await act()
            await self.change_settings()
            await self.faults.progress(1 if done <= len(acts) else 3)
            if self.stopping and done >= len(acts):
                return

    async def spend_the_budget(self):
        """Phones go on asking for a while after the last round that it pays for."""
        await self.change_settings(BUDGET | {"privacy.rounds": 2, "privacy.turns": 2})

        async def spent():
            reference = (await self.phones.insist(self.phones.get_latest))["reply"]
            return is_spent(await self.phones.manifest(reference["manifest"]))

        await self.faults.until("the budget to be spent", spent)
        await asyncio.sleep(5)


def check_endings(history, manifests, report):
    """Only an operator ends or reverts a round, each command at most one, and it says what it did."""
    commands = history.commands("end-round", "revert")
    for command in commands:
        if not (output := command["output"]):
            continue
        manifest = manifests[output["version"]]
        if command["words"][0] == "revert":
            holds = manifest["reverted_to"] == output["reverted_to"] == int(command["words"][1])
            report.require(holds, "revert", manifest["reverted_to"], "came of", command)
        else:
            layers = manifest["round"]["layers"]
            facts = {"phones": manifest["round"]["phones"], "unhonoured": []}
            facts["layers_changed"] = sum(layer["applied"] for layer in layers)
            report.require(output | facts == output, "ended", facts, "came of", command)
        report.require(output["version"] > history.version_before(command["start"]), "ended", command)
    for number in range(1, history.last + 1):
        summary, target = manifests[number]["round"], manifests[number]["reverted_to"]
        report.require(not any(layer["lost"] for layer in summary["layers"]), "durable", "lost in", number)
        if target is None and not summary["ended"]:
            continue
        name = "ended" if target is None else "revert"
        report.seen[f"{name} rounds"] += 1
        report.seen[f"{name} rounds with receipts"] += bool(summary["phones"])
        causes = [
            command
            for command in commands
            if (command["output"] or {"version": number})["version"] == number
            and history.version_before(command["start"]) < number
            and (target is None or command["words"][:2] == ["revert", str(target)])
        ]
        if report.require(causes, name, "nobody asked for version", number):
            commands.remove(causes[-1])
    for event in history.answered("unhonoured"):
        report.require(event["reply"] == [], "durable", "only a minority was lost:", event)
