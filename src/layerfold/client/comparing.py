"""Scores the two versions that an invitation asks a phone to compare."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from layerfold.client import unseen
from layerfold.client.machine.phone import Model
from layerfold.client.phone import Client
from layerfold.client.threads import in_thread
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation
from layerfold.protocol.scores import Score


async def compare(
    client: Client, invitation: Invitation, scorer: Callable[[Model], Score | None]
) -> dict[int, Score | None]:
    """`scorer` must use the same text each time. One model is held at once, except in a private round.

    There, call it before any text is read: it fetches both first. In a private or masked round, a
    scorer's error gives no score.

    A comparison must not cost the phone its update. So it gets half of the time that the round has left now,
    or as long as an overdue round will wait. A version that is not scored by then gets no score.
    """
    if not (asked := invitation.compare):
        return {}
    found: dict[int, Score | None] = dict.fromkeys(ref.version for ref in asked.versions)

    def score(model: Model) -> Score | None:
        with unseen.failures("comparing", unseen.hides_text(invitation)):
            return scorer(model)
        return None

    with contextlib.suppress(LayerfoldError, TimeoutError):
        async with asyncio.timeout(
            client.seconds_left(invitation) / 2 if invitation.deadline_s else asked.overdue_s
        ):
            for refs in [asked.versions] if invitation.private_layers else zip(asked.versions):
                models = [await client.download(ref, asked.known_precision, keep=False) for ref in refs]
                for ref in refs:
                    found[ref.version] = await in_thread(partial(score, models.pop(0)))
    return found
