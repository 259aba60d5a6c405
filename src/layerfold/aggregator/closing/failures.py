"""What holds a close up on every aggregator alike: arithmetic that fails, or another party."""

import logging
from collections.abc import Callable
from typing import TypeVar

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.support import logs
from layerfold.support.supervisor import words_for

logger = logging.getLogger(__name__)
T = TypeVar("T")
U = TypeVar("U")


class Uncomputable(Unavailable):
    """A step, the scores or the learning state. Never a total, without which no version may be published."""


class Awaiting(Unavailable):
    """A scheme needs the word of another party. The message names it, and says what would help."""


class Refilling(Unavailable):
    """Key holders are taking the envelopes that they lack. That needs time, and no operator."""


def unless_passed(what: str, is_ended: bool, work: Callable[[], T], instead: U) -> T | U:
    """The result of `work`, or `instead` if that cannot be computed and an operator has ended the round.

    What may pass, such as a lack of memory, is left to be tried again.
    """
    try:
        return work()
    except (MemoryError, OSError, LayerfoldError):
        raise
    except Exception as error:
        why = f"{what} failed with {words_for(error)}"
        if not is_ended:
            raise Uncomputable(why) from error
        logs.event(logger, "passed_over", logging.WARNING, why=why)
        return instead
