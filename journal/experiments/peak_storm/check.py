"""Judges a record of `storm.py`, with none of the product's code. It adds to `masked_storm/check_record.py`.

check.py RECORD            exits with 1 if a promise is broken, and prints flags beside the faults of their time
check.py RECORD --plant    plants faults in turn, and exits with 1 if one goes unnoticed
"""

# ruff: noqa: B023, E501

import base64
import copy
import itertools
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "masked_storm"))
import check_record
import numpy as np
from check_record import delta, key
from core_check import statement
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

ANSWERS = ("put", "look_up", "last_look")


def by_kind(events):
    of = defaultdict(list)
    for one in events:
        of[one["kind"]].append(one)
    return of


def weights(version, at):
    data = base64.b64decode(version["files"][json.loads(version["text"])["layers"][at]["float32"]["name"]])
    return np.frombuffer(data, "<f4", offset=8 + int.from_bytes(data[:8], "little")).astype("f8")


def in_the_weights(of, model, wrong, counts):
    """Under `mean`, a step is the counted deltas' weighted sum, plus any noise. Each delta is a random direction.

    So what is left of the step, once that sum is taken off, shows a missing phone as -1 and a doubled one as 1.
    """
    width = of["setup"][0]["options"]["width"]
    settings = of["setup"][0]["models"][model]
    receipts = {key(one): one["reply"] for kind in ANSWERS for one in of[kind] if one["status"] == 200}
    versions, sent = {one["number"]: one for one in of["last_version"]}, defaultdict(list)
    pooled = defaultdict(lambda: np.zeros(2))
    for one in of["body"]:
        sent[one["round"]].append(one)
    for number, version in versions.items():
        manifest = json.loads(version["text"])
        if not manifest["round"] or manifest.get("reverted_to") is not None or number - 1 not in versions:
            continue
        for at, outcome in enumerate(manifest["round"]["layers"]):
            if not outcome["applied"]:
                continue
            dropped = {(one["maker"], cell) for one in outcome.get("dropped", ()) for cell in one["cells"]}
            bodies, shares = [one for one in sent[number] if at in one["layers"]], []
            for one in bodies:
                parts = [p for p in receipts.get(key(one), {"layers": ()})["layers"] if p["layer"] == at]
                shares.append(
                    sum(p["weight"] for p in parts if (one["maker"], p.get("cell", 0)) not in dropped)
                )
            shares = np.array(shares, "f8") / np.mean([share for share in shares if share])
            deltas = 4 * np.array([delta(one["seed"], at, width, 1) for one in bodies], "f8")
            makers, step = (
                np.array([one["maker"] for one in bodies]),
                weights(version, at) - weights(versions[number - 1], at),
            )
            if "masks.bits" in settings and "privacy" in settings:
                # A maker's weight is cut as formulas.md's "Votes" says, which a masked receipt does not show.
                rows = np.array([shares * (makers == maker) for maker in set(makers[shares > 0])])
                factors = np.linalg.lstsq((rows @ deltas).T, step, rcond=None)[0]
                shares = np.clip(factors / factors.max(), 1 / 3, 1) @ rows
            due = shares @ deltas
            rest = step * (due @ due) / (step @ due) - due
            noise = np.linalg.norm(rest) / width
            offs = deltas @ rest
            kind = "one by one" if noise < 0.1 else "by maker"
            counts[f"phones' layers found in the weights, {kind}"] += int((shares > 0).sum())
            if np.abs(offs).max() > max(0.3, 6.5 * noise):
                wrong.append(
                    ("1 in the weights", f"{model} {number} {at} {np.abs(offs).max():.2f} noise {noise:.2f}")
                )
            for maker, is_counted in itertools.product(set(makers), (True, False)):
                own = offs[(makers == maker) & ((shares > 0) == is_counted)]
                pooled[maker, is_counted] += np.array([own.sum(), len(own)]) / max(noise, 0.1) ** 2
                if len(own) and abs(own.mean()) > 0.1 + 5.5 * noise / len(own) ** 0.5:
                    wrong.append(
                        (
                            "1 a maker in the weights",
                            f"{model} {number} {at} {maker} {is_counted} {own.mean():.2f} of {len(own)} noise {noise:.2f}",
                        )
                    )
    for whose, (total, weight) in pooled.items():  # Holders' noise hides more than one round can show.
        if weight and abs(total / weight) > 0.05 + 5 / weight**0.5:
            wrong.append(
                ("1 a maker in the weights", f"{model} {whose} {total / weight:.2f} over all rounds")
            )


def check_model(events, model):
    """A deletion excuses what a lost cluster does, for that model alone."""
    setup, name = events[0], model.partition(".")[0]
    own = [one for one in events[1:] if one.get("model") == model or one["kind"] == "loss"]
    deletions = [one for one in events if one["kind"] == "deletion" and name == "guest"]
    own += [one | {"kind": "loss", "t1": one["t1"] + 15} for one in deletions]  # An answer may be on its way.
    own.insert(0, setup | {"models": {model: (settings := setup["models"][name])}})
    # A rescue follows the loss of most disks, which may take a version's receipts and leave its weights.
    rescued_at = max((one["t0"] for one in own if one.get("what", "").endswith("rescue")), default=0)
    earlier = {one["number"] for one in own if one["kind"] == "version" and one["t0"] < rescued_at}
    bare = [one for one in own if one["kind"] == "last_version" and one["number"] in earlier]
    bare = {id(one) for one in bare if None in one["lists"].values()}
    wrong, counts = check_record.check(own := [one for one in own if id(one) not in bare])
    counts["versions whose receipts a rescue lacked"] = len(bare)
    of, signer = by_kind(own), VerifyKey(bytes.fromhex(setup["key"]))
    receipts = {key(one): one for kind in ANSWERS[::-1] for one in of[kind] if one["status"] == 200}
    phones, kept = {name[:4] for name in receipts}, {one["number"] for one in of["last_version"]}
    listed = {
        (statement(one), str(one["layers"]))
        for version in of["last_version"]
        for some in version["lists"].values()
        for one in some or ()
    }
    for name, one in receipts.items():
        if name[1] in kept and (statement(one["reply"]), str(one["reply"]["layers"])) not in listed:
            wrong.append(("1 the round lists another receipt", str(name)))
    for one in list(receipts.values())[::10]:
        try:
            signer.verify(
                statement(said := one["reply"], said.get("model")).encode(), bytes.fromhex(said["signature"])
            )
        except BadSignatureError:
            wrong.append(("receipt's signature", str(key(one))))
    for one in itertools.chain(*(of[kind] for kind in ANSWERS)):
        is_lost = one["round"] not in kept and any(loss["t0"] < one["t1"] for loss in of["loss"])
        if one["status"] == 410 and not is_lost:
            wrong.append(("1 no longer known", f"{key(one)} {one['reply']}"))
        elif one.get("final") and one["reason"] not in ("stale", "conflict"):
            wrong.append(("a sound body was refused", f"{key(one)} {one['reply']}"))
        elif one.get("reason") == "conflict" and key(one)[:4] not in phones and not is_lost:
            wrong.append(("1 conflict with nothing", str(key(one))))
        elif one["status"] and one["status"] != 200 and (not one["reason"] or one["status"] == 500):
            wrong.append(("no stable reason", f"{key(one)} {one['reply']}"))
    for name, one in {key(one): one for one in of["last_look"]}.items():
        if one["status"] not in (200, 409, 410) and one["model"] in setup["models"]:
            wrong.append(("1 no answer in the end", f"{name} {one.get('reason') or one.get('error')}"))
    for one in of["check_in"]:
        if one["reply"].get("status") == "invited":
            due = "masks.bits" in settings, "privacy" not in settings
            if (bool(one["reply"].get("terms")), one["reply"]["is_private"]) != due:
                wrong.append(("invited without masks or a budget", f"{model} {one['reply']}"))
    if settings.get("learning.optimiser") == "mean":
        in_the_weights(of, model, wrong, counts)
    return wrong, counts


def check(events):
    wrong, counts = [], Counter()
    for model in sorted({one["model"] for one in events if one["kind"] == "body"}):
        more, own = check_model(events, model)
        wrong += more
        counts.update(
            {
                "receipts" if k.endswith(" receipts") else k: v
                for k, v in own.items()
                if "fault" not in k and k != "losses"
            }
        )
    return wrong, counts


def plant(events):
    """`check_record.py`'s plants that suit the record's models, and those of this file's own checks."""
    models, caught = events[0]["models"], {}

    def changed(model, is_it, change):
        own = [one for one in events if one.get("model", model) == model]
        at = [at for at, one in enumerate(own) if one.get("model") == model and is_it(one)]
        change(one := copy.deepcopy(own[at := at[len(at) // 2]]))
        return [*own[:at], one, *own[at + 1 :]]

    names = {"masked": next((m for m in ("masked", "de") if m in models), None)}
    names["private"] = next(m for m in models if "privacy" not in models[m])
    for due, copied in check_record.plants(
        [one for one in events if one.get("model", "plain") in ("plain", *names.values())], **names
    ):
        caught[due] = due in dict(check(copied)[0])
    for model in (m for m in models if models[m].get("learning.optimiser") == "mean"):
        rounds = {
            one["number"]: json.loads(one["text"])["round"]
            for one in events
            if one["kind"] == "last_version" and one["model"] == model
        }
        number = max(
            rounds, key=lambda n: sum(o["phones"] * o["applied"] for o in (rounds[n] or {}).get("layers", ()))
        )
        counted = {
            key(one)
            for one in events
            if one["kind"] == "put" and one["status"] == 200 and one["round"] == number
        }
        if "privacy" in models[model]:
            copied = changed(
                model,
                lambda o: o["kind"] == "body" and key(o) in counted and len(o["layers"]) > 1,
                lambda o: o.update(seed=1),
            )
            caught[f"one phone is not in {model}'s weights"] = "1 in the weights" in dict(
                check_model(copied, model)[0]
            )
        copied = [
            one | {"seed": one["seed"] + 2**50}
            if one["kind"] == "body" and one["maker"] == "b" and (one["round"] == number or model == "noised")
            else one
            for one in events
        ]
        caught[f"one maker is not in {model}'s weights"] = "1 a maker in the weights" in dict(
            check_model(copied, model)[0]
        )
    copied = changed(
        "plain",
        lambda o: o["kind"] == "last_version" and o["lists"].get("a"),
        lambda o: o["lists"]["a"][0].update(examples=7),
    )
    due = "1 the round lists another receipt"
    caught[due] = due in dict(check_model(copied, "plain")[0])
    for due, reason, change in (
        ("1 no longer known", "stale", {"status": 410, "final": False}),
        ("a sound body was refused", "stale", {"reason": "bad_format"}),
        ("1 conflict with nothing", "stale", {"reason": "conflict"}),
        ("1 no answer in the end", "stale", {"status": 503, "final": False}),
    ):
        copied = changed(
            "plain",
            lambda o: o["kind"] == "last_look" and o.get("reason") == reason,
            lambda o: o.update(change),
        )
        caught[due] = due in dict(check_model(copied, "plain")[0])
    return caught


def flags(events):
    """What is no breach of the five promises, but needs a reader: waits, stalls, and bodies that a close left out."""
    of = by_kind(events)
    zero, over = (
        of["setup"][0]["t0"],
        (of["over"] or [{"t0": max(one["t0"] for one in of["latest"])}])[0]["t0"],
    )
    troubles = of["fault"] + of["loss"] + of["overload"]

    def during(began, ended):
        near = [f for f in troubles if f["t0"] < ended and began < f["t1"]]
        return " ".join(
            f"{f['what']}({','.join(n[0] + n[-1] for n in f['nodes'])}):{f['t0'] - zero:.0f}-{f['t1'] - zero:.0f}"
            for f in near
        )

    steps, errors = defaultdict(list), Counter()
    for path in Path(of["setup"][0]["folder"]).glob("cluster/*/log.txt"):
        for line in path.read_text(errors="replace").splitlines():
            said = (
                json.loads(line)
                if line.startswith("{") and line.endswith("}")
                else {"level": "error", "event": line}
            )
            if said["level"].lower() in ("error", "critical"):
                errors[path.parent.name[:-2], said["event"][:70]] += 1
            elif said["event"] in ("closing", "sealed", "published"):
                name = (
                    said["event"],
                    said.get("model", "plain").partition(".")[0],
                    said.get("round", said.get("version")),
                )
                steps[name].append(datetime.fromisoformat(said["time"]).timestamp())
    puts, ways = defaultdict(list), {key(one): one["way"] for one in of["body"]}
    for one in of["put"]:
        puts[key(one)].append(one)
    counted = {key(one)[:4] for kind in ANSWERS for one in of[kind] if one["status"] == 200}
    counted |= {key(one)[:4] for one in of["put"] if one.get("reason") == "maker_full"}  # Or refused.
    kept = {(one["model"], one["number"]) for one in of["last_version"]}
    left_out, near, times, waits = defaultdict(list), 0, [], defaultdict(list)
    for name, own in puts.items():
        if given := [one["t1"] for one in own if one["status"] == 200]:
            times.append(min(given) - zero)
            if ways[name] in ("usual", "old_app", "new_app"):
                waits[ways[name]].append(min(given) - min(one["t0"] for one in own))
        if name[:2] in kept and (closing := min(steps.get(("closing", *name[:2]), [0]))):
            arrived = [
                one
                for one in own
                if one.get("sent", 9e9) < closing - 0.15 and one.get("reason") != "overloaded"
            ]
            near += any(one["sent"] > closing - 1 for one in arrived)
            if arrived and name[:4] not in counted and ways[name] != "hang_up":
                left_out[name[:2], closing].append(max(arrived, key=lambda one: one["sent"]))
    for (name, closing), own in sorted(left_out.items(), key=lambda item: item[0][1]):
        told = Counter((one["server"], one.get("reason") or one.get("error")) for one in own)
        early = sorted(closing - one["sent"] for one in own)
        sealed = min(steps.get(("sealed", *name), [0])) - zero
        print(
            f"LEFT OUT {name} {len(own)}, {early[0]:.1f}-{early[-1]:.1f} s early, closing {closing - zero:.1f} sealed {sealed:.1f}, {sealed + zero - max(one['t1'] for one in own):.1f} s after the last answer",
            dict(told),
            during(closing - 5, closing),
        )
    print("bodies whose last byte left 0.15 to 1 s before a close:", near)
    for model, settings in of["setup"][0]["models"].items():
        published = sorted(
            min(at) for (step, own, _), at in steps.items() if (step, own) == ("published", model)
        )
        for began, ended in itertools.pairwise([zero, *published, over]) if model != "guest" else ():
            if ended - began > 35 + settings["deadline_s"]:
                words = Counter(
                    one["waiting_for"][:110]
                    for one in of["words"]
                    if one["model"] == model and began + 30 < one["t0"] < ended
                )
                print(
                    f"NO VERSION {model} {began - zero:.0f}-{ended - zero:.0f}",
                    during(began, ended),
                    words.most_common(2),
                )
    times = sorted(at for at in times if at < over - zero)
    for began, ended in itertools.pairwise(times):
        if ended - began > 12:
            print(f"NO RECEIPT {began:.0f}-{ended:.0f}", during(zero + began, zero + ended))
    for one in of["stalled"] + of["unready"] + of["crash"]:
        print(
            one["kind"].upper(),
            one.get("model"),
            one.get("node"),
            one.get("words") or one["log"][-300:],
            during(one.get("t0", 0) - 5, one.get("t0", 0)),
        )
    for one in of["cli"]:
        if one["code"]:
            print(
                "COMMAND",
                *one["words"][:2],
                f"{one['t0'] - zero:.0f}",
                repr(one["text"][-260:]),
                during(one["t0"], one["t1"]),
            )
    tens = Counter(int(at // 10) for at in times)
    print("faults:", during(0, 9e9))
    print(
        "receipts a second, by tens of seconds:",
        *(f"{at * 10}:{tens[at] // 10}" for at in range(int((over - zero) // 10))),
    )
    for way, own in waits.items():
        print(f"waits of {len(own)} {way}: median, 99%, longest", np.quantile(own, [0.5, 0.99, 1]).round(1))
    print(
        "uploads' answers:",
        Counter(one.get("reason") or one.get("error", "receipt")[:30] for one in of["put"]).most_common(12),
    )
    print(
        "check-ins' answers:",
        Counter(
            one.get("reason") or one.get("error") or one["reply"]["status"] for one in of["check_in"]
        ).most_common(9),
    )
    print("errors logged:", dict(errors))
    print("app errors:", Counter(one["words"][:110] for one in of["app_error"]).most_common(3))
    idle = [(b["idle"] - a["idle"]) / (b["all"] - a["all"]) for a, b in itertools.pairwise(of["cores"])]
    lengths = [one["t1"] - one["t0"] for one in of["fault"] + of["loss"]]
    print(
        f"{len(times) / (over - zero):.0f} receipts a second for {over - zero:.0f} s, best ten seconds {max(tens.values()) // 10}.",
        f"{len(lengths)} faults, {sum(one > 60 for one in lengths)} over a minute, longest {max(lengths, default=0):.0f} s, {len(of['overload'])} overloads.",
        f"Cores idle {np.mean(idle):.0%}, fleets at most {max(one['late_s'] for one in of['fleet']):.1f} s late. Ended: {bool(of['end'])}",
    )


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        record = [json.loads(line) for line in file if line.endswith("\n")]
    if "--plant" in sys.argv:
        print(results := plant(record))
        sys.exit(not all(results.values()))
    flags(record)
    broken, totals = check(record)
    shown = Counter()
    for promise, words in broken:
        shown[promise] += 1
        if shown[promise] <= 4:
            print(f"BROKEN {promise}: {words}")
    print(dict(totals), "violations:", dict(shown))
    sys.exit(bool(broken))
