"""Three models are backed up, rescued and restored, while the command is killed or a node is paused."""

import asyncio
import contextlib
import json

import psutil

from tests.audit import formats
from tests.audit.drills.drill import MAKERS, PATIENT, check_expected, one
from tests.audit.drills.masks import MODELS, Masks
from tests.audit.faults import Stall
from tests.audit.operating import options
from tests.audit.phones import Phones

PLAIN = {"privacy": "off", "simulated_phones": "true"}
BUDGET = {"privacy.epsilon": 30, "privacy.rounds": 60, "privacy.turns": 60, "privacy.layers": 2}
PAUSES_S = 2, 8, 22
"""The last is beyond every command's patience with one node."""
MOST_TRIES = 25


class OfOneModel(Phones):
    model = ""
    """Its id."""

    def call(self, op, method, path, *more, **named):
        if op == "check_in":
            named["json"] |= {"models": [{"model": self.model}]}
        elif op == "file" and (scope := self.model.partition(".")[2]):
            path = path.replace("/files/", f"/files/{scope}/")
        elif op not in ("file", "update"):
            path += f"{'&' if '?' in path else '?'}model={self.model}"
        return super().call(op, method, path, *more, **named)


class Recovery(Masks):
    """With ledger nodes, the one that survives has missed the second half of the history."""

    phones_kind = OfOneModel

    async def run(self):
        await self.begin()
        steps = [
            self.set_budget,
            self.set_masks,
            self.revoke,
            self.adopt,
            self.hold,
            *[self.raise_quorum] * 2,
        ]
        self.rng.shuffle(steps)
        await self.go_on(steps[:3])
        older = (await self.must("backup", "safe"))["index"]
        await self.look(known := "early")
        if self.cluster.ledger:
            await self.faults.kill(self.cluster.ledger[:1])
        await self.go_on(steps[3:])
        await self.disturbed(self.cluster.stores[:-2], "backup", "safe")
        await self.look("late")
        await self.rescue()
        await self.came_back("rescued", versions_of="fresh", known=known if self.cluster.ledger else "late")
        if self.spare in (await self.must("makers", "list"))[MAKERS[0]]:  # An old ledger cannot know.
            await self.revoke()
        await self.go_on([self.hold, self.raise_quorum])
        await self.disturbed(self.cluster.stores, "backup", "safe")
        await self.look("last")
        for source, stage in ("safe", "last"), (older, "early"):
            await self.start_afresh()
            await self.disturbed(self.cluster.stores, "restore", source)
            await self.came_back(f"restored to {stage}", versions_of=stage, known="last")
        self.record.add("finished")

    async def begin(self):
        await self.init(PLAIN)
        await self.must("keys", "endorse", "root.pem")
        await self.seat_holders()
        self.spare = (await self.must("keys", "generate", "spare.pem"))["key_id"]
        await self.must("makers", "add", MAKERS[0], "spare.pem.pub")
        await self.must("init", "model.safetensors", "--name=de", *options(PATIENT | PLAIN))
        await self.must("init", "--from=default:0", "--name=fr", *options(PLAIN))
        self.ids = {row["name"]: row["id"] or row["name"] for row in (await self.must("models"))["models"]}
        self.published, self.masked = {name: {} for name in MODELS}, None
        self.roles = dict(
            zip(("plain", "private", "masked"), map(str, self.rng.permutation([*MODELS])), strict=True)
        )
        for name in MODELS:
            await self.note(name, 0)
            await self.round_of(name)

    async def note(self, name, number):
        self.phones.model = self.ids[name]
        reference = await self.phones.insist(self.phones.get_version, number)
        self.published[name][number] = stored = reference["reply"]["manifest"]
        self.record.add("made", model=name, name=stored, manifest=await self.phones.manifest(stored))

    async def round_of(self, name):
        self.phones.model, self.phones.latest = self.ids[name], 0
        await self.send(0 if name == self.masked else 6)  # These phones know no masks.
        await self.note(name, (await self.must("end-round", "--yes", "--name", name))["version"])

    async def go_on(self, steps):
        for step in steps:
            await step()
            await self.round_of(self.phones.pick([*MODELS]))

    async def tighten(self, name, settings):
        await self.must("settings", "--name", name, *options(settings))
        await self.round_of(name)
        self.masked = name if "masks.least_phones" in settings else self.masked
        await self.round_of(name)

    async def set_budget(self):
        await self.tighten(self.roles["private"], BUDGET)

    async def set_masks(self):
        await self.tighten(self.roles["masked"], {"masks.least_phones": self.phones.pick([10, 14])})

    async def raise_quorum(self):
        name = self.phones.pick([*MODELS])
        await self.tighten(name, {"quorum": (await self.must("settings", "--name", name))["quorum"] + 1})

    async def revoke(self):
        await self.must("makers", "revoke", MAKERS[0], self.spare)

    async def adopt(self):
        made = await self.must(
            "adopt", f"{self.roles['private']}:latest", "--name", self.roles["plain"], "--yes"
        )
        await self.note(self.roles["plain"], made["version"])

    async def hold(self):
        maker = f"--maker={MAKERS[0]}", f"--key={MAKERS[0]}.pem"
        await self.must("channel", "hold", *maker, "--name", self.phones.pick([*MODELS]))

    async def rescue(self):
        """All disks but one of each kind go, as soon as a phone has seen a new version."""
        cluster = self.cluster
        await self.faults.ready(cluster.storage)
        for name in self.roles["masked"], self.roles["private"], self.roles["plain"]:
            await self.round_of(name)
        lost = cluster.storage[1:] + cluster.ledger[1:]
        await self.faults.kill(lost + cluster.aggregators, "empty")
        models = {name: {"versions": [*own.items()]} for name, own in self.published.items()}
        self.record.add("look", stage="fresh", models=models)
        self.faults.start(cluster.stores)
        survivors = cluster.storage[:1] + cluster.ledger[:1]
        await self.disturbed(survivors, "nodes", "declare-lost", *(node.host for node in lost))
        await self.connect()
        self.faults.start(cluster.aggregators)

    async def disturbed(self, nodes, *words):
        """It is killed ever later after its first call, and then left to run with one of `nodes` paused."""
        kills, delay_s, has_paused = self.rng.integers(3, 11), 0.03, False
        for _ in range(MOST_TRIES):
            running, fault = asyncio.create_task(self.command(*words)), None
            process = await self.has_called(running, words[0])
            await asyncio.wait([running], timeout=delay_s if kills else self.rng.uniform(0, delay_s / 2))
            if not running.done() and kills:
                fault, kills, delay_s = "killed", kills - 1, delay_s * self.rng.uniform(1.2, 1.9)
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            elif not (running.done() or has_paused):
                fault, has_paused = "paused", True
                with self.faults.paused([self.phones.pick(nodes)]):
                    await asyncio.wait([running], timeout=self.phones.pick(PAUSES_S))
            is_done = await running is not None or "already has a model" in self.cluster.last_error
            if fault:
                self.record.add("disturbed", command=words[0], fault=fault)
            if words[0] == "backup":
                self.expect(
                    "recovered", "the folder", True, bool(await self.command("restore", "safe", "--check"))
                )
            if is_done:
                return
        raise Stall(f"{words} never succeeded: {self.cluster.last_error}")

    async def has_called(self, running, word):
        """The command's process, once it has a connection."""
        while not running.done():
            for child in psutil.Process().children():
                with contextlib.suppress(psutil.Error):
                    if child.cmdline()[3:4] == [word] and child.net_connections("tcp4"):
                        return child
            await asyncio.sleep(0.02)

    async def terms(self):
        """By name: what the operator sees of each model."""
        rows, found = (await self.must("models"))["models"], {}
        for name, epsilon in ((row["name"], row["epsilon"]) for row in rows if row["state"] != "lost"):
            self.phones.model, self.phones.latest = self.ids[name], 0
            answers = [(await self.check_in()).get("reply", {}).get("status") for _ in range(5)]
            settings = await self.must("settings", "--name", name)
            found[name] = {"settings": settings, "epsilon": epsilon, "invites": "invited" in answers}
        return found

    async def look(self, stage, terms=None):
        models, phones = terms or await self.terms(), self.phones
        channel = "of_a_model", "GET", "/v1/maker/channel", phones.maker_tokens[MAKERS[0]]
        for name, own in models.items():
            phones.model = self.ids[name]
            own["versions"] = [(number, await self.if_whole(number)) for number in self.published[name]]
            own["is_revoked"] = await self.is_revoked()
            own["is_held"] = (await phones.insist(phones.call, *channel))["reply"]["is_held"]
        self.record.add("look", stage=stage, models=models)

    async def is_revoked(self):
        """Off the record, where every token is taken to be sound."""
        url = f"{self.phones.server()}/v1/versions/latest?model={self.phones.model}"
        headers = {"Authorization": f"Bearer {self.phones.sign(self.key('spare'), 'maker', MAKERS[0])}"}
        while True:
            async with self.phones.session.get(url, headers=headers) as answer:
                if answer.status in (200, 401):
                    return answer.status == 401
            await asyncio.sleep(0.2)

    async def if_whole(self, number):
        """Its manifest's name, if that and all its weights are served with the hashes in their names."""

        async def is_sound(name):
            return (await phones.insist(phones.get_file, name)).get("bytes") == name.rpartition(".")[2]

        phones = self.phones
        name = (await phones.insist(phones.get_version, number))["reply"].get("manifest")
        if not (name and await is_sound(name)):
            return None
        manifest = json.loads((self.record.folder / "bytes" / name.rpartition(".")[2]).read_bytes())
        files = [
            manifest["frozen"],
            *(layer[kind] for layer in manifest["layers"] for kind in formats.PRECISIONS),
        ]
        return name if all(await asyncio.gather(*(is_sound(file["name"]) for file in files))) else None

    async def came_back(self, stage, **evidence):
        """Until `resume`, a rescued cluster answers only its operator. Then every model must train again."""
        await self.faults.ready(self.cluster.nodes)
        terms = await self.terms()
        await self.must("keys", "replace", "root.pem")
        for name in MODELS:
            word = "--spent=20" if name == self.roles["private"] else "--without-privacy"
            bare = ["--without-masks"] * (name != self.masked)
            words = "resume", "--name", name, f"--last-version={max(self.published[name])}", word, *bare
            if not await self.command(*words):  # One that has adopted private weights may be asked too.
                await self.must(*words, *["--spent=20"] * ("add --spent" in self.cluster.last_error))
        await self.look(stage, terms)
        self.record.add("came_back", stage=stage, **evidence)
        for name in MODELS:
            await self.round_of(name)

    @staticmethod
    def check(history, data, report):
        check_expected(history, report)
        report.seen.update(f"{event['command']} {event['fault']}" for event in history.ops["disturbed"])
        looks, names = {event["stage"]: event for event in history.ops["look"]}, {}
        for event in history.ops["made"]:
            first = names.setdefault((event["model"], event["manifest"]["version"]), event["name"])
            report.require(event["name"] == first, "never_reused", first, "became", event["name"])
        for event in history.ops["came_back"]:
            now, then, known = (looks[event[key]] for key in ("stage", "versions_of", "known"))
            for name in MODELS:
                where, own = f"{name}, {event['stage']}:", now["models"].get(name)
                if not report.require(own, "recovered", where, "it is gone"):
                    continue
                for version in (pair for pair in then["models"][name]["versions"] if pair[1]):
                    report.seen["versions served"] += report.require(
                        version in own["versions"], "recovered", where, version
                    )
                made = [
                    e["manifest"]
                    for e in history.ops["made"]
                    if e["model"] == name and e["end"] < then["end"]
                ]
                found = strictness(own)
                for least in strictness(known["models"][name]), *map(shown_by, made):
                    laxer = {
                        key: (found[key], due) for key, due in least.items() if found[key] < due * (1 - 1e-9)
                    }
                    report.require(not laxer, "as_strict", where, laxer)
                report.require(not own["invites"], "as_strict", where, "it is not paused")

    @staticmethod
    def corruptions():
        def after(stage, **changes):
            def corrupt(events, data):
                for own in one(events, "look", stage=stage)["models"].values():
                    own["settings"] |= changes
                    own |= changes

            corrupt.__name__ = f"{stage}: {changes}"
            return corrupt

        yield "recovered", after("rescued", versions=[])
        for lax in {"privacy": "off"}, {"masks": "off"}, {"epsilon": 0}:
            yield "as_strict", after("rescued" if "epsilon" not in lax else "restored to last", **lax)
        for lax in {"quorum": 2}, {"is_held": False}, {"is_revoked": False}, {"invites": True}:
            yield "as_strict", after("restored to early", **lax)


def strictness(model):
    """In each figure, more is stricter."""
    settings = model["settings"]
    return {key: model[key] or 0 for key in ("epsilon", "is_revoked", "is_held")} | {
        "quorum": settings["quorum"],
        "budget": 0 if settings["privacy"] == "off" else 1 / settings["privacy"]["epsilon"],
        "bucket": 0 if settings["masks"] == "off" else settings["masks"]["least_phones"],
    }


def shown_by(manifest):
    record, period = manifest["round"] or {}, (manifest["privacy"] or {}).get("period")
    return {
        "quorum": record["quorum"] if any(layer["applied"] for layer in record.get("layers", ())) else 0,
        "budget": 1 / period["budget"]["epsilon"] if period else 0,
        "bucket": record.get("least_phones", 0),
    }
