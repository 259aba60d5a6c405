"""The most phones that one maker may have in a round. Makers that are enrolled but silent take no share."""

import math

from layerfold.protocol.settings import RoundSettings


def limit(settings: RoundSettings, makers: int) -> int | None:
    share = max(settings.max_maker_share, 1 / max(1, makers))
    return None if share >= 1 else max(math.ceil(share * settings.goal), settings.quorum)


def maker_limit(settings: RoundSettings, live: int, expected: int, since_first_s: float) -> int | None:
    """`live` makers have a phone counted in this round, and `expected` had one in the last.

    Room is kept for the expected ones until a phone's time after the round's first update.
    """
    is_early = since_first_s < min(settings.phone_s, settings.deadline_s / 2)
    return limit(settings, max(live, expected) if is_early else live)
