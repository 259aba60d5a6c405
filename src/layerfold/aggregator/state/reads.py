"""What a read of the ledger can be trusted for, as types that mypy checks.

| Type | The ledger was like this | It may decide |
|---|---|---|
| `State` | at some earlier moment | what a guarded write checks again, and what can never be undone |
| `Lately` | within `give_up_s` | an answer from memory, which a cut-off server must stop giving |
| `Fresh` | after the caller asked | an answer that must not be behind any other, such as a version |
| `Booked` | at some earlier moment, with every commit | that a phone is *not* counted, and a round's totals |

A function takes the weakest type that keeps its promise. Only `Tracker` makes a `Lately` or a `Fresh`, and
only `State.booked` a `Booked`. A caller that keeps a `Fresh` for a later request must treat it as a `State`.
"""

from typing import NamedTuple

from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.digest import Seated
from layerfold.aggregator.state.scheme import Sealed
from layerfold.aggregator.state.view import View


class State(NamedTuple):
    """A view of the ledger, and the book of the view's round."""

    view: View
    book: Book

    def booked(self) -> "Booked | None":
        """None unless this aggregator keeps the books, and has read every commit in the view."""
        return Booked(*self) if self.view.is_booked else None


class Lately(State):
    """The server was in touch with the ledger a moment ago, so no rescue or restore has long overtaken it."""

    __slots__ = ()


class Fresh(Lately):
    """The result of a linearizable read that began after the caller asked for it."""

    __slots__ = ()


class Booked(State):
    """The book has at least the commits in the view."""

    __slots__ = ()

    def is_sealed_without(self, phone: str) -> bool:
        """Whether the round can never count the phone."""
        return self.view.round.phase == "sealed" and phone not in self.book.receipts

    def sealed(self) -> Sealed:
        """All that a scheme may know of the round, which must be sealed."""
        view, book = self
        return Sealed(view, book.counts, book.receipts, book.is_withheld)

    def seated(self) -> Seated:
        view, book = self
        return Seated(book.number, view.revision, frozenset(view.members), book.by_holder)


class Bare(NamedTuple):
    """A fresh view with no book, for what needs only the ledger."""

    view: View
