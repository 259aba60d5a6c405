"""The words that the commands and the web page share, so that they cannot disagree. No I/O."""

import textwrap
from collections.abc import Mapping, Sequence

from layerfold.protocol.messages import Origin
from layerfold.protocol.operator import DroppedLayer, ModelRow, OverallPrivacy
from layerfold.protocol.privacy import shown
from layerfold.protocol.scores import Rise

_MOST_DROPPED_LINES = 20
_WHY_DROPPED = {
    "too_small": "too few phones in a bucket",
    "too_large": "too many phones in a bucket",
    "too_long": "no honest phones could give that sum",
    "turned": "its sum pushed the model unlike its maker's other buckets",
    "no_key": "the key holders could not open it",
    "lost": "no disk had a sound sum",
}


def listed(names: Sequence[str]) -> str:
    return ", ".join(names[:6]) + (f" and {len(names) - 6} more" if len(names) > 6 else "")


def shortened(text: str, most_characters: int) -> str:
    """Cuts between words and shows the cut. A last sentence that advises a command stays whole."""
    if len(text) <= most_characters:
        return text
    start, _, last = text.rpartition(". ")
    advice = f" {last}" if start and "`" in last and len(last) < most_characters // 2 else ""
    rest = text.removesuffix(advice)
    room = most_characters - len(advice)
    return textwrap.shorten(rest, room, placeholder=" …", break_on_hyphens=False) + advice


def spending(model: ModelRow) -> str:
    if model.version is None:
        return ""
    spent = shown(model.epsilon or 0.0) + " or more" * model.is_unsettled
    if model.budget is None:
        return f"off, after {spent}" if model.epsilon else "off"
    return f"up to {model.budget:g}" if model.epsilon is None else f"{spent} of {model.budget:g}"


def overall_lines(spent: OverallPrivacy) -> list[str]:
    if not spent.epsilon_in_all:
        return []
    figure = f"epsilon {shown(spent.epsilon)} at delta {spent.delta:g}"
    lines = [
        f"Across models, a phone may have spent {figure}, or more if a budget was raised. That counts the "
        f"whole budgets of those whose lost rounds are not yet paid for: {listed(spent.unsettled)}."
        if spent.unsettled
        else f"Across models, deleted ones included, a phone has spent at most {figure}."
    ]
    if spent.was_recovered:
        lines.append("That leaves out any model of which a restore or a rescue found no trace.")
    if spent.unprotected:
        lines.append(f"That leaves out the rounds without privacy of: {', '.join(spent.unprotected)}.")
    return lines


def dropped_lines(rounds: Mapping[int, Sequence[DroppedLayer]], layers: Sequence[str]) -> list[str]:
    """One for each round, maker and reason. The newest are first."""
    groups: dict[tuple[int, str, str], list[DroppedLayer]] = {}
    for number in sorted(rounds, reverse=True):
        for one in rounds[number]:
            groups.setdefault((number, one.maker, one.why), []).append(one)
    # Small buckets are dropped every day, and must not crowd out the rest.
    kept = sorted(groups, key=lambda key: key[2] == "too_small")[:_MOST_DROPPED_LINES]
    lines = [
        f"Round {number} dropped {sum(one.phones for one in own):,} phones' layers of {maker} as {why} "
        f"({_WHY_DROPPED.get(why, 'by a rule of another release')}): "
        f"{listed([f'{layers[one.layer]} ({one.phones:,})' for one in own])}."
        for (number, maker, why), own in groups.items()
        if (number, maker, why) in kept
    ]
    return lines + [f"And {len(groups) - len(kept):,} more such lines."] * (len(groups) > len(kept))


def event(reverted_to: int | None, taken_from: Origin | None, recovered_from: int | None) -> str:
    """Where a version's weights came from, unless its round trained them."""
    if taken_from:
        return f"adopted from {taken_from}"
    if reverted_to is not None:
        return f"revert to {reverted_to}"
    return "" if recovered_from is None else f"recovered from {recovered_from}"


def rise_line(rise: Rise) -> str:
    return (
        f"The loss on the phones of {rise.maker} has risen and stayed up: "
        f"{rise.loss:.3f}, from {rise.best_loss:.3f} at version {rise.best_version}."
    )
