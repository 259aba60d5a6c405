"""Budgets that are refused, required by an app, spent, raised, and carried into another cluster."""

import asyncio
import os
import secrets
from collections import defaultdict

import numpy as np

from tests.audit.drills.drill import MAKERS, PATIENT, Drill, check_doors, check_expected, one
from tests.audit.operating import options
from tests.audit.private import check_account, is_private, is_spent

SOUND = {"privacy.epsilon": 8, "goal": 5000, "fleet": 2_000_000}
USELESS = {"fleet": 0}, {"goal": 520}, {"fleet": 100_000}, {"privacy.delta": 1e-6}
# With one turn, a few scores are enough for a point.
SCORED_ROUNDS, SCORERS = 60, 20
SCORED = {"privacy.epsilon": 20, "privacy.rounds": SCORED_ROUNDS + 2, "privacy.turns": 1, "privacy.layers": 2}
SCORE = {"loss": 3.0, "top1": 0.5, "top3": 0.5}
# A loss is cut to this around the last point, widened by that point's margin.
LOSS_REACH = 3.0
# Sound noise reads 0.98 +/- 0.08, from 170 points.
SAMPLING_SLACK = 1.25
# The most that one more phone can send.
OUTLIER = {"loss": 5.5, "top1": 1.0, "top3": 1.0}
# Over four standard errors of a variance from 170 points.
JOINT_SLACK = 1.5


class Budgets(Drill):
    async def run(self):
        await self.init({"privacy": "off"})
        await self.must("keys", "endorse", "root.pem")
        self.expect("required", "no budget", "NotPrivate", await self.requiring(50))
        if self.cluster.namespaces:
            await self.refuse_the_useless()
        await self.must("settings", *options(PATIENT | SCORED | {"simulated_phones": "true"}))
        self.expect("required", "counted with no budget", 0, (await self.play_round(0))["round"]["phones"])
        self.expect("required", "a looser epsilon", "NotPrivate", await self.requiring(19))
        self.expect("required", "a looser delta", "NotPrivate", await self.requiring(20, max_delta=1e-8))
        self.expect("required", "the budget", "counted", await self.requiring(20))
        self.expect("required", "counted under it", 1, (await self.spend("at first", 0))["round"]["phones"])
        await self.send_scores()
        await self.spend_and_raise()
        await self.new_seal_key()
        await self.carry("exported", {})
        await self.carry("with more spent", {"privacy.spent_at_least": 35})
        self.record.add("finished")

    async def requiring(self, epsilon, **more):
        return (await self.launch("app", max_epsilon=epsilon, **more)).partition(":")[0]

    async def spend(self, stage, count=3):
        manifest = await self.play_round(count)
        self.record.add("spent", stage=stage, manifest=manifest)
        return manifest

    async def refuse_the_useless(self):
        before = await self.must("settings")
        for change in USELESS:
            self.expect(
                "useless", str(change), None, await self.command("settings", *options(SOUND | change))
            )
        self.expect("useless", "the settings afterwards", before, await self.must("settings"))
        await self.must("settings", *options(SOUND | {"goal": 521}))

    async def send_scores(self):
        """Every phone sends the same, so the points differ by their noise alone."""

        async def send(maker):
            scores = {"score": " ".join(f"{value:09.6f}" for value in SCORE.values())}
            scores["words"] = "00.500000 00.500000"
            await self.phones.deliver(await self.phones.train(await self.invited(maker), scores=scores))

        await self.must("settings", "--set", f"goal={SCORERS * len(MAKERS)}", "--set", "return_rate=0.2")
        first = (await self.spend("before the scores"))["version"]
        for number in range(first + 1, first + SCORED_ROUNDS):
            await asyncio.gather(*map(send, MAKERS * SCORERS))
            await self.published(number)
            self.record.add("spent", stage="scored", manifest=await self.manifest(number))
            for maker in MAKERS:
                await self.phones.insist(self.phones.get_figures, maker)

    async def spend_and_raise(self):
        while not is_spent(await self.spend("to the end")):
            pass
        await self.nobody_is_invited("the budget is spent")
        self.expect(
            "budget", "a comparison with none left", None, await self.command("compare", 2, "--against", 1)
        )
        await self.must("settings", "--set", "privacy.epsilon=40")
        await self.spend("raised")

    async def new_seal_key(self):
        cluster = self.cluster
        await self.must("pause")
        for node in cluster.aggregators:
            await self.faults.terminate(node)
        key = secrets.token_hex(32)
        for path in (cluster.folder / "certs").rglob("seal.key"):
            path.write_text(key)
        await self.must("replace-seal-key")
        self.faults.start(cluster.aggregators)
        await self.faults.ready(cluster.aggregators)
        self.record.add("seal_key_replaced")
        answer = await self.phones.insist(self.phones.update, self.phones.uploads[-1])
        self.expect("new_seal_key", "an earlier retry", "no_longer_known", answer.get("Layerfold-Reason"))
        await self.must("resume")
        await self.spend("with a new seal key")

    async def carry(self, stage, more):
        folder = f"export-{len(os.listdir(self.cluster.folder))}"
        await self.must("export", folder)
        await self.start_afresh()
        settings = PATIENT | SCORED | {"privacy.epsilon": 45, "simulated_phones": "true"} | more
        makers = [f"--maker={maker}={maker}.pem.pub" for maker in MAKERS]
        await self.must("init", folder, *options(settings), *makers)
        await self.faults.ready(self.cluster.aggregators)
        await self.learn_the_id()
        epsilon = (await self.spend(stage))["privacy"]["epsilon"]
        self.expect("only_down", stage, True, epsilon > more.get("privacy.spent_at_least", 0))

    @staticmethod
    def check(history, data, report):
        check_expected(history, report)
        check_doors(history, report, "budget")
        before = {"rho": 0}
        for event in history.ops["spent"]:
            manifest, account = event["manifest"], event["manifest"]["privacy"]
            if report.require(is_private(manifest), "stays_private", event["stage"], account):
                check_account(manifest["version"], account, before, manifest, report)
                report.require(account["rho"] > before["rho"], "only_down", event["stage"], before, account)
                before = account
        check_score_noise(history, report)

    @staticmethod
    def corruptions():
        def forget_the_account(events, data):
            one(events, "spent", stage="exported")["manifest"]["privacy"]["period"]["rho_before"] = 0

        def train_with_no_budget(events, data):
            one(events, "expected", case="no budget")["got"] = "counted"

        def lessen_the_scores_noise(events, data):
            for event in events:
                for past in (
                    event["reply"]["history"] if event["op"] == "figures" and "reply" in event else []
                ):
                    for name, value in SCORE.items() if past.get("on_phones") else []:
                        past["on_phones"][name]["mean"] = 0.6 * past["on_phones"][name]["mean"] + 0.4 * value

        def forget_a_plain_update(events, data):
            """A new seal key excuses `no_longer_known` only for an update that the old one blinded."""
            last = next(e for e in reversed(events) if e.get("Layerfold-Reason") == "no_longer_known")
            events.append(last | {"round": 0})

        yield "kept", forget_a_plain_update
        yield from (("account", forget_the_account), ("required", train_with_no_budget))
        yield "score_noise", lessen_the_scores_noise


def cost_of_one_phone(points):
    """By maker and version. A mean is no Gaussian, but the noise of the sum behind it is."""
    noises = defaultdict(list)  # Each in units of the most that one phone can add.
    for (maker, version), point in points.items():
        # A count is cut at the number of phones, so only half of its noise shows.
        noises["count"].append((SCORERS - point["phones"]) * 2**0.5)
        for kind, figures in ("tokens", point), ("words", point.get("words")):
            for name in ("top1", "top3") if figures else ():
                noises[kind, name].append((figures[name]["mean"] - SCORE[name]) * figures["phones"] / 0.5)
        if last := points.get((maker, version - 1)):
            centre, reach = last["loss"]["mean"], LOSS_REACH + min(last["loss"]["margin"], LOSS_REACH)
            total = (point["loss"]["mean"] - centre) * point["phones"]
            noises["loss"].append((total - (SCORE["loss"] - centre) * SCORERS) / reach)
    return sum(1 / np.mean(np.square(own)) for own in noises.values()) / 2


def joint_cost_of_one_phone(points):
    """Rougher, but it sees noise that the columns or the rounds share."""
    seen = np.array([[p["phones"], *(p[name]["mean"] for name in SCORE)] for p in points.values()])
    shift = np.array([1, *((OUTLIER[name] - SCORE[name]) / (SCORERS + 1) for name in SCORE)])
    cost = shift @ np.linalg.solve(np.cov(seen.T), shift) / 2
    # The words' noise is drawn apart, so their cost adds. Their shares move as the tokens' do.
    words = [[p["words"][name]["mean"] for name in ("top1", "top3")] for p in points.values() if "words" in p]
    return cost + shift[2:] @ np.linalg.solve(np.cov(np.transpose(words)), shift[2:]) / 2


def check_score_noise(history, report):
    """A Gaussian that one phone can move by d of its deviations costs d² / 2, which a turn must pay for."""
    scored = {e["manifest"]["version"]: e["manifest"] for e in history.ops["spent"] if e["stage"] == "scored"}
    points = {
        (event["maker"], past["version"]): past["on_phones"]
        for event in history.answered("figures")
        for past in event["reply"]["history"]
        if past["on_phones"] and past["version"] in scored
    }
    if not report.require(len(points) > 2 * SCORED_ROUNDS, "score_noise", "only", len(points), "points"):
        return
    if not report.require(
        sum("words" in p for p in points.values()) > SCORED_ROUNDS / 2, "score_noise", "few points of words"
    ):
        return
    cost = cost_of_one_phone(points)
    paid = max(manifest["privacy"]["period"]["score_rho"] for manifest in scored.values())
    report.require(cost <= SAMPLING_SLACK * paid, "score_noise", "one phone costs", cost, "and pays", paid)
    joint = joint_cost_of_one_phone(points)
    report.require(joint <= JOINT_SLACK * paid, "score_noise", "jointly it costs", joint, "and pays", paid)
    report.seen["percent of a turn's scores' budget that a phone can use"] = round(100 * cost / paid)
