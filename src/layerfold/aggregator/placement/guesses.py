"""How much the models on other servers need a phone, without asking for each. It reads no clock.

A home's answer for one phone stands for its maker's next ones. It cannot stand for a phone that the home may
have invited, which must meet the same model again. A wrong guess costs an ask: journal/guessing-needs.md.
"""

import math

from layerfold.aggregator.admission.appointments import Appointments
from layerfold.aggregator.admission.gate import Need
from layerfold.protocol.tokens import Caller

NEED_LASTS_S = 5.0
_PHONE_KNOWN_S = 3600.0
_MOST_NEEDS = 4096


def _mark(caller: Caller) -> int:
    return hash((caller.maker, caller.subject)) % 2**64


class Guesses:
    def __init__(self) -> None:
        self._needs: dict[tuple[str, str], tuple[Need, float]] = {}
        """By scope and maker, with the time until which each stands."""
        self._known = Appointments()

    def need(self, scope: str, caller: Caller, now_s: float) -> Need | None:
        need, until_s = self._needs.get((scope, caller.maker), (None, -math.inf))
        return need if now_s < until_s and not self._known.is_early(_mark(caller), now_s) else None

    def note_phone(self, caller: Caller, now_s: float) -> None:
        """Another server may invite it."""
        self._known.make(_mark(caller), now_s + _PHONE_KNOWN_S)

    def note_need(self, scope: str, caller: Caller, need: Need, now_s: float) -> None:
        """What is said of a phone that has asked before is no guide to the others."""
        if len(self._needs) >= _MOST_NEEDS:
            self._needs.clear()
        if need.is_willing and not (need.claim or self._known.is_early(_mark(caller), now_s)):
            self._needs[scope, caller.maker] = need, now_s + NEED_LASTS_S

    def note_no_place(self, scope: str, caller: Caller) -> None:
        """A model holds each phone that it turns away to a time, so no more are sent there on a guess."""
        if (kept := self._needs.get((scope, caller.maker))) and kept[0].has_place:
            del self._needs[scope, caller.maker]
