"""What is wrong with this aggregator, and what follows from it. Words are only for people."""

import enum

from layerfold.protocol.reasons import Reason, Refusal


class Ailment(enum.IntEnum):
    OUT_OF_TOUCH = enum.auto()
    """It has not joined the cluster, or cannot read the ledger."""
    BARRED = enum.auto()
    """It cannot join until an operator acts."""
    CANNOT_STORE = enum.auto()
    """It takes no upload until a write has landed."""
    SLOW_STORAGE = enum.auto()
    """It has not shown, in this close, that the storage nodes answer it and take its writes promptly."""
    STALLING = enum.auto()
    """The aggregator's process keeps stopping for a moment: `stalls.py`."""
    SLOW = enum.auto()
    """That, and enough of the others are well to take its phones."""
    SCRATCH_FAILED = enum.auto()
    """Only slow uploads need that disk, so a server without it is better than none."""
    SCRATCH_HANGS = enum.auto()
    WRONG_DATE = enum.auto()
    """It cannot judge tokens: `dates.py`."""
    DEPARTING = enum.auto()
    """The aggregator will drain as soon as its models have other homes."""
    DRAINING = enum.auto()


BETTER_THAN_NONE = Ailment.SCRATCH_FAILED, Ailment.WRONG_DATE
"""A server with one of these leaves its phones to any other that is well."""


class Fitness:
    def __init__(self) -> None:
        self._words = {Ailment.OUT_OF_TOUCH: "starting"}

    def note(self, ailment: Ailment, words: str | None) -> None:
        """With no words, it is over."""
        if words:
            self._words[ailment] = words
        else:
            self._words.pop(ailment, None)

    def of(self, *ailments: Ailment) -> str | None:
        """The words for the first of these that it has."""
        return next(filter(None, map(self._words.get, ailments)), None)

    def require_none(self, *ailments: Ailment) -> None:
        for ailment in filter(self._words.__contains__, ailments):
            if ailment is Ailment.DRAINING:
                raise Refusal(Reason.DRAINING, self._words[ailment], 0)
            raise Refusal(Reason.UNAVAILABLE, self._words[ailment])

    def doubting(self, refusal: Refusal) -> Refusal:
        """`bad_token` is final, so it must not rest on a wrong date."""
        why = self.of(Ailment.WRONG_DATE)
        return Refusal(Reason.UNAVAILABLE, why) if why and refusal.reason is Reason.BAD_TOKEN else refusal

    @property
    def trouble(self) -> str | None:
        """Why it cannot serve. Anyone may read this."""
        return self.of(Ailment.OUT_OF_TOUCH, Ailment.CANNOT_STORE)

    @property
    def told(self) -> str:
        """What its beat says. The others then spare it work, and do not count on it."""
        return self.of(Ailment.CANNOT_STORE, Ailment.SCRATCH_FAILED, Ailment.SLOW, Ailment.WRONG_DATE) or ""

    def why_unready(self, is_another_well: bool) -> str | None:
        """Why a balancer should send nothing here."""
        lesser = BETTER_THAN_NONE if is_another_well else (Ailment.SCRATCH_HANGS,)
        return self.of(Ailment.DRAINING) or self.trouble or self.of(*lesser, Ailment.SLOW)

    def may_lead(self, is_any_well: bool) -> bool:
        """If nobody can store, someone must still apply the retention that may make room."""
        return not (
            self.of(Ailment.DRAINING) or (is_any_well and self.of(Ailment.CANNOT_STORE, Ailment.SLOW))
        )
