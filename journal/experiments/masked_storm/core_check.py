"""Judges a record of `core_storm.py` against the manual, with none of the product's code.

    core_check.py RECORD     exits with 1 if a promise is broken

Each finding begins with labels that tell the checks apart.
"""

import base64
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np
from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey


def delta(seed, layer, width, scale=1):
    values = np.random.default_rng([seed, layer]).standard_normal(width * width, "f4")
    return values * np.float32(0.25 * scale / np.linalg.norm(values.astype("f8")))


def key_of(one):
    return one["model"], one["round"], one["maker"], one["phone"], one["digest"]


def statement(receipt, model=""):
    layers = ",".join(str(at) for at in sorted(one["layer"] for one in receipt["layers"]))
    words = [
        receipt["round"],
        receipt["maker"],
        receipt["phone"],
        receipt.get("blinded") or receipt["digest"],
    ]
    return " ".join(
        map(str, ["layerfold receipt 1", *words, receipt["examples"], layers, model or ""])
    ).strip()


def falls(seen):
    """Of (began, ended, number): those below the number of one that had ended before."""
    ended = sorted(seen, key=lambda one: one[1])
    times, highest = [one[1] for one in ended], list(itertools.accumulate((one[2] for one in ended), max))
    return [one for one in seen if (at := bisect.bisect_left(times, one[0])) and highest[at - 1] > one[2]]


def whitened(x, noise, sides):
    def inverse(c):
        return np.linalg.inv(c + 0.05 * c.diagonal().mean() * np.eye(len(c))) if c.any() else np.eye(len(c))

    left, right = sides or (np.zeros(x.shape),) * 2
    right = 0.95 * right + 0.05 * len(x) * (s := noise.T @ inverse(left) @ noise) / s.trace()
    left = 0.95 * left + 0.05 * len(x) * (s := noise @ inverse(right) @ noise.T) / s.trace()
    y = inverse(left) @ x @ inverse(right)
    return (left, right), 2.7 * len(x) ** 0.5 * y / np.linalg.norm(y)


def muon(state, mean, damping, steps, w):
    """formulas.md, The server's step, for one square strip. `state` is the momentum and the covariances."""
    momentum, sides = state
    momentum = momentum * min(1, 4 * np.linalg.norm(mean) / (np.linalg.norm(momentum) or 1))
    noise, plain = damping * mean - momentum, (1 - w) * np.clip(10 / steps, 0.05, 0.2)
    momentum = momentum + (plain + w * np.clip(5 / steps, 0.01, 0.2)) * noise
    ahead = momentum + (plain + w / 4) * (damping * mean - momentum)
    x = ahead = ahead.reshape(-1, round(len(mean) ** 0.5))
    squares = (x * x).sum(0)
    even = np.sqrt(squares / squares.mean() + 0.01) if steps > 50 else 1
    x = x / even / np.linalg.norm(x / even)
    for _ in range(5):
        a = x @ x.T
        x = 3.4445 * x + (-4.7750 * a + 2.0315 * a @ a) @ x
    sides, white = whitened(ahead, noise.reshape(x.shape), sides) if w else (None, 0)
    step = (1 - w) * x / even * np.linalg.norm(x) / np.linalg.norm(x / even) + w * white
    return (momentum, sides), step.ravel()


class Check:
    def __init__(self, events):
        self.wrong, self.counts, self.most, self.of = [], Counter(), defaultdict(float), defaultdict(list)
        for one in events:
            self.of[one["kind"]].append(one)
        self.events, self.setup = events, self.of["setup"][0]
        self.models, self.width = self.setup["models"], self.setup["options"]["width"]
        self.bodies, self.sent = {key_of(one): one for one in self.of["body"]}, defaultdict(list)
        for key in self.bodies:
            self.sent[key[:2]].append(key)
        self.answers, self.receipts, self.versions, self.logs = defaultdict(list), {}, {}, []
        for one in self.of["put"] + self.of["look_up"] + self.of["last_look"]:
            self.answers[key_of(one)].append(one)
            if one["status"] == 200:
                self.receipts.setdefault(key_of(one), one["reply"])
        for one in self.of["version"] + self.of["last_version"]:
            self.versions.setdefault(
                (one["model"], one["number"]), one | {"manifest": json.loads(one["text"])}
            )
        self.kept = {(one["model"], one["number"]) for one in self.of["last_version"]}
        self.invited = [one for one in self.ok("check_in") if one["reply"]["status"] == "invited"]
        for path in Path(self.setup["folder"]).glob("cluster/*/log.txt"):
            for line in path.read_text(errors="replace").splitlines():
                if self.must(line.startswith("{") and line.endswith("}"), "O40", path.parent.name, line):
                    said = json.loads(line)
                    self.logs.append(
                        said
                        | {"node_": path.parent.name, "t0": datetime.fromisoformat(said["time"]).timestamp()}
                    )
        for part in (
            self.uploads,
            self.chains,
            self.rounds,
            self.scores,
            self.shipping,
            self.privacy,
            self.progress,
        ):
            part()

    def ok(self, kind):
        return [one for one in self.of[kind] if one["status"] == 200]

    def at(self, one):
        return f"at {one['t0'] - self.setup['t0']:.1f} s on {one.get('server')}"

    def must(self, holds, promises, *words):
        if not holds:
            self.wrong.append((promises, " ".join(map(str, words))[:600]))
        return holds

    def see(self, name, value):
        self.most[name] = max(self.most[name], round(float(value), 5))
        return value

    def is_signed(self, signature, text):
        try:
            return VerifyKey(bytes.fromhex(self.setup["key"])).verify(text.encode(), bytes.fromhex(signature))
        except (BadSignatureError, ValueError):
            return False

    def lost_between(self, began, ended):
        return any(began < one["t1"] and one["t0"] < ended for one in self.of["loss"])

    def is_hit(self, one, before_s=3, names=None):
        names = names or (f"aggregator-{one['server']}",)
        return any(
            f["t0"] < one["t1"]
            and one["t0"] - before_s < f["t1"]
            and any(n.startswith(names) for n in f["nodes"])
            for f in self.of["fault"] + self.of["loss"]
        )

    def uploads(self):
        for one in self.events:
            if (one.get("status") or 0) >= 400 and self.must(
                one.get("reason") and one["status"] != 500, "W3", one
            ):
                is_again = not one["final"] and one["status"] != 410
                self.must(is_again == (one["reply"]["retry_after_s"] is not None), "W4", one)
        for one in self.of["check_in"] + self.of["latest"] + self.of["figures"] + self.of["status"]:
            self.must(
                not one.get("final"), "K1 N5", one["kind"], one["model"], self.at(one), one.get("reply")
            )
        counted = Counter(key[:4] for key in self.receipts)
        closings = {}
        for one in sorted(self.logs, key=lambda one: one["t0"]):
            if one["event"] == "closing":
                closings.setdefault((one.get("model", "plain").partition(".")[0], one["round"]), one["t0"])
        for key, answers in self.answers.items():
            body, receipt = self.bodies[key], self.receipts.get(key)
            finals = [one for one in answers if one.get("final")]
            for one in finals:
                self.must(not receipt, "C2 C5 W4", key, "got a receipt and", one["reply"], self.at(one))
                self.must(one["reason"] in ("stale", "conflict"), "C2 K5", key, one["reply"], self.at(one))
                is_known = counted[key[:4]] or key[:2] not in self.kept
                self.must(one["reason"] != "conflict" or is_known, "C6", key, "conflicts with nothing")
            for one in answers:
                if one["status"] == 410:
                    self.counts["no_longer_known"] += 1
                    is_due = self.lost_between(body["t0"] - 15, one["t1"]) and key[:2] not in self.kept
                    self.must(is_due, "C5 O23", key, one["reply"], self.at(one))
                elif one["kind"] == "put" and one.get("reason") in ("round_closing", "stale") and not receipt:
                    early_s = closings.get(key[:2], 0) - one["t0"]
                    is_excused = one.get("parted") or counted[key[:4]] or key[:2] not in self.kept
                    self.must(early_s < 1 or is_excused or self.is_hit(one), "C8", key, early_s, self.at(one))
                if one["kind"] == "put" and not one.get("parted") and one["t1"] - one["t0"] > 6:
                    self.must(
                        self.is_hit(one), "W5", key, one["t1"] - one["t0"], one.get("reason"), self.at(one)
                    )
            last = [one for one in answers if one["kind"] == "last_look"][-1:]
            self.must(not last or last[0]["status"] in (200, 409, 410), "C4", key, "in the end got", last)
            if not receipt:
                continue
            self.counts[f"{key[0]} receipts"] += 1
            given = [one for one in answers if one["status"] == 200]
            self.counts["resumed"] += any(one["method"] == "PATCH" for one in given)
            self.must(counted[key[:4]] == 1, "B1 C6", key, "has a rival with a receipt")
            self.must(all(one["reply"] == receipt for one in given), "C5", key, "got different receipts")
            body["counted_at"] = first = min(one["t1"] for one in given)
            for one in answers:
                self.must(
                    one.get("reason") != "not_received" or one["t0"] < first, "C2 W15", key, self.at(one)
                )
            self.must(
                self.is_signed(receipt.get("signature", ""), statement(receipt, receipt.get("model"))),
                "K14",
                key,
            )
            self.must(sorted(one["layer"] for one in receipt["layers"]) == body["layers"], "B9", key)
            self.must(
                key[:2] in self.kept or not self.kept or self.lost_between(first - 5, np.inf), "B1 B6", key
            )

    def chains(self):
        seen = defaultdict(list)
        for one in self.ok("latest") + self.invited:
            ref = one["reply"].get("base", one["reply"])
            seen[one["model"]].append(
                (one["t0"] - self.setup["t0"], one["t1"] - self.setup["t0"], ref["version"])
            )
            known = self.versions.get((one["model"], ref["version"]), {"ref": ref})
            self.must(known["ref"]["manifest"] == ref["manifest"], "B2 V2", ref, "was rewritten")
            self.counts["readings of latest"] += 1
        for model, own in seen.items():
            self.must(not falls(own), "B2 V1", model, "went back", falls(own)[:2])
        firsts = {}
        for one in self.invited:
            said = one["reply"]
            first = firsts.setdefault((one["model"], said["round"]), said)
            self.must(
                all(said.get(k) == first.get(k) for k in ("terms", "budget", "recipe", "base")), "C13", one
            )
            own = self.models[one["model"]]
            self.must(
                (bool(said.get("terms")), bool(said.get("budget")))
                == ("masks.bits" in own, "privacy" not in own),
                "M9 P2 P9",
                one,
            )
        for one in self.of["last_version"]:
            first, name = self.versions[one["model"], one["number"]], (one["model"], one["number"])
            self.must(
                (one["text"], one["files"]) == (first["text"], first["files"]), "B2 B6", name, "changed"
            )
            for maker, own in one["lists"].items():
                both = [sorted(map(json.dumps, some or ())) for some in (own, first["lists"][maker])]
                self.must(own is not None and both[0] == both[1], "W21 B6", name, "has other receipts")
        for name, one in self.versions.items():
            self.counts["versions"] += 1
            self.must(self.is_signed(one["ref"]["signature"], one["text"]), "W10", name)
            for file, text in one["files"].items():
                self.must(file.endswith(blake3(base64.b64decode(text)).hexdigest()), "V3", name, file)
            if self.kept and name not in self.kept:
                backups = [
                    c
                    for c in self.of["cli"]
                    if c["words"][0] == "backup" and not c["code"] and c["t0"] > one["t1"]
                ]
                is_due = any(
                    loss["what"] == "restore"
                    and one["t0"] < loss["t1"]
                    and all(c["t1"] > loss["t0"] for c in backups)
                    for loss in self.of["loss"]
                )
                late = [loss for loss in self.of["loss"] if loss["what"] == "late_rescue"]
                is_due |= any(loss["t0"] < one["t1"] and one["t0"] < loss["t1"] for loss in late)
                self.must(is_due, "B6 O20 O26", name, "is gone")

    def weights(self, version, at, kind="float32"):
        files = version["manifest"]["layers"][at]
        data = base64.b64decode(version["files"][(files.get(kind) or files["float32"])["name"]])
        return np.frombuffer(data, "<f4", offset=8 + int.from_bytes(data[:8], "little")).astype("f8")

    def rounds(self):
        self.states = {None: (0, None)}
        for (model, number), one in sorted(self.versions.items()):
            manifest, name = one["manifest"], f"{model} {number}"
            if not (record := manifest["round"]):
                continue
            listed = [receipt for own in one["lists"].values() for receipt in own or ()]
            held = {key: self.receipts[key] for key in self.sent[model, number] if key in self.receipts}
            want, have = (
                Counter((statement(r), json.dumps(r["layers"])) for r in some)
                for some in (held.values(), listed)
            )
            self.must(not want - have, "B1 C3", name, "lacks", want - have)
            self.must(record["phones"] == len(listed), "C14 V4", name)
            self.must(
                not record.get("unhonoured") and not record.get("failed"), "B6 C16", name, "gave something up"
            )
            if want != have:  # Nobody could ask for the rest of a lost round's receipts.
                self.must((model, number) not in self.kept, "C4", name, "has too many", have - want)
                continue
            one["held"], older = held, manifest.get("reverted_to")
            self.must(
                record.get("ended") or any(o["applied"] for o in record["layers"]),
                "C12",
                name,
                "changed nothing",
            )
            if not (base := self.versions.get((model, number - 1 if older is None else older))):
                continue
            self.must(older is not None or manifest["previous"] == base["ref"]["manifest"], "V3", name)
            self.counts["reverts"] += older is not None
            for at, outcome in enumerate(record["layers"]):
                parts = {key: part for key, r in held.items() for part in r["layers"] if part["layer"] == at}
                stated = outcome["phones"], outcome["weight"], outcome.get("lost", 0)
                self.must(
                    stated == (len(parts), sum(p["weight"] for p in parts.values()), 0),
                    "V4 C14",
                    name,
                    at,
                    stated,
                )
                for dropped in outcome.get("dropped", ()):
                    own = [key for key in parts if key[2] == dropped["maker"]]
                    self.must(
                        dropped["why"] == "too_small" and len(own) < 10, "M2 M4", name, at, len(own), dropped
                    )
                    self.counts["phones' layers dropped"] += dropped["phones"]
                    parts = {
                        k: p
                        for k, p in parts.items()
                        if k not in own or p.get("cell", 0) not in dropped["cells"]
                    }
                is_due = len(parts) >= record["quorum"] and older is None
                self.must(
                    outcome["applied"] == is_due,
                    "B3 B4 M2",
                    name,
                    at,
                    len(parts),
                    record.get("ended"),
                    outcome,
                )
                if outcome["applied"]:
                    self.step(f"{name} layer {at}", one, base, at, parts)
                else:
                    for kind in ("float32", "average", "int6", "state")[: 3 + (older is None)]:
                        is_same = manifest["layers"][at].get(kind) == base["manifest"]["layers"][at].get(kind)
                        self.must(is_same, "B3 C11 V10", name, at, kind, "changed")

    def step(self, name, one, base, at, parts):
        settings, outcome = self.models[one["model"]], one["manifest"]["round"]["layers"][at]
        new, old = (version["manifest"]["layers"][at] for version in (one, base))
        step = self.weights(one, at) - self.weights(base, at)
        deltas = {
            key: delta(self.bodies[key]["seed"], at, self.width, self.bodies[key]["scale"]) for key in parts
        }
        if "privacy" not in settings:
            self.counts["private steps"] += 1
            return self.must(step.any() and np.isfinite(step).all(), "B4", name)
        weight = sum(part["weight"] for part in parts.values())
        if is_masked := "masks.bits" in settings:
            mean = sum(deltas[key].astype("f8") * part["weight"] for key, part in parts.items()) / weight
        else:
            total = sum(
                np.rint(deltas[key] * np.float32(p["multiplier"])).astype("<i8") << p["shift"]
                for key, p in parts.items()
            )
            self.must(
                blake3(total.tobytes()).hexdigest() == outcome["total_hash"],
                "B1 C15 W19",
                name,
                "has a wrong total",
            )
            mean = total * (2.0 ** outcome["unit_exponent"] / weight)
        if (age := new.get("age", new["steps"])) > 50:
            share = max(1 / 256, 8 / (age - 42))
            due = (1 - share) * self.weights(base, at, "average") + share * self.weights(one, at)
            self.must(np.abs(due - self.weights(one, at, "average")).max() < 1e-6, "L15", name)
            self.counts["averages"] += 1
        if (state := self.states.get((old.get("state") or {}).get("name"))) is None:
            return None
        given = outcome.get("damping", 1), new["steps"], outcome.get("whitening", 0)
        self.counts["whitened steps"] += given[2] > 0
        self.states[new["state"]["name"]], due = muon(
            state := (state[0] * outcome.get("shrinking", 1), state[1]), mean, *given
        )
        rest = step / outcome["rate"] - due
        rounding = np.linalg.norm(np.spacing(self.weights(one, at).astype("f4"))) / outcome["rate"]
        error = self.see(
            f"{one['model']} step error", (np.linalg.norm(rest) - rounding) / np.linalg.norm(due)
        )
        self.must(error < (0.25 if is_masked else 0.001), "L12 B1", name, "is off by", error)
        self.counts[f"{one['model']} steps"] += 1
        offs = {}
        for key, part in parts.items() if is_masked else ():
            own = due - muon(state, mean - deltas[key] * part["weight"] / weight, *given)[1]
            offs[key] = rest @ deltas[key] / (own @ deltas[key])
        for key, off in offs.items():  # Rounding shortens every phone's part alike. A missing phone gives 1.
            off = self.see("masked phone's error", abs(off - np.median(list(offs.values()))))
            self.must(off < 0.35, "B1 M2", name, key, "is off by", off)

    def figures(self, one, number, maker, said, pair=None):
        """Holds what was shown of round `number` against the scores of its counted phones."""
        version, settings = self.versions.get((one["model"], number), {}), self.models[one["model"]]
        if "held" not in version:
            return
        reports = [self.bodies[key]["scores"] for key in version["held"] if key[2] == maker]
        rows = [
            np.subtract(r[pair[0]], r[pair[1]]) if pair else r["-1"]
            for r in reports
            if set(pair or ()) <= set(r)
        ]
        name = one["kind"], one["model"], number, maker, pair, self.at(one)
        if not said:
            is_due = (
                len(rows) >= 10 and "privacy" in settings and not version["manifest"]["round"].get("ended")
            )
            is_hit = self.is_hit(one, 10, ("storage", f"aggregator-{one['server']}"))
            self.must(not is_due or is_hit, "P19 P21", *name, "lacks the figure of", len(rows))
            return
        self.counts["differences" if pair else "points"] += 1
        off = abs(said["loss"]["mean"] - np.mean([row[0] for row in rows] or 0))
        if "privacy" in settings:
            off = max(
                off, *(abs(said[k]["mean"] - np.mean(rows, 0)[i]) for i, k in ((1, "top1"), (2, "top3")))
            )
            self.must(
                said["phones"] == len(rows) and off < 0.003,
                "P19 P21 P23",
                *name,
                said["phones"],
                "for",
                len(rows),
                off,
            )
        else:
            self.must(off < 3 * said["loss"]["margin"], "P25", *name, said["loss"], off)

    def compared(self, one, result, makers):
        if result and result.get("verdict"):
            asked = result["comparison"]
            pair = [str(asked[side]["version"]) for side in ("candidate", "against")]
            for maker in makers:
                self.figures(one, asked["round"], maker, result["makers"].get(maker), pair)
        elif result and result.get("is_void"):
            asked = result["comparison"]
            version = self.versions.get((one["model"], asked["round"]), {})
            is_due = "held" in version and not version["manifest"]["round"].get("ended")
            self.must(
                not is_due or (one["model"], asked["round"]) not in self.kept,
                "P23",
                one["model"],
                asked["round"],
                "is void",
                self.at(one),
            )

    def scores(self):
        for one in self.ok("status") + self.ok("figures"):
            said, is_status = one["reply"], one["kind"] == "status"
            makers = "abc" if is_status else one["maker"]
            self.compared(one, said.get("comparison"), makers)
            for point, maker in itertools.product(said.get("scores", ()), makers):
                self.figures(one, point["version"] + 1, maker, point["makers"].get(maker))
            number, counted = (
                (said["round"]["number"], said["round"]["counted"])
                if is_status
                else (said["round"], said["counted"])
            )
            for row in () if is_status else said["history"]:
                if row["version"] + 1 < number:
                    self.figures(one, row["version"] + 1, makers, row.get("on_phones"))
                if (
                    own := self.versions.get((one["model"], row["version"]), {}).get("lists", {}).get(makers)
                ) is not None:
                    self.must(
                        row["phones"] == len(own), "W21 A7", one["model"], row, "for", len(own), self.at(one)
                    )
            own = [self.bodies[key] for key in self.sent[one["model"], number] if key[2] in makers]
            least = sum(body.get("counted_at", np.inf) < one["t0"] - 6 for body in own)
            self.must(
                least <= counted <= len(own),
                "C31",
                one["kind"],
                one["model"],
                number,
                counted,
                "for",
                least,
                self.at(one),
            )

    def shipping(self):
        seen, targets = defaultdict(list), {}
        for one in self.ok("release"):
            said, whose = one["reply"], (one["model"], one["maker"])
            seen[whose].append((one["t0"], one["t1"], said["number"]))
            self.must(
                targets.setdefault((*whose, said["number"]), said["target"]) == said["target"], "V5", one
            )
        for whose, own in seen.items():
            self.must(not falls(own), "V5 A3", whose, falls(own)[:2])
        for one in self.of["release"]:
            if one.get("reason") == "not_found":
                last = max(
                    (t0 for t0, t1, _ in seen[one["model"], one["maker"]] if t1 < one["t0"]), default=None
                )
                self.must(not last or self.lost_between(last, one["t1"]), "V9", one)
        for one in self.of["cli"]:
            self.counts[f"`{one['words'][0]}` with {one['code']}"] += 1
            self.must(
                "Traceback" not in one["text"] and one["code"] >= 0, "O4", one["words"], one["text"][-400:]
            )
            if one["words"][0] != "release" or one["code"]:
                continue
            number, model = int(one["words"][1]), one["words"][3]
            results = {}
            for status in self.ok("status"):
                if (
                    status["model"] == model
                    and (result := status["reply"]["comparison"])
                    and result["verdict"]
                ):
                    results.setdefault(result["comparison"]["round"], (status["t1"], result))
            asked = [
                c["answer"]
                for c in self.of["command"]
                if (c["name"], c["model"], c["outcome"]) == ("compare", model, "done")
            ]
            own = {
                c["round"] for c in asked if number in (c["candidate"]["version"], c["against"]["version"])
            }
            if len(own) == 1 and (found := results.get(own.pop())) and found[0] < one["t0"]:
                comparison = found[1]["comparison"]
                is_worse = comparison["candidate"]["version"] == number and found[1]["verdict"] == "worse"
                self.must(
                    not is_worse or (model, comparison["round"]) not in self.kept,
                    "V11",
                    one["words"],
                    self.at(one),
                    one["text"],
                )
        for model in self.models:
            own = [c for c in self.of["command"] if c["model"] == model]
            made = {
                n: v["manifest"].get("reverted_to")
                for (m, n), v in self.versions.items()
                if m == model and v["manifest"]["round"]
            }
            asked = Counter(c["given"][0] for c in own if c["name"] == "revert" and c["outcome"] != "refused")
            self.must(
                not Counter(v for v in made.values() if v is not None) - asked,
                "V14",
                model,
                "reverted unasked",
            )
            for one in (c for c in own if c["outcome"] == "done"):
                self.counts["commands"] += 1
                if one["name"] == "revert":
                    self.must(made.get(one["answer"], one["given"][0]) == one["given"][0], "V10", one)
                if one["name"] == "pause":
                    until = min(
                        (c["t0"] for c in own if c["name"] == "resume" and c["t0"] > one["t0"]),
                        default=np.inf,
                    )
                    inside = [
                        i
                        for i in self.invited
                        if i["model"] == model and one["t1"] < i["t0"] and i["t1"] < until
                    ]
                    self.must(
                        not inside, "C18", model, len(inside), "were invited in the pause", self.at(one)
                    )

    def privacy(self):
        settings, spent, turns = self.models["private"], 0, defaultdict(list)
        for (model, number), one in sorted(self.versions.items()):
            if (
                model == "private"
                and (account := one["manifest"].get("privacy"))
                and one["manifest"]["round"]
            ):
                self.must(
                    spent <= account["epsilon"] <= 50 and not account.get("unprotected"),
                    "P2 P3 P7 P15",
                    number,
                    account["epsilon"],
                    spent,
                )
                spent = account["epsilon"]
                for key in (
                    one.get("held", ())
                    if any(o["applied"] for o in one["manifest"]["round"]["layers"])
                    else ()
                ):
                    turns[account["period"]["first_version"], *key[2:4]].append(number)
        gap = settings["privacy.rounds"] / settings["privacy.turns"]
        for phone, own in turns.items():
            self.must(min(np.diff(own), default=gap) >= gap, "P8", phone, own)

    def progress(self):
        self.counts.update({kind: len(self.of[kind]) for kind in ("fault", "flood", "loss")})
        self.counts["faults over a minute"] = sum(one["t1"] - one["t0"] > 60 for one in self.of["fault"])
        for one in self.of["stalled"] + self.of["unready"] + self.of["crash"]:
            self.must(
                False, "C20 C32 S9", one["kind"], one.get("node"), one.get("words") or one["log"][-500:]
            )
        for one in self.logs:
            if one["level"].lower() in ("error", "critical") or one["event"] == "second_plan":
                self.counts[f"logged {one['node_'][:-2]} {one['event']:.50}"] += 1
        for one in self.of["put"] + self.of["check_in"]:
            if one["model"] != "plain" and any(f["t0"] < one["t0"] < f["t1"] for f in self.of["flood"]):
                self.counts["requests beside a flood"] += 1
                is_hit = self.is_hit(one, 10, ("storage", "aggregator"))
                self.must(
                    one.get("reason") != "overloaded" or is_hit,
                    "N2",
                    one["model"],
                    one.get("reply"),
                    self.at(one),
                )
        seen = [(one["model"], one["t0"], one["t1"], one["reply"]["version"]) for one in self.ok("latest")]
        for (model, number), one in self.versions.items():
            if (
                (record := one["manifest"]["round"])
                and not record["ended"]
                and record["phones"] < self.models[model]["goal"]
            ):
                after = max((t0 for own, t0, _, n in seen if own == model and n < number - 1), default=0)
                before = min((t1 for own, _, t1, n in seen if own == model and n >= number), default=np.inf)
                self.must(
                    before - after >= self.models[model]["deadline_s"],
                    "C10",
                    model,
                    number,
                    "closed in",
                    before - after,
                )
                self.counts["closes under the goal"] += 1
        self.counts.update(f"raised {one['words']:.40}" for one in self.of["app_error"])
        for model in self.models:
            firsts = {one["reply"]["round"]: one["t1"] for one in self.invited[::-1] if one["model"] == model}
            times = sorted(at - self.setup["t0"] for at in firsts.values())
            for began, ended in itertools.pairwise(times):
                self.must(
                    self.see("s between versions", ended - began) < 50 + self.models[model]["deadline_s"],
                    "C20 N2",
                    model,
                    f"had no version from {began:.0f} to {ended:.0f} s",
                )


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


if __name__ == "__main__":
    check, shown = Check(read(sys.argv[1])), Counter()
    for promises, words in check.wrong:
        shown[promises] += 1
        if shown[promises] <= 5:
            print(f"BROKEN {promises}: {words}")
    print(dict(shown), dict(check.counts), dict(check.most), sep="\n")
    sys.exit(bool(check.wrong))
