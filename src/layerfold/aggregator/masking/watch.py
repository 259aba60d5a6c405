"""While a masked round is open, the leader looks every few seconds whether its holders could still open it.

Its beat then names the makers' keys whose phones no aggregator may invite or count. The leader also tells
the holders whether they may restart.
"""

import asyncio
import logging
import math
import time
from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

from layerfold.aggregator.masking import drawing, restarts
from layerfold.aggregator.state.view import View
from layerfold.holder.client import Holders
from layerfold.holder.messages import Greeting
from layerfold.masks.terms import Round
from layerfold.masks.vouchers import MakerKeys
from layerfold.protocol.records import Config
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)

_EVERY_S = 4.0
_OLDEST_GREETING_S = 3.5
"""Of one that another model asked for. So a server greets each holder about once a look, not once a model."""
_STUCK_AFTER_S = 120.0
"""Past a round's deadline and its wait for a quorum. That leaves time for late comparisons."""


class Finding(NamedTuple):
    shut: tuple[str, ...] = ()
    """The ids of the keys whose buckets too few holders could open."""
    is_void: bool = False
    """Every update would be dropped, apps refuse the terms, or a holder waits for the round so as to stop.
    An empty round ends at once."""
    is_behind: bool = False
    """New terms would take another key, or pass with fewer holders. An empty round ends once it is idle."""
    usable: MakerKeys = MappingProxyType({})
    """The keys that new terms would take."""


def judge(
    round: Round, keys: MakerKeys, config: Config, greetings: Mapping[str, Greeting], date_s: float
) -> Finding:
    """A holder that is silent may have everything."""
    needed, offers = round.thresholds, round.terms.holders
    heard = [(offer, greetings[offer.holder]) for offer in offers if offer.holder in greetings]
    able = [
        one
        for offer, one in heard
        if offer.box_key in one.box_keys and one.least_phones <= round.terms.least_phones
    ]
    shut = tuple(
        key_id
        for maker, own in keys.items()
        for key_id in own
        if sum(key_id in one.maker_keys.get(maker, ()) for one in able) + len(offers) - len(heard)
        < needed.shares
    )
    usable = drawing.usable_keys(config, greetings)
    has_new_key = any(
        own.keys() - keys.get(maker, ())
        for maker, own in usable.items()
        if maker in config.holders or not round.terms.budget
    )
    is_refused = bool(drawing.out_of_date(offers, greetings, date_s)) and len(heard) >= needed.votes
    return Finding(shut, len(shut) == sum(map(len, keys.values())) or is_refused, has_new_key, usable)


def _is_stuck(view: View) -> bool:
    settings = view.round.settings
    is_late = view.round_age_s > settings.deadline_s + settings.quorum_wait_s + _STUCK_AFTER_S
    return view.round.phase == "open" and (view.config.paused or is_late)


class Watch:
    def __init__(self, round: Round, keys: MakerKeys) -> None:
        self._round, self._keys = round, keys
        self.finding: Finding | None = None
        self._greetings: dict[str, Greeting] = {}
        """The last of each holder. One that had lost its key does not get it back by falling silent."""
        self._promised: dict[str, str] = {}
        """By holder, the life in which it promised to keep its box key. A restart may be from an old disk."""
        self._held: set[str] = set()
        """The holders that may have been told not to stop."""
        self._was_idle = False
        self._looking: asyncio.Task[None] | None = None
        self._looked_s = -math.inf
        self._began_s = now_s()
        """An earlier greeting may be older than the offer in the terms."""

    def look(self, view: View, holders: Holders) -> None:
        """It waits for nothing."""
        if now_s() >= self._looked_s + _EVERY_S and not (self._looking and not self._looking.done()):
            self._looked_s, self._looking = now_s(), spawn(self._look(view, holders))

    async def _look(self, view: View, holders: Holders) -> None:
        try:
            since_s = max(self._began_s, now_s() - _OLDEST_GREETING_S)
            greetings = await holders.greetings(self._round.terms.cluster, since_s=since_s)
            self._greetings |= greetings
            finding = judge(self._round, self._keys, view.config, self._greetings, time.time())
            margin = restarts.margin(self._round, greetings)
            # A paused round with no receipt holds nobody, and gives way to new terms if it then has to.
            is_idle = view.config.paused and not view.sequences
            self._was_idle |= is_idle
            would_wait = bool(margin.away) and margin.spare < 0
            gives_way = self._was_idle and would_wait and len(greetings) >= self._round.thresholds.votes
            held = set() if is_idle else restarts.to_hold(margin, greetings, self._held)
            delays_a_stop = any(greetings[name].is_stopping for name in held)
            self.finding = finding._replace(
                is_void=finding.is_void or delays_a_stop, is_behind=finding.is_behind or gives_way
            )
            await self._tell(holders, greetings, held, _is_stuck(view))
        except Exception:
            logger.exception("watch_failed")

    async def _tell(
        self, holders: Holders, greetings: Mapping[str, Greeting], held: set[str], is_stuck: bool
    ) -> None:
        lives = {name: greeting.offer.life for name, greeting in greetings.items()}
        self._held |= held
        due = [name for name, life in lives.items() if name in self._held or self._promised.get(name) != life]
        told = await holders.keep(self._round, due, held=held, gives_way=is_stuck)
        self._promised |= {name: lives[name] for name in told}
        self._held -= told - held

    def end(self) -> None:
        if self._looking:
            self._looking.cancel()
