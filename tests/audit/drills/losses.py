"""A privacy budget through a leak, restores and the loss of most disks."""

import asyncio
import shutil

from tests.audit.drills.drill import Drill, check_doors, check_numbers, one
from tests.audit.faults import ended
from tests.audit.formats import file_hash
from tests.audit.operating import BUDGET, options
from tests.audit.private import check_account, is_private


class Losses(Drill):
    async def run(self):
        await self.init({"simulated_phones": "true"})
        if self.cluster.namespaces:
            await self.nobody_is_invited("privacy was not chosen")
        await self.must("settings", "--set", "privacy=off")
        await self.must("resume")
        await self.must("keys", "endorse", "root.pem")
        await self.play_round()
        await self.must("backup", "before-the-budget")
        await self.must("settings", *options(BUDGET))
        await self.play_round()
        await self.spend("at first")
        await self.change_the_settings()
        await self.replace_every_key()
        await self.restore_a_private_backup()
        await self.lose_most_disks()
        await self.restore_from_before_the_budget()

    async def spend(self, stage, rounds=2):
        for _ in range(rounds):
            self.last = await self.play_round()
            self.record.add("spent", stage=stage, manifest=self.last)

    async def refused(self, *words):
        self.record.add("refused", words=list(map(str, words)), output=await self.command(*words))

    async def change_the_settings(self):
        (self.cluster.folder / "off.toml").write_text('privacy = "off"\n')
        await self.command("settings", "--settings", "off.toml")
        await self.spend("after a file said off")
        await self.must("settings", "--set", "privacy.delta=1e-9")
        await self.spend("with a smaller delta")

    async def replace_every_key(self):
        cluster, certs = self.cluster, self.cluster.folder / "certs"

        async def secrets():
            info = await self.phones.insist(self.phones.get_info)
            files = {
                str(path.relative_to(certs)): file_hash(path.read_bytes()) for path in certs.rglob("*.key")
            }
            return files | {"manifest_key": info["reply"]["manifest_key"]}

        async def written():
            return running.done() or all(path.read_bytes() != authority for path in copies)

        before, authority, copies = await secrets(), cluster.ca.read_bytes(), list(certs.rglob("ca.crt"))
        stolen = shutil.copytree(certs / "operator", cluster.folder / "stolen")
        await self.send(3)
        number = await self.latest() + 1
        running = asyncio.ensure_future(self.must("keys", "replace-all", "certs", "root.pem", "--yes"))
        await self.faults.until("new folders", written)
        await asyncio.sleep(2)
        for node in cluster.aggregators + cluster.stores:
            await self.faults.terminate(node)
        self.faults.start(cluster.nodes)
        await self.faults.until("keys replace-all", lambda: ended(running))
        running.result()
        await self.connect()
        await self.faults.ready(cluster.nodes)
        manifest = await self.manifest(number)
        self.record.add("spent", stage="the round that replace-all published", manifest=manifest)
        self.record.add("replaced", before=before, after=await secrets(), phones=manifest["round"]["phones"])
        # Each old credential is tried among the new ones, so that nothing else can be what fails.
        for names, words in (
            (("operator.key",), ["status"]),
            (("cluster.crt", "cluster.key"), ["backup", "loot"]),
        ):
            mixed = shutil.copytree(certs / "operator", cluster.folder / f"with-old-{names[0]}")
            for name in names:
                shutil.copy(stolen / name, mixed)
            await self.refused(*words, "--config", mixed / "operator.toml")
        await self.must("resume")
        await self.spend("with new keys")

    async def stays_shut(self, why):
        await self.faults.ready(self.cluster.aggregators)
        await self.refused("resume")
        await self.nobody_is_invited(why)

    async def restore(self, backup):
        await self.send(3)
        await self.start_afresh()
        await self.must("restore", backup)
        await self.stays_shut(f"{backup} was restored")
        await self.refused("keys", "endorse", "root.pem")
        await self.must("keys", "replace", "root.pem")

    async def restore_a_private_backup(self):
        await self.must("backup", "private")
        await self.spend("after the backup", 3)
        await self.restore("private")
        await self.must("resume", "--last-version", self.last["version"], "--yes")
        await self.spend("restored")

    async def lose_most_disks(self):
        """The one ledger that is left lacks the last rounds."""
        lagging, *lost = self.cluster.voters
        await self.faults.kill([lagging])
        await self.spend("while a node was down", 3)
        await self.send(3)
        await self.declare_lost(lost)
        await self.stays_shut("most disks were lost")
        await self.must("resume", "--last-version", self.last["version"], "--yes")
        await self.spend("rescued")

    async def restore_from_before_the_budget(self):
        await self.restore("before-the-budget")
        await self.refused("resume", "--last-version", self.last["version"], "--yes")
        await self.must("settings", *options(BUDGET | {"privacy.delta": 1e-9}))
        await self.must("resume", "--spent", self.last["privacy"]["epsilon"])
        await self.spend("restored from before the budget")

    @staticmethod
    def check(history, data, report):
        check_doors(history, report, "stays_private")
        check_numbers(history, report)
        for event in history.ops["refused"]:
            report.require(event["output"] is None, "stays_private", "it was not refused:", event)
        for event in history.ops["replaced"]:
            same = [name for name, secret in event["before"].items() if event["after"][name] == secret]
            report.require(not same and event["phones"] == 3, "replace_all", same, event["phones"])
            report.seen["secrets replaced"] = len(event["before"])
        before, noise_ids = {"rho": 0, "period": None}, set()
        for event in history.ops["spent"]:
            manifest, account = event["manifest"], event["manifest"]["privacy"]
            if not report.require(is_private(manifest), "stays_private", event["stage"], account):
                continue
            check_account(manifest["version"], account, before, manifest, report)
            carried = (
                account["period"] == before["period"] or account["period"]["rho_before"] >= before["rho"]
            )
            holds = carried and account["rho"] > before["rho"]
            report.require(holds, "only_down", event["stage"], before, "became", account)
            report.require(account["noise_id"] not in noise_ids, "noised", event["stage"], account)
            report.seen["private rounds"] += 1
            noise_ids.add(account["noise_id"])
            before = account
        for event in history.answered("check_in"):
            if event["start"] > history.time_of("spent") and event["reply"]["status"] == "invited":
                budget = event["reply"].get("budget") or {}
                report.require(budget.get("epsilon") == BUDGET["privacy.epsilon"], "stays_private", event)

    @staticmethod
    def corruptions():
        def account(events, stage):
            return one(events, "spent", stage=stage)["manifest"]["privacy"]

        def refund_the_lost_rounds(events, data):
            account(events, "restored")["period"]["rho_before"] = account(events, "after the backup")["rho"]

        def switch_privacy_off(events, data):
            account(events, "restored from before the budget")["private_since"] = None

        def resume_unasked(events, data):
            one(events, "refused", words=["resume"])["output"] = {}

        def invite_with_no_budget(events, data):
            one(events[::-1], "check_in", status=200)["reply"].update(status="invited", budget=None)

        def use_a_lost_rounds_noise(events, data):
            account(events, "rescued")["noise_id"] = account(events, "while a node was down")["noise_id"]

        def keep_the_seal_key(events, data):
            event = one(events, "replaced")
            event["after"]["operator/seal.key"] = event["before"]["operator/seal.key"]

        yield from (("stays_private", f) for f in (switch_privacy_off, resume_unasked, invite_with_no_budget))
        yield from (("only_down", refund_the_lost_rounds), ("noised", use_a_lost_rounds_noise))
        yield "replace_all", keep_the_seal_key
