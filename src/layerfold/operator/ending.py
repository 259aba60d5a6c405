"""What ending a round early can cost its acknowledged updates. No I/O.

Whoever ends a round asks first, whatever the round holds now. The close takes in the uploads that are in
flight, and gives up whatever then proves lost. Only a round that is merely hurried gives nothing up, and
needs no question. See journal/bugs/ending-a-round-dropped-updates-unasked.md.
"""

from collections.abc import Sequence

from layerfold.protocol.settings import RoundSettings


def cost(round_in_words: str, settings: RoundSettings, by_layer: Sequence[int]) -> str:
    """The words of that question. `by_layer` has the phones that are counted on each layer so far."""
    thin = sum(0 < phones < settings.quorum for phones in by_layer)
    dropped = [
        f"those on a layer with under {settings.quorum} phones (so far, {thin} of the layers)",
        *["those in any bucket that is still too small"] * bool(settings.masking),
        *["all of them, if they are too few for the privacy budget"] * bool(settings.budget),
        "any that storage has lost, or whose layer's step fails",
    ]
    return (
        f"Ending {round_in_words} now can drop acknowledged updates for good, also ones that are still "
        f"on their way: {'; '.join(dropped)}."
    ) + " It spends a round of the privacy budget, even with no phone in it." * bool(settings.budget)
