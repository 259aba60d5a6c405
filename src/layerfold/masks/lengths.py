"""The one length that every phone of a bucket sends, in a round without a budget.

It follows from the bits and the largest bucket alone. So the operator cannot hush a phone, and no honest sum
can wrap. A *step* is what one code is worth. `journal/masks-one-length.md` has what lost.
"""

from layerfold.masks.arithmetic import MOST_BITS, ROOM
from layerfold.protocol.masking import MaskSettings

LEAST_STEPS = 2.0
"""Phones refuse fewer. Their rounding is then at most a seventh of their delta."""
DUE_STEPS = 4.0
"""Servers give at least so many. With 2.4 a long run lost 4% of its gain, and with 5 under 2%."""
_USED_RANGE = 15 / 16
"""No honest sum reaches the rest, so a few hundred values of garbage show."""
_ERROR_STEPS = 1.0
"""The most that a phone's rounding and its mask's error add to a value."""


def most_steps(bits: int, most_phones: int) -> float:
    """A phone cuts each of its rotated values to this, either way."""
    return _USED_RANGE * 2.0 ** (bits - 1) / most_phones - _ERROR_STEPS


def usual_steps(bits: int, most_phones: int) -> float:
    """The root mean square of those values."""
    return most_steps(bits, most_phones) / ROOM


def peak_steps(bits: int, most_phones: int, phones: int) -> float:
    """No value of an opened sum of so many honest phones is larger."""
    return phones * (most_steps(bits, most_phones) + _ERROR_STEPS)


def fitted(masks: MaskSettings) -> tuple[int, int]:
    """The bits and the largest bucket. Bits rise as far as they must.

    Release 0.5.0 stored buckets that no bits suit. Those stay as large as phones accept.
    """
    for bits in range(masks.bits, MOST_BITS + 1):
        if usual_steps(bits, masks.most_phones) >= DUE_STEPS:
            return bits, masks.most_phones
    room = int(_USED_RANGE * 2 ** (MOST_BITS - 1) / (ROOM * LEAST_STEPS + _ERROR_STEPS))
    return MOST_BITS, min(masks.most_phones, room)
