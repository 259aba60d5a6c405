"""A cluster and a backup that an earlier release wrote, with a round open, come up whole."""

import asyncio
import contextlib

from tests.audit.checker import check_order, check_updates
from tests.audit.drills.drill import Drill, one
from tests.audit.drills.readings import check_sums, counted_in, read
from tests.audit.old_phones import OldPhones, check_old_phones, has_grid, version_of
from tests.audit.operating import BUDGET
from tests.audit.private import record_noise

GOAL = 18
OPEN_ROUND = 3


class Upgrade(Drill):
    """An odd seed crashes the old aggregators where an even one stops them, and is private if it can be."""

    async def run(self):
        cluster = self.cluster
        has_budget = await self.init_old({"goal": GOAL})
        for number in range(1, OPEN_ROUND):
            await self.send(GOAL)
            await self.published(number)
        await self.commits(4)
        await self.must("backup", "backup")
        await read(self, "old")
        await self.commits(3 + len(cluster.storage))
        await self.upgrade()
        await read(self, "upgraded")
        await self.faults.kill(self.faults.minority() + cluster.aggregators, "empty")
        self.faults.start(cluster.aggregators)
        await self.old_client_plays(OPEN_ROUND + 1)
        await self.must("pause")
        last = await self.read_with_noise()

        uploads = self.phones.uploads
        await self.start_afresh()
        await self.must("restore", "backup")
        await self.faults.ready(cluster.aggregators)
        self.phones.uploads = [upload for upload in uploads if upload["about"]["round"] < OPEN_ROUND]
        await read(self, "restored", OPEN_ROUND - 1)
        await self.must("keys", "replace", "root.pem")
        await self.must(
            "resume", *(["--last-version", last, "--yes"] if has_budget else ["--without-privacy"])
        )
        await self.old_client_plays(number := await self.latest() + 1)
        self.record.add("played", phones=(await self.manifest(number))["round"]["phones"])

    async def init_old(self, settings):
        """Returns whether the rounds are private."""
        self.release = self.cluster.release
        self.is_first = version_of(self.release) == "0.1.0"
        # The private tickets of 0.2.0 get no answer. `test_stored_clusters.py` has that release's period.
        has_budget = self.is_odd and version_of(self.release) not in ("0.1.0", "0.2.0")
        settings = settings | {"return_rate": 0.2, "learning.optimiser": "momentum"}
        if has_budget:
            settings["simulated_phones"] = "true"
        if not has_budget and version_of(self.release) not in ("0.1.0", "0.2.0"):
            settings["privacy"] = "off"  # Since 0.3.0 a cluster invites nobody until this is chosen.
        await self.init(settings | (BUDGET if has_budget else {}))
        if not self.is_first:
            await self.must("keys", "endorse", "root.pem")
        return has_budget

    async def read_with_noise(self):
        last = await read(self, "with a minority lost")
        seal_key = bytes.fromhex(self.cluster.config.with_name("seal.key").read_text())
        record_noise(self.record, list(self.phones.manifests.values()), seal_key)
        return last

    async def train(self, invited):
        """Packed where the release can read that, so that its commits are logs."""
        self.phones.lean_share = 0 if self.is_first else 1
        while b'"U8"' in (upload := await super().train(invited))["data"][:2000] and self.is_first:
            self.phones.uploads.remove({"about": upload["about"], "ticket": upload["ticket"]})
        return upload

    async def commits(self, count):
        for _ in range(count):
            await self.send(1)

    async def upgrade(self):
        """The changelog's steps. An odd seed crashes the old aggregators."""
        cluster, faults = self.cluster, self.faults
        logs = {path.name for node in cluster.storage for path in node.disk.glob("blobs/sums/log*")}
        self.record.add("old_logs", count=len(logs), has_grid=has_grid(self.release))
        if self.is_first:
            self.record.add("fixed_rates", last=OPEN_ROUND - 1)
        if self.is_odd:
            await faults.kill(cluster.aggregators)
        nodes = [*cluster.aggregators, *cluster.storage]
        await asyncio.gather(*(faults.terminate(node) for node in nodes if node.running))
        cluster.release = None
        await cluster.certs()
        for node in nodes:
            node.release = None
        faults.start(nodes)
        await faults.ready(nodes)
        if self.is_first:
            await self.must("keys", "endorse", "root.pem")

    async def old_client_plays(self, until_version):
        playing = asyncio.ensure_future(OldPhones(self.phones, self.cluster.ca, self.release, 100).play())
        await self.published(until_version)
        playing.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await playing

    @staticmethod
    def check(history, data, report):
        readings = {event["stage"]: event for event in history.ops["read"]}
        if not report.require(history.ops["played"], "progress", "the drill did not end"):
            return
        old, final = readings["old"], readings["with a minority lost"]
        for stage, reading in readings.items():
            for number, version in enumerate(reading["versions"]):
                is_sound = all(name.endswith(f".{got}") for name, got in version["files"].items())
                is_same = number >= OPEN_ROUND or keeps(old["versions"][number], version)
                report.require(is_sound and is_same, "whole", "version", number, stage)
            for event in history.answered("update"):
                if event["end"] < reading["end"] and (stage != "restored" or event["round"] < OPEN_ROUND):
                    now = reading["receipts"].get(event["digest"])
                    report.require(keeps(event["reply"], now), "whole", stage, event["reply"], "became", now)
        history.last = len(final["versions"]) - 1
        history.counted = counted_in(final, report)
        stopped_at = history.ops["old_logs"][0]["end"]
        by_the_old = {event["digest"] for event in history.answered("update") if event["end"] < stopped_at}
        check_sums(final, history, data, report, () if history.ops["old_logs"][0]["has_grid"] else by_the_old)
        events = history.ops["old_phone"]
        history.ops["old_phone"] = [event for event in events if event["end"] < final["end"]]
        check_old_phones(history, report)
        failures = [event for event in events if event["outcome"] in ("error", "crash")]
        report.require(history.ops["played"][0]["phones"] >= GOAL and not failures, "old_phones", failures)
        report.seen["logs of the old release"] = history.ops["old_logs"][0]["count"]

    @staticmethod
    def corruptions():
        def forget_a_receipt_of_the_open_round(events, data):
            digest = one(events, "update", status=200, round=OPEN_ROUND)["digest"]
            del one(events, "read", stage="upgraded")["receipts"][digest]

        def restore_other_weights(events, data):
            files = one(events, "read", stage="restored")["versions"][1]["files"]
            files[next(iter(files))] = "0"

        def drop_the_old_logs(events, data):
            version = one(events, "read", stage="with a minority lost")["versions"][OPEN_ROUND]
            version["manifest"]["round"]["layers"][5]["phones"] -= 1

        def leave_a_receipt_out(events, data):
            one(events, "read", stage="with a minority lost")["versions"][OPEN_ROUND]["lists"][0].clear()

        yield from (("whole", forget_a_receipt_of_the_open_round), ("whole", restore_other_weights))
        yield from (("totals", drop_the_old_logs), ("exactly_once", leave_a_receipt_out))


class BusyUpgrade(Upgrade):
    """Phones of every habit, and the old release's client, never stop. The servers do, in mid-round."""

    async def run(self):
        cluster, settings = self.cluster, {"goal": 60, "deadline_s": 6, "phone_s": 3}
        await self.init_old(settings)
        phones, faults = self.phones, self.faults
        phones.names = 1000  # Under a budget, a phone rests between its turns.
        async with asyncio.TaskGroup() as group:
            jobs = [*(phones.play() for _ in range(30)), *map(phones.watch, phones.urls)]
            jobs.append(OldPhones(phones, cluster.ca, self.release, 100).play())
            tasks = list(map(group.create_task, jobs))
            await faults.progress()
            await faults.until("15 receipts in an open round", self.is_mid_round, pause_s=0.02)
            await self.upgrade()
            await faults.progress()
            await faults.at_a_receipt()
            await faults.kill(faults.minority() + cluster.aggregators, "empty")
            faults.start(cluster.aggregators)
            await faults.progress()
            for task in tasks:
                task.cancel()
        await self.must("pause")
        await self.must("end-round", "--yes")
        self.record.add("reading")
        self.record.add("last_version", version=await self.read_with_noise())

    async def is_mid_round(self):
        answers = (e for e in self.record.events if e["op"] == "update" and e["status"] == 200)
        return len({event["digest"] for event in answers if event["round"] > self.phones.latest}) >= 15

    @staticmethod
    def check(history, data, report):
        if not report.require(history.last, "progress", "the drill did not end"):
            return
        check_order(history, report)
        check_updates(history, report)
        check_sums(history.ops["read"][0], history, data, report)
        check_old_phones(history, report)
        report.seen["receipts of the round that was open"] = len(_in_the_open_round(history.events))

    @staticmethod
    def corruptions():
        def lose_a_receipt_of_the_open_round(events, data):
            lost = _in_the_open_round(events)[0]
            listed = one(events, "receipts", status=200, version=lost["round"], maker=lost["maker"])
            listed["reply"] = [each for each in listed["reply"] if each["phone"] != lost["phone"]]

        def change_the_open_rounds_total(events, data):
            receipt = _in_the_open_round(events)[0]
            layers = one(events, "read")["versions"][receipt["round"]]["manifest"]["round"]["layers"]
            layers[receipt["layers"][0]["layer"]]["phones"] += 1

        yield from (
            ("exactly_once", lose_a_receipt_of_the_open_round),
            ("totals", change_the_open_rounds_total),
        )


def _in_the_open_round(events):
    """The receipts of the last round in which the old release gave any."""
    before = events[: events.index(one(events, "old_logs"))]
    receipts = {e["digest"]: e["reply"] for e in before if e["op"] == "update" and e["status"] == 200}
    last = max(receipt["round"] for receipt in receipts.values())
    return [receipt for receipt in receipts.values() if receipt["round"] == last]


def keeps(old, new):
    """Records only gain fields."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(keeps(value, new.get(name)) for name, value in old.items())
    if isinstance(old, list):
        return isinstance(new, list) and len(old) == len(new) and all(map(keeps, old, new))
    return old == new
