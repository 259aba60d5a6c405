"""Scores the two versions that an invitation asks a phone to compare."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from layerfold.client.phone import Client, Model
from layerfold.client.threads import in_thread
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation
from layerfold.protocol.scores import Score

_LEAST_PATIENCE_S = 10.0


async def compare(
    client: Client, invitation: Invitation, scorer: Callable[[Model], Score | None]
) -> dict[int, Score | None]:
    """`scorer` must use the same text each time. One model is held at once.

    A comparison must not cost the phone its update. So the downloads share half of the time that the round
    had left, and a version that fails to come gets no score.
    """
    found: dict[int, Score | None] = {}
    if asked := invitation.compare:
        patience_s = max(_LEAST_PATIENCE_S, invitation.deadline_s / 2) / len(asked.versions)
        found = dict.fromkeys(ref.version for ref in asked.versions)
        with contextlib.suppress(LayerfoldError, TimeoutError):
            for ref in asked.versions:
                model = await asyncio.wait_for(client.download(ref, asked.known_precision), patience_s)
                found[ref.version] = await in_thread(partial(scorer, model))
                del model
    return found
