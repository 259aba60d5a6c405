"""What the ledger and a version's record hold of masked rounds. `masks/` has what phones and holders read."""

from typing import Annotated

from msgspec import Meta, Struct

from layerfold.support.patterns import described

MOST_HOLDERS, MOST_IDENTITIES = 15, 4
LEAST_PHONES = 10
MOST_PHONES = 1462
"""The largest bucket that 16 bits suit."""
MOST_STRANDS = 128
"""Under a budget, a holder makes at most so many draws of noise for a round, each on its own *strand*."""
TERMS_FORMAT = 2
LEAST_RATE = 1e-8
"""Of `recipe.rate`. Far under it, most of a delta's values would be read as zeros."""

Hex32 = Annotated[str, described(r"^[0-9a-f]{64}\Z", "64 hex digits in lower case")]


class MaskSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    bits: Annotated[int, Meta(ge=8, le=16)] = 12
    """The fewest for each value that a phone uploads. A round takes more if `most_phones` or a budget needs
    them: 12 hold 91 phones, and each further one twice as many. `recipe.wire` is not used."""
    least_phones: Annotated[int, Meta(ge=3, le=1000)] = LEAST_PHONES
    """No smaller bucket is opened. Holders and apps refuse fewer than ten, unless their makers say so."""
    most_phones: Annotated[int, Meta(le=10_000)] = 74
    """In a bucket, and at most 1,462. Larger buckets are less precise. The aggregators together keep one
    layer's upload in memory for each bucket."""

    def __post_init__(self) -> None:
        if self.most_phones < 3 * self.least_phones:
            raise ValueError("most_phones must be at least three times least_phones")


class Seat(Struct, frozen=True, forbid_unknown_fields=True):
    """Where aggregators find a key holder, and the keys that it may sign with."""

    url: Annotated[
        str, described(r"^https?://[^/\s@?#]{1,255}/?\Z", "https://HOST:PORT, with nothing after it")
    ]
    keys: Annotated[tuple[Hex32, ...], Meta(min_length=1, max_length=MOST_IDENTITIES)]


class Dropped(Struct, frozen=True):
    """One maker's buckets on one layer that were counted and not applied, all for one reason."""

    maker: str
    why: str
    phones: int
    cells: tuple[int, ...]
    """As those phones' receipts name them."""


class Pooled(Struct, frozen=True):
    """What one maker's buckets on one layer showed."""

    phones: int
    """In those that could be applied."""
    norm: float
    agreement: int
    weight: int = 0
    """Of those phones."""
    recent_agreement: int = 0


class Opening(Struct, frozen=True):
    """Of one layer."""

    makers: dict[str, Pooled] = {}
    dropped: tuple[Dropped, ...] = ()
    damping: float = 1.0
    spoiled: tuple[str, ...] = ()
    """The makers with a bucket that holders were asked for, and that did not open or was turned."""
    strands: dict[str, tuple[int, ...]] = {}
    """Under a budget, by the name of their drawer: those whose noise is in the layer's total."""

    @property
    def phones(self) -> int:
        return sum(one.phones for one in self.makers.values())
