"""Shows the phones' scores to people."""

from collections.abc import Sequence

from layerfold.operator.tables import table
from layerfold.protocol.scores import ComparisonResult, Estimate, Figures, Rise, VersionScores, verdict_of
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping

COLUMNS = ["Scored by", "Loss", "Top 1", "Top 3"]


def loss_text(loss: Estimate, sign: str = "") -> str:
    return f"{loss.mean:{sign}.4f} +/- {loss.margin:.4f}"


def cells(figures: Figures, sign: str = "") -> list[object]:
    shares = (f"{each.mean:{sign}.2%} +/- {each.margin:.2%}" for each in (figures.top1, figures.top3))
    return [f"{figures.phones:,}", loss_text(figures.loss, sign), *shares]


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
        rows = [[str(each.version), *cells(each.makers[maker])] for each in curves if maker in each.makers]
        return table(["Version", *COLUMNS], rows)
    rows = [
        [
            str(each.version),
            f"{each.median.loss:.4f}" if each.median else "",
            *(loss_text(each.makers[name].loss) if name in each.makers else "" for name in makers),
        ]
        for each in curves
    ]
    return table(["Version", "Median", *makers], rows)


def rise_line(rise: Rise) -> str:
    return (
        f"The loss on the phones of {rise.maker} has risen and stayed up: "
        f"{rise.loss:.3f}, from {rise.best_loss:.3f} at version {rise.best_version}."
    )


def headline(result: ComparisonResult, maker: str | None = None) -> str:
    """With a `maker`, the result is only its own part."""
    asked = result.comparison
    new, old = asked.candidate.version, asked.against.version
    if result.verdict is None:
        return f"Phones compare version {new} with version {old} in round {asked.round}."
    if not result.makers:
        return f"Too few phones of {maker or 'each maker'} compared versions {new} and {old}."
    votes = [verdict_of(each) for each in result.makers.values()]
    words = "not clearly better or worse" if result.verdict == "unclear" else result.verdict
    if maker:
        return f"For {maker}, version {new} is {words} than version {old}."
    return (
        f"Version {new} is {words} than version {old}: better for {votes.count('better')} of "
        f"{len(votes)} makers, and worse for {votes.count('worse')}."
    )


def doubt(result: ComparisonResult | None, shipping: Shipping, version: int, to_everyone: bool) -> str | None:
    """What speaks against shipping `version`, if phones compared it with the release, either way round.

    Harm to any maker always does. Before a trial goes to everyone, so does any result but "better".
    """
    if not (result and shipping.target):
        return None
    release = shipping.target.version
    outcomes = {(version, release): ("better", "worse"), (release, version): ("worse", "better")}
    if (pair := (result.comparison.candidate.version, result.comparison.against.version)) not in outcomes:
        return None
    good, bad = outcomes[pair]
    harms = any(verdict_of(each) == bad for each in result.makers.values())
    promotes = to_everyone and shipping.trial and shipping.trial.target.version == version
    return headline(result) if harms or (promotes and result.verdict != good) else None


def comparison_lines(result: ComparisonResult, maker: str | None = None) -> list[str]:
    rows = [[name, *cells(each, "+"), verdict_of(each)] for name, each in sorted(result.makers.items())]
    return [headline(result, maker), *(table(["Maker", *COLUMNS, ""], rows) if rows else [])]
