"""The scores that phones send, and the check of each maker's curve and comparison against them."""

import math
import operator
import random
import statistics

from tests.audit.private import is_private

LIMITS = {"loss": 30, "top1": 1, "top3": 1}
WORD_LIMITS = {"top1": 1, "top3": 1}
ODD_WORDS = ["-" * 19, "0.5", "0.1 0.2 0.3", "nan 7"]
ODD = ["-" * 29, "1.0 0.5", "two 0.5 0.5", "nan 0.25 nan", "99 1.5 2", "-3 -1 0.5"]


def make_scores(invitation, rng):
    def one():
        return " ".join(f"{value:09.6f}" for value in (rng.uniform(2, 6), *sorted(rng.random(2))))

    scores = {"score": str(rng.choice(ODD)) if rng.random() < 0.1 else one()} if rng.random() < 0.85 else {}
    if comparison := invitation.get("compare"):
        scores |= {f"score.{reference['version']}": one() for reference in comparison["versions"]}
    # Words are drawn apart, so that a seed's other draws stay. Some phones send them with no score.
    own = random.Random(str(scores))
    for name in sorted({"score", *scores}) if own.random() < 0.7 else ():
        sound = f"{own.random() / 2:09.6f} {own.random():09.6f}"
        scores[name.replace("score", "words")] = own.choice(ODD_WORDS) if own.random() < 0.1 else sound
    return scores


def read(text, limits):
    """Cut to their ranges, with NaN as the worst. None if they are to be ignored."""
    try:
        numbers = dict(zip(limits, map(float, text.split()), strict=True))
    except ValueError:
        return None
    worst = {"loss": 30, "top1": 0, "top3": 0}
    return {n: worst[n] if math.isnan(x) else min(max(x, 0), LIMITS[n]) for n, x in numbers.items()}


def check_mean(where, stated, values, report):
    """A 95% interval is no narrower than 1.96 standard errors."""
    error = statistics.stdev(values) / len(values) ** 0.5
    holds = abs(stated["mean"] - statistics.mean(values)) < 1e-5 and stated["margin"] >= 1.96 * error - 1e-5
    report.require(holds, "scores", where, stated, "is not of", values)


def check_scores(history, manifests, report):
    sent = {(e["round"], e["maker"], e["phone"], e["digest"]): e["scores"] for e in history.ops["scored"]}

    def counted(number, maker, *names):
        """For each counted phone that gave them all, the named scores."""
        keys = [
            (number, maker, r["phone"], r["digest"]) for r in history.counted[number] if r["maker"] == maker
        ]
        limits = {name: WORD_LIMITS if name.startswith("words") else LIMITS for name in names}
        scores = [[read(sent.get(key, {}).get(name, ""), limits[name]) for name in names] for key in keys]
        return [one for one in scores if None not in one]

    def check_words(number, maker, stated, names, value_of):
        """Only of phones whose other scores count too, and only if those are Q."""
        rows = counted(number, maker, *(name.replace("score", "words") for name in names), *names)
        due = len(rows) if len(rows) >= max(2, manifests[number]["round"]["quorum"]) else None
        words = stated.get("words")
        if (
            report.require((words and words["phones"]) == due, "scores", len(rows), "had words for", stated)
            and due
        ):
            report.seen["figures of whole words"] += 1
            for name in WORD_LIMITS:
                values = [value_of(*(each[name] for each in row[: len(names)])) for row in rows]
                check_mean((number, maker, "words", name), words[name], values, report)

    points, comparisons = {}, {}
    for event in history.answered("figures"):
        maker, reply = event["maker"], event["reply"]
        for past in reply["history"]:
            # A point comes with the next version, and is the same ever after.
            if past["on_phones"] or past["version"] < reply["history"][-1]["version"]:
                first = points.setdefault((past["version"] + 1, maker), past["on_phones"])
                report.require(first == past["on_phones"], "scores", maker, first, "became", past)
        if (result := reply["comparison"]) and result["verdict"]:
            report.require(set(result["makers"]) <= {maker}, "scores", maker, "was shown", result["makers"])
            comparisons[result["comparison"]["round"], maker] = result
    for (number, maker), point in points.items():
        if number not in manifests:
            continue
        scores = [score for (score,) in counted(number, maker, "score")]
        if is_private(manifests[number]):
            if point and scores:  # only the last period's rounds can pay for one
                report.seen["private points"] += 1
                errors = [point[n]["mean"] - statistics.mean(s[n] for s in scores) for n in ("top1", "top3")]
                report.require(max(map(abs, errors)) > 1e-5, "noised", maker, "in round", number, point)
            continue
        due = len(scores) if len(scores) >= max(2, manifests[number]["round"]["quorum"]) else None
        holds = (point and point["phones"]) == due
        if (
            report.require(holds, "scores", maker, "sent", len(scores), "in round", number, "for", point)
            and due
        ):
            report.seen["points of curves"] += 1
            for name in LIMITS:
                check_mean((number, maker, name), point[name], [score[name] for score in scores], report)
            check_words(number, maker, point, ["score"], float)
    for (number, maker), result in comparisons.items():
        if number in manifests and not is_private(manifests[number]):
            names = [f"score.{result['comparison'][side]['version']}" for side in ("candidate", "against")]
            pairs, stated = counted(number, maker, *names), result["makers"].get(maker)
            due = len(pairs) if len(pairs) >= max(2, manifests[number]["round"]["quorum"]) else None
            if (
                report.require((stated and stated["phones"]) == due, "scores", len(pairs), "gave", result)
                and due
            ):
                report.seen["comparisons"] += 1
                check_mean((number, maker), stated["loss"], [a["loss"] - b["loss"] for a, b in pairs], report)
                check_words(number, maker, stated, names, operator.sub)
