"""Names each maker whose phones learning is being shielded from."""

from collections.abc import Sequence

from layerfold.learning.votes import OUTSIZED, Concern

_WORDS = {
    "outsized": (
        "send values over {times:g} times the other makers' for {layers}, and count for less there. "
        "Ask the maker whether its app follows the recipe and sends differences, not weights."
    ),
    "heavy": (
        "took far more than their part of {layers}, and their weights there are cut. "
        "Ask the maker whether its app follows the prices."
    ),
    "steering": (
        "push along or against the earlier steps far harder than the other makers', most of all in {layers}, "
        "and may count for less. Text that is far from the others' can do that too, so ask the maker what "
        "its phones train on, and what its app adds to updates."
    ),
    "examples": "claim over {times:g} times the other makers' examples. Their weights are limited.",
    "reach": (
        "mostly say that they cannot reach {layers}, which the other makers' can. A block learns more slowly "
        "for each phone that it lacks. Ask the maker whether its app recomputes blocks."
    ),
    "head only": (
        "in recent rounds include some that can train only the head. Every block's rate is limited, or the "
        "model would drift. Ask the makers to give such phones the memory for one block."
    ),
}


def _named(indices: Sequence[int], layers: Sequence[str]) -> str:
    more = f" and {len(indices) - 1} more layers" if len(indices) > 1 else ""
    return "".join(layers[index] for index in indices[:1]) + more


def warnings(concerns: Sequence[Concern], layers: Sequence[str]) -> list[str]:
    return [
        (f"The phones of {each.maker} " if each.maker else "The phones ")
        + _WORDS[each.kind].format(times=OUTSIZED, layers=_named(each.layers, layers))
        for each in concerns
    ]
