"""Shows the phones' scores to people."""

from collections import defaultdict
from collections.abc import Sequence

from layerfold.operator.tables import table
from layerfold.protocol.recipe import ReleasePrecision
from layerfold.protocol.scores import (
    GUEST,
    ComparisonResult,
    Estimate,
    Figures,
    Measure,
    VersionScores,
    leaning,
    verdict_of,
)
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping

COLUMNS = ["Scored by", "Loss", "Top 1", "Top 3", "Word 1", "Word 3"]
_MEASURES: dict[Measure, str] = {"loss": "the loss", "word1": "Word 1", "word3": "Word 3"}


def loss_text(loss: Estimate, sign: str = "") -> str:
    return f"{loss.mean:{sign}.4f} +/- {loss.margin:.4f}"


def cells(figures: Figures, sign: str = "") -> list[object]:
    words = (figures.words.top1, figures.words.top3) if figures.words else (None, None)
    found = figures.top1, figures.top3, *words
    shares = (f"{each.mean:{sign}.2%} +/- {each.margin:.2%}" if each else "-" for each in found)
    return [f"{figures.phones:,}", loss_text(figures.loss, sign), *shares]


def basis_note(one: VersionScores, curves: Sequence[VersionScores]) -> str:
    """Its precision and window, if they are not those of the newest."""
    return f" (at {one.basis})" if one.basis != curves[-1].basis else ""


def curve_lines(
    curves: Sequence[VersionScores], settings: RoundSettings, maker: str | None = None
) -> list[str]:
    """Every maker's loss, or all the figures of one."""
    makers = sorted({name for each in curves for name in each.makers if maker in (None, name)})
    if not makers:
        least = (
            "enough phones, given the privacy noise,"
            if settings.budget
            else f"{max(settings.quorum, 2)} phones"
        )
        return [f"No recent round had scores from {least} of {maker or 'any one maker'}."]
    if maker:
        rows = [
            [f"{each.version}{basis_note(each, curves)}", *cells(each.makers[maker])]
            for each in curves
            if maker in each.makers
        ]
        return table(["Version", *COLUMNS], rows)
    rows = [
        [
            f"{each.version}{basis_note(each, curves)}",
            f"{each.median.loss:.4f}" if each.median else "",
            *(loss_text(each.makers[name].loss) if name in each.makers else "" for name in makers),
        ]
        for each in curves
    ]
    return table(["Version", "Median", *makers], rows)


def headline(result: ComparisonResult, maker: str | None = None) -> str:
    """With a `maker`, the result is only its own part."""
    asked = result.comparison
    new, old = asked.pair
    if result.is_withheld:
        return f"A comparison in a model that this token is not for speaks against version {new}."
    if result.is_void:
        return f"Round {asked.round} left no comparison of version {new} with {old}."
    if result.unreadable:
        return f"Round {asked.round} compared version {new} with {old}, and the result cannot be read."
    if result.verdict is None:
        return f"Phones compare version {new} with version {old} in round {asked.round}."
    if not result.makers:
        return f"Too few phones of {maker or 'each maker'} compared versions {new} and {old}."
    votes = [verdict_of(each, asked.judge_by) for each in result.makers.values()]
    by = "" if asked.judge_by == "loss" else f" by {_MEASURES[asked.judge_by]}"
    words = "not clearly better or worse" if result.verdict == "unclear" else result.verdict
    hidden = list(map(result.leaning_of, result.makers)) != votes
    caveat = " Masks hide the spread of so few phones, so harm cannot be ruled out." if hidden else ""
    if by and (wordless := sorted(name for name, each in result.makers.items() if not each.words)):
        caveat = (
            f" Too few phones of {', '.join(wordless)} scored words, so only the loss can warn of harm there."
        )
    if maker:
        return f"For {maker}, version {new} is {words} than version {old}{by}.{caveat}"
    return (
        f"Version {new} is {words} than version {old}{by}: better for {votes.count('better')} of "
        f"{len(votes)} makers, and worse for {votes.count('worse')}.{caveat}"
    )


def doubt(
    results: Sequence[ComparisonResult],
    shipping: Shipping,
    version: int,
    to_everyone: bool,
    precision: ReleasePrecision = "average",
    by: Measure = "loss",
) -> str | None:
    """What speaks against shipping `version` in that precision. `results` are its own, the newest first.

    Harm to a maker does, until that maker judges the pair again in that model, in the same precisions or as
    they ship.
    So does a result that cannot be read. Before a trial goes to everyone, its last comparison with the
    release as they ship must have found it better, `by` today's measure. A version that met an 8-bit
    release only in float32 has not been judged for 8 bits.
    """
    release = str(shipping.target.version) if shipping.target else None
    released_as = shipping.precision_of(shipping.target.version) if shipping.target else "average"
    if (str(version), precision) == (release, released_as):
        return None
    needs_proof = bool(to_everyone and shipping.trial and shipping.trial.target.version == version)
    judged, unproven, is_settled = defaultdict[tuple[str, str, str], set[str]](set), None, False
    for result in results:
        asked = result.comparison
        for (own, other), good, bad in (
            (asked.sides, "better", "worse"),
            (asked.sides[::-1], "worse", "better"),
        ):
            if asked.label(own.ref) != str(version) or (str(version), own.precision) == (
                release,
                released_as,
            ):
                continue
            rival = repr(asked.guest) if other.ref.model == GUEST else asked.label(other.ref)  # by id
            scored = rival, own.precision, other.precision
            shipped = rival, precision, released_as if rival == release else "average"
            since = judged[scored] | judged[shipped]
            standing = result.makers.keys() - (() if result.stands_alone else since)
            harms = any(result.leaning_of(maker) == bad for maker in standing)
            # The lost result of a challenger that was not shipped says nothing against going back.
            is_lost = (
                result.unreadable and not since and asked.label(asked.candidate) in (str(version), release)
            )
            if harms or is_lost or result.is_withheld:
                return headline(result)
            if harmed := sorted(maker for maker in standing if leaning(result.makers[maker], by) == bad):
                whom = ", ".join(harmed)
                return f"{headline(result)} By {_MEASURES[by]}, version {version} is worse for {whom}."
            is_flattered = own.precision != other.precision == precision == "int8"
            if rival == release and not is_settled and scored == shipped:
                is_settled, unproven = (
                    True,
                    headline(result) if needs_proof and result.verdict != good else None,
                )
                if needs_proof and not unproven and asked.judge_by != by:
                    unproven = f"{headline(result)} They have not been compared by {_MEASURES[by]}."
            elif rival == release and not is_settled and (needs_proof or is_flattered):
                unproven = unproven or f"{headline(result)} They have not been compared as they would ship."
            judged[scored].update(result.makers)
    if needs_proof and not (is_settled or unproven):
        return (
            f"Version {version} has not been compared with the release: `layerfold compare trial` does that."
        )
    return unproven


def comparison_lines(result: ComparisonResult, maker: str | None = None) -> list[str]:
    rows = [
        [name, *cells(each, "+"), verdict_of(each, result.comparison.judge_by)]
        for name, each in sorted(result.makers.items())
    ]
    return [headline(result, maker), *(table(["Maker", *COLUMNS, ""], rows) if rows else [])]
