"""More than a minority of disks is lost, with no privacy budget to tell the cluster how far it had got."""

import asyncio
from collections import defaultdict

from tests.audit.drills.drill import MAKERS, Drill, check_numbers, one
from tests.audit.drills.readings import read
from tests.audit.private import size_of
from tests.audit.recompute import check_total, sent_layers

# Within seconds of a publication, every storage node has the whole version.
SPREAD_S = 5


class Rescue(Drill):
    """With ledger nodes it loses most blobs first. Then it loses most ledgers, and keeps one that lags."""

    async def run(self):
        await self.init({"privacy": "off"})
        await self.must("keys", "endorse", "root.pem")
        await self.play_round()
        if self.cluster.ledger:
            await self.lose_most_blobs()
        await self.lose_most_ledgers()

    async def lose_most_blobs(self):
        cluster, phones = self.cluster, self.phones
        await asyncio.sleep(SPREAD_S)
        await self.send(6)
        await self.faults.kill(cluster.storage[1:] + cluster.aggregators, "empty")
        self.faults.start(cluster.nodes)
        await self.faults.ready(cluster.aggregators)
        await self.send(4)
        output = await self.must("end-round", "--yes")
        for maker in MAKERS:
            await phones.insist(phones.get_receipts, output["version"], maker, "unhonoured")
        await read(self, "with most blobs lost")
        self.record.add("gave_up", **output)
        await self.play_round()
        await self.faults.ready(cluster.stores)

    async def lose_most_ledgers(self):
        lagging, *lost = self.cluster.voters
        await self.faults.kill([lagging])
        for _ in range(3):
            seen = (await self.play_round())["version"]
        await self.send(3)
        uploads = self.phones.uploads
        await self.declare_lost(lost)
        self.record.add("most_lost")
        await self.faults.ready(self.cluster.aggregators)
        unasked = await self.command("resume", "--without-privacy") or await self.command(
            "end-round", "--yes"
        )
        await self.must("resume", "--without-privacy", "--last-version", seen)
        await self.command("end-round", "--yes")
        for _ in range(4):
            await self.latest()
            await self.play_round()
        await self.invited(seen=seen)
        for upload in uploads:
            if upload["about"]["round"] <= seen:
                await self.phones.insist(self.phones.update, upload)
        self.record.add("rescued", seen=seen, latest=await self.latest(), unasked=unasked)

    @staticmethod
    def check(history, data, report):
        check_numbers(history, report)
        for event in history.ops["rescued"]:
            report.require(event["latest"] > event["seen"] and not event["unasked"], "never_reused", event)
        for first, *later in history.attempts.values():
            for event in later:
                if event["start"] > history.time_of("most_lost") and event["status"] in (200, 404, 409):
                    receipt = one([first, *later], "update", status=200)["reply"]
                    report.require(event["reply"] == receipt, "no_contradiction", receipt, "became", event)
        for event in history.ops["gave_up"]:
            check_unhonoured(event, history, data, report)

    @staticmethod
    def corruptions():
        def use_a_number_again(events, data):
            first = one(events, "version", status=200, version=1)
            events.append(first | {"reply": first["reply"] | {"manifest": "v1-manifest.0"}})

        def invite_to_an_earlier_version(events, data):
            one(events[::-1], "check_in", status=200)["reply"]["base"] = one(events, "version", version=1)[
                "reply"
            ]

        yield from (("never_reused", use_a_number_again), ("never_backward", invite_to_an_earlier_version))


def check_unhonoured(output, history, data, report):
    """Each layer of each receipt is in the total, or else is named to the operator and to its maker."""
    number, named = output["version"], [r for e in history.answered("unhonoured") for r in e["reply"]]
    manifest = history.ops["read"][0]["versions"][number]["manifest"]
    lost = {(receipt["digest"], index) for receipt in named for index in receipt["layers"]}
    printed = {(receipt["digest"], index) for receipt in output["unhonoured"] for index in receipt["layers"]}
    report.require(
        lost and lost == printed, "unhonoured", "makers were told", named, "and the operator", output
    )
    receipts = {e["digest"]: e["reply"] for e in history.answered("update") if e["round"] == number}
    parts = defaultdict(list)
    for digest, receipt in receipts.items():
        for index, entry, arrays in sent_layers(receipt, manifest, history, data, report):
            if (digest, index) not in lost:
                parts[index].append((entry, arrays))
    for index, layer in enumerate(manifest["layout"]["layers"]):
        where, stated = f"version {number} layer {index}", manifest["round"]["layers"][index]
        check_total(where, stated, parts[index], size_of(layer), receipts.values(), report)
        due = sum(place == index for _, place in lost), len(parts[index]) >= manifest["round"]["quorum"]
        report.require((stated["lost"], stated["applied"]) == due, "unhonoured", where, stated, "not", due)
    report.seen["receipts given up"] = len(named)
