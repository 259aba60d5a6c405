"""Scores the two versions that an invitation asks a phone to compare."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from layerfold.client.machine.phone import Model
from layerfold.client.phone import Client
from layerfold.client.threads import in_thread
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation
from layerfold.protocol.scores import Score

_OVERDUE_S = 10.0
"""For a round that invites past its deadline, and so has no time to halve."""


async def compare(
    client: Client, invitation: Invitation, scorer: Callable[[Model], Score | None]
) -> dict[int, Score | None]:
    """`scorer` must use the same text each time. One model is held at once.

    A comparison must not cost the phone its update. So it gets half of the time that the round has left now,
    or 10 s if it is overdue, and a version that is not scored by then gets no score.
    """
    if not (asked := invitation.compare):
        return {}
    found: dict[int, Score | None] = dict.fromkeys(ref.version for ref in asked.versions)
    with contextlib.suppress(LayerfoldError, TimeoutError):
        async with asyncio.timeout(
            client.seconds_left(invitation) / 2 if invitation.deadline_s else _OVERDUE_S
        ):
            for ref in asked.versions:
                model = await client.download(ref, asked.known_precision, keep=False)
                found[ref.version] = await in_thread(partial(scorer, model))
                del model
    return found
