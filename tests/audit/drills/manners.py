"""Pauses, commands that must ask first, and phones that keep asking."""

import asyncio
import statistics
from collections import Counter

from tests.audit.drills.drill import MAKERS, Drill, check_doors, one
from tests.audit.operating import options

DEADLINE_S = 25
PACED = {"goal": 30, "invite_s": 4, "deadline_s": 8, "phone_s": 2, "return_rate": 1}
POLITE, NAGGING, PACED_ROUNDS = 500, 15, 12
# Heartbeats carry the round's clock, so a new leader may be this far off.
CLOCK_SLACK_S = 1.5


class Manners(Drill):
    async def run(self):
        await self.init({"privacy": "off"})
        await self.play_round()
        await self.ship_unasked()
        await self.pause()
        await self.nag()

    async def state(self):
        shown = await asyncio.gather(*(self.must(word) for word in ("release", "retention", "settings")))
        return [*shown, await self.latest()]

    async def unasked(self, *commands):
        before = await self.state()
        outputs = await asyncio.gather(*(self.command(*words) for words in commands))
        self.record.add("unasked", words=commands, outputs=outputs, before=before, after=await self.state())

    async def ship_unasked(self):
        await self.must("release", 1)
        await self.play_round()
        await self.must("release", 2, "--share", 0.5)
        await self.must("compare", "trial")
        await self.unasked(["promote"])
        for _ in range(2):
            uploads = []
            for _ in range(12):
                scores = {f"score.{n}": f"{3 + n + self.rng.random() / 10:09.6f} 00.1 00.2" for n in (1, 2)}
                uploads.append(await self.phones.train(await self.invited(), layers=[5], scores=scores))
            await asyncio.gather(*map(self.phones.deliver, uploads))
            await self.must("end-round", "--yes")
        await self.must("pin", 3)
        await self.unasked(["promote"], ["release", 2], ["release", 2, "--share", 0.9], ["revert", 1])
        retentions = ["retention", "--versions", 2], ["retention", "--receipt-days", 0.00001]
        await self.unasked(*retentions, ["settings", "--set", "learning.rate=20"])
        await self.must("promote", "--yes")
        await self.must("unpin", 3)
        await self.must("pin", 0)
        await self.must("retention", "--versions", 2, "--yes")
        await self.unasked(["unpin", 0])

    async def pause(self):
        """Past the deadline, in a round that has its quorum. An odd seed also kills every aggregator."""
        await self.must("settings", "--set", f"deadline_s={DEADLINE_S}")
        await self.play_round()
        await self.send(2)
        before = await self.invited()
        await self.must("pause")
        paused_at = self.record.now()
        await self.nobody_is_invited("paused")
        await asyncio.sleep(DEADLINE_S / 2)
        if self.is_odd:
            await self.faults.bounce_aggregators()
        await asyncio.sleep(DEADLINE_S / 2 + 2)
        paused_s, version = self.record.now() - paused_at, await self.latest()
        await self.must("resume")
        after = await self.invited()
        upload = await self.train(before)
        await self.phones.deliver(upload)
        answer = await self.phones.insist(self.phones.update, upload)
        self.record.add(
            "paused", paused_s=paused_s, version=version, before=before, after=after, answer=answer
        )

    async def nag(self):
        async def live(name, is_polite):
            await asyncio.sleep(self.rng.uniform(0, 30) * is_polite)
            maker = self.phones.pick(MAKERS)
            while True:
                event = await self.phones.insist(self.phones.check_in, maker, name)
                if (reply := event["reply"])["status"] == "invited":
                    await self.phones.deliver(await self.train(event))
                    wait_s = reply["next_check_in_s"] - (self.record.now() - event["end"])
                else:
                    wait_s = self.rng.uniform(reply["after_s"], reply["before_s"])
                await asyncio.sleep(wait_s if is_polite else 0.2)

        await self.must("settings", *options(PACED))
        await self.play_round()
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(live(f"polite-{i}", True)) for i in range(POLITE)]
            tasks += [group.create_task(live(f"nagging-{i}", False)) for i in range(NAGGING)]
            tasks += [group.create_task(self.phones.watch(self.phones.urls[0]))]
            for _ in range(PACED_ROUNDS):
                await self.faults.progress(1)
            for task in tasks:
                task.cancel()
        self.record.add("nagged", aggregators=len(self.cluster.aggregators))

    @staticmethod
    def check(history, data, report):
        check_doors(history, report, "pause")
        for event in history.ops["unasked"]:
            report.require(
                not any(event["outputs"]) and event["before"] == event["after"], "asks_first", event
            )
            report.seen["commands refused unasked"] += len(event["outputs"])
        for event in history.ops["paused"]:
            before, after = event["before"]["reply"], event["after"]["reply"]
            ran_s = event["after"]["end"] - event["before"]["start"] - event["paused_s"]
            holds = (
                event["version"] + 1 == before["round"] == after["round"] and event["answer"]["status"] == 200
            )
            holds &= after["deadline_s"] >= before["deadline_s"] - ran_s - CLOCK_SLACK_S
            report.require(holds, "pause", "it ran for", ran_s, event)
        for event in history.ops["nagged"]:
            turns = Counter(
                phone for _, phone in {(e["round"], e["phone"]) for e in history.answered("update")}
            )
            polite = statistics.mean(turns[f"polite-{i}"] for i in range(POLITE))
            nagging = statistics.mean(turns[f"nagging-{i}"] for i in range(NAGGING))
            report.seen.update(
                {"turns of a polite phone": round(polite, 2), "of one that nags": round(nagging, 2)}
            )
            report.require(nagging <= 2 * event["aggregators"], "nagging", nagging, "turns against", polite)

    @staticmethod
    def corruptions():
        def ship_unasked(events, data):
            one(events, "unasked")["outputs"][0] = {"number": 3}

        def refuse_and_ship(events, data):
            one(events, "unasked")["after"][0]["trial"] = None

        def invite_in_a_pause(events, data):
            one(events, "closed_doors")["answers"].append("invited")

        def run_the_deadline_in_a_pause(events, data):
            one(events, "paused")["after"]["reply"]["deadline_s"] = 0

        def reward_nagging(events, data):
            event = one(events, "update", status=200)
            events += [
                event | {"phone": f"nagging-{i}", "round": n} for i in range(NAGGING) for n in range(8)
            ]

        yield from (
            ("asks_first", ship_unasked),
            ("asks_first", refuse_and_ship),
            ("pause", invite_in_a_pause),
        )
        yield from (("pause", run_the_deadline_in_a_pause), ("nagging", reward_nagging))
