"""What is kept and given back, through damaged disks, a revert and a backup."""

import asyncio
import json
import re
import shutil

from tests.audit.drills.drill import MAKERS, Drill, check_expected, one
from tests.audit.drills.readings import read
from tests.audit.drills.rescue import SPREAD_S

ROUNDS, SHARE, ASKERS = 6, 0.3, 600
SCRUB_S = 5


def flip(path, place):
    with path.open("r+b") as file:
        file.seek(place)
        byte = file.read(1)[0]
        file.seek(place)
        file.write(bytes([byte ^ 1]))


class Keeping(Drill):
    async def run(self):
        await self.init({"privacy": "off"})
        await self.must("keys", "endorse", "root.pem")
        await self.train_and_revert()
        await self.check_receipts()
        await self.try_on_a_share()
        self.last = await read(self, "at first")
        await self.start_a_twin()
        await self.damage_versions()
        await self.damage_ledgers()
        await self.restore_a_busy_backup()
        self.record.add("finished")

    async def train_and_revert(self):
        prices = {}
        for number in range(1, ROUNDS + 3):
            prices[number] = (await self.invited(MAKERS[0]))["reply"]["prices"]
            await (self.must("revert", 2, "--yes") if number == ROUNDS + 1 else self.play_round(6))
        rounds = {number: (await self.manifest(number))["round"]["layers"] for number in prices}
        clips = {number: [layer["clip"] for layer in layers] for number, layers in rounds.items()}
        for name, values in (("prices", prices), ("clips", clips)):
            self.expect("revert", f"{name} had moved", True, values[ROUNDS + 1] != values[3])
            self.expect("revert", f"{name} go back", values[3], values[ROUNDS + 2])

    async def check_receipts(self):
        maker, folder = MAKERS[0], self.cluster.folder
        where = "--server", self.phones.urls[0], "--ca", self.cluster.ca
        await self.must("receipts", 2, "--maker", maker, "--key", f"{maker}.pem", *where, "--proof", "2.json")
        mine = [u for u in self.phones.uploads if (u["about"]["round"], u["about"]["maker"]) == (2, maker)]
        held = [(await self.phones.insist(self.phones.update, upload))["reply"] for upload in mine]
        for case, change, root in (
            ("as given", {}, "root"),
            ("with other examples", {"examples": 10**6}, "root"),
            ("of a phone that was not counted", {"phone": "stranger", "signature": None}, "root"),
            ("under another root", {}, maker),
        ):
            first = {name: value for name, value in (held[0] | change).items() if value is not None}
            (folder / "held.jsonl").write_text("\n".join(map(json.dumps, [first, *held[1:]])))
            output = await self.command(
                "check-receipts", "2.json", "held.jsonl", "--root-key", f"{root}.pem.pub"
            )
            self.expect("check_receipts", case, case == "as given", output is not None)

    async def try_on_a_share(self):
        async def target(index):
            token = self.phones.token(MAKERS[index % len(MAKERS)], f"asks-{index}")
            event = await self.phones.insist(self.phones.call, "release", "GET", "/v1/release", token)
            return event["reply"]["target"]["version"]

        await self.must("release", 1)
        await self.must("release", 3, "--share", SHARE)
        targets = [await asyncio.gather(*map(target, range(first, ASKERS, 20))) for first in range(20)]
        self.record.add("tried", phones=sum(some.count(3) for some in targets))

    async def with_cold_aggregators(self, stage):
        await self.faults.kill(self.cluster.aggregators, "empty")
        self.faults.start(self.cluster.aggregators)
        await self.faults.ready(self.cluster.aggregators)
        await read(self, stage, self.last)

    async def start_a_twin(self):
        """A host that was given another's folder by mistake."""
        real, twin = self.cluster.voters[-1], self.cluster.new_node("storage")
        twin.config = real.config
        twin.options = ["--listen", f"{twin.host}:7400", "--data-dir", self.cluster.folder / "twin"]

        async def has_decided():
            return twin.logged("etcd_started") or "another node answers" in twin.log.read_text()

        twin.start()
        await self.faults.until("the twin to refuse", has_decided)
        await self.play_round()
        await twin.kill()
        self.expect("twin", "its starts of etcd", [], twin.logged("etcd_started"))
        self.expect("twin", "the real node's troubles", [], real.logged("etcd_stopped", "ledger_set_aside"))

    async def damage_versions(self):
        """Every file of a minority, twice. Nothing reads the second lot, so only the scrub can mend it."""
        faults, nodes = self.faults, self.cluster.storage
        damaged = nodes[: len(nodes) // 2]

        def damage():
            paths = [p for node in damaged for p in node.disk.glob("blobs/v*/*") if p.stat().st_size]
            sound = {path: path.read_bytes() for path in paths}
            for path, content in sound.items():
                flip(path, int(self.rng.integers(len(content))))
            self.record.add("damaged_files", count=len(sound))
            return sound

        async def mended():
            return all(path.exists() and path.read_bytes() == content for path, content in sound.items())

        await asyncio.sleep(SPREAD_S)
        sound = damage()
        await self.with_cold_aggregators("with a minority's versions damaged")
        for node in damaged:
            await faults.terminate(node)
            node.config.write_text(f"scrub_interval_s = {SCRUB_S}\n{node.config.read_text()}")
            node.start()
            await faults.ready([node])
        await faults.until("the files to be mended", mended)
        sound = damage()
        await faults.until("the scrub to mend the files", mended)

    async def damage_ledgers(self):
        """A stopped minority's ledger names other manifests, or has noise in it. It then has to serve."""
        faults, voters = self.faults, self.cluster.voters
        count = len(voters) // 2
        for kind in ("names", "noise"):
            for node in voters[:count]:
                await faults.terminate(node)
                path = next(node.disk.glob("etcd/**/snap/db"))
                content = path.read_bytes()
                places = [found.end() for found in re.finditer(rb"-manifest\.", content)]
                places = places if kind == "names" else self.rng.integers(len(content), size=300).tolist()
                for place in places:
                    flip(path, place)
                self.expect("whole", f"the ledger has {kind} to damage", True, bool(places))
            faults.start(voters)
            await faults.ready(voters)
            await faults.kill(voters[-count:])
            await self.with_cold_aggregators(f"with a minority's ledgers damaged: {kind}")
            await self.play_round()
            faults.start(voters)
            await faults.ready(voters)

    async def restore_a_busy_backup(self):
        """It is taken while rounds run, with a minority down."""
        folder, uploads = self.cluster.folder, list(self.phones.uploads)
        await self.faults.kill(self.faults.minority())
        backing_up = asyncio.ensure_future(self.must("backup", "backup"))
        while not backing_up.done():
            await self.play_round()
        backing_up.result()
        await self.start_afresh()
        files = [path for path in (folder / "backup").rglob("*") if path.is_file()]
        for kind in ("weights", "manifest", "receipts", "backup-"):
            shutil.copytree(folder / "backup", folder / kind)
            path = self.phones.pick([path for path in files if kind in path.name])
            flip(folder / kind / path.relative_to(folder / "backup"), path.stat().st_size // 2)
            for more in (["--check"], []):
                self.expect(
                    "backup", f"damaged {kind} {more}", None, await self.command("restore", kind, *more)
                )
        await self.must("restore", "backup")
        await self.faults.ready(self.cluster.aggregators)
        self.phones.uploads = uploads
        await read(self, "restored", self.last)
        shipped = await self.phones.insist(self.phones.get_release)
        self.expect("backup", "the release after a restore", "not_found", shipped.get("Layerfold-Reason"))

    @staticmethod
    def check(history, data, report):
        check_expected(history, report)
        for event in history.ops["tried"]:
            deviation = (ASKERS * SHARE * (1 - SHARE)) ** 0.5
            report.require(abs(event["phones"] - ASKERS * SHARE) < 5 * deviation, "trial", event)
        report.seen["files damaged"] = sum(event["count"] for event in history.ops["damaged_files"])
        for reading in history.ops["read"]:
            first = history.ops["read"][0]
            holds = reading["versions"] == first["versions"]
            holds &= reading["receipts"] | first["receipts"] == reading["receipts"]
            holds &= all(n.endswith(f".{got}") for v in reading["versions"] for n, got in v["files"].items())
            report.require(holds, "whole", reading["stage"])

    @staticmethod
    def corruptions():
        def serve_a_damaged_file(events, data):
            files = one(events, "read", stage="with a minority's versions damaged")["versions"][1]["files"]
            files[next(iter(files))] = "0"

        def restore_without_a_receipt(events, data):
            del one(events, "read", stage="restored")["receipts"][one(events, "update", status=200)["digest"]]

        def try_on_half(events, data):
            one(events, "tried")["phones"] = ASKERS // 2

        yield from (
            ("whole", serve_a_damaged_file),
            ("whole", restore_without_a_receipt),
            ("trial", try_on_half),
        )
