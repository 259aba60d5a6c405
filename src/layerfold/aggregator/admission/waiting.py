"""A private round that may pass idle invites nobody until so many phones have come that a layer must reach Q.

Phones that trained for a round below Q would train in vain, and their receipts would keep it open. Each
aggregator tells the others which phones it has seen, so one that asks several servers counts once.
"""

from collections.abc import Iterable

from xxhash import xxh32_intdigest

from layerfold.aggregator.state.book import Book


def _phones_needed(book: Book) -> int:
    """0 if the round invites as usual."""
    scheme = book.scheme
    if scheme.has_receipts or not (scheme.is_out_of_turns and scheme.least_phones):
        return 0
    return scheme.quorum(scheme.least_phones) * len(scheme.layers)


class Waiting:
    """The phones with a turn that have checked in to one round. A clash of hashes only counts too few."""

    def __init__(self, book: Book) -> None:
        self._book = book
        self._own: list[int] = []
        self._known: set[int] = set()

    def would_train_in_vain(self, phone: str, elsewhere: Iterable[int]) -> bool:
        """Count the phone, which must have a turn. `elsewhere` is what the other aggregators have told."""
        if len(self._known) >= (needed := _phones_needed(self._book)):
            return False
        self._known.update(elsewhere)
        if len(self._known) < needed and (mark := xxh32_intdigest(phone.encode())) not in self._known:
            self._known.add(mark)
            self._own.append(mark)
        return len(self._known) < needed

    def to_tell(self) -> tuple[int, ...]:
        """Never more than the round needs."""
        return tuple(self._own) if self._own and _phones_needed(self._book) else ()
