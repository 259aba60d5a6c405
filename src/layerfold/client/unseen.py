"""Keeps a private or masked turn going whatever fails on its text, and blurs how long that text took.

journal/what-a-server-sees-of-a-turn.md lists all that a server can observe, and what keeps the text out.
"""

import asyncio
import logging
import math
from collections.abc import Iterator
from contextlib import contextmanager

from layerfold.client.threads import Stopped
from layerfold.protocol.messages import Invitation
from layerfold.support import logs

logger = logging.getLogger(__name__)

_LAST_STEPS = 3 / 4, 7 / 8, 15 / 16, 31 / 32
_INTERRUPTIONS = asyncio.CancelledError, Stopped, KeyboardInterrupt, SystemExit, GeneratorExit


def hides_text(invitation: Invitation) -> bool:
    """Whether the round is private or masked."""
    return bool(invitation.private_layers or invitation.terms)


def padding_s(taken_s: float, left_s: float) -> float:
    """A model can run longer on certain words, so a private turn takes 1, 2, 4 or 8 seconds, and so on.

    The steps are shorter near the deadline, which was `left_s` away as it began.
    """
    late_s = (part * left_s for part in _LAST_STEPS if part * left_s >= taken_s)
    return min([math.exp2(math.ceil(math.log2(max(1, taken_s)))), *late_s]) - taken_s


@contextmanager
def failures(step: str, is_hidden: bool = True) -> Iterator[None]:
    """A model or a tokenizer can make any error depend on the text, so it goes only to the phone's log."""
    try:
        yield
    except BaseException as error:  # A tokenizer that is written in Rust panics with no `Exception`.
        if not is_hidden or isinstance(error, _INTERRUPTIONS):
            raise
        logs.event(logger, "private_step_failed", logging.WARNING, step=step, why=repr(error))
