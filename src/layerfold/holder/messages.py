"""What aggregators ask of a holder, in MessagePack. A refusal is a `Problem`, in JSON."""

from typing import Annotated

from msgspec import Meta, Struct

from layerfold.masks.committee import Offer, Vote
from layerfold.masks.plan import Roll
from layerfold.protocol.masking import MOST_HOLDERS, MOST_STRANDS
from layerfold.protocol.operator import Expiry

MOST_BYTES = 32 << 20
"""Of a request or an answer. One slot of 250,000 phones with the longest names fits."""
MOST_PARTS = 256

Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]


class Greeting(Struct, frozen=True):
    offer: Offer
    clusters: tuple[str, ...]
    maker_keys: dict[str, tuple[str, ...]]
    """The ids of those that it pins."""
    least_phones: int
    terms_format: int = 1
    """The latest that it reads."""
    box_keys: tuple[str, ...] = ()
    """All that it still has."""
    trouble: str = ""
    """Why it could not vote now."""
    certificate_expires_at: Annotated[float, Meta(ge=0, le=1e12)] | None = None
    most_strands: Annotated[int, Meta(ge=1)] = 1
    """How many draws of one maker's noise it makes, and opens, in one round."""
    knows_stand_ins: bool = False
    """The holder draws noise for another maker's bucket, and opens a bucket that has enough such draws."""
    is_stopping: bool = False
    """The holder will stop as soon as no round holds it, so new terms must not count on it."""
    certificates: Annotated[tuple[Expiry, ...], Meta(max_length=2)] = ()
    release: Annotated[str, Meta(pattern=r"^[\w.+!-]{0,64}$")] = ""
    newest_format: int = 0
    """Of the ledger: it can serve the masked rounds of that format."""


class Certificate(Struct, frozen=True):
    """That those terms have this plan, and can have no other."""

    terms_digest: Digest
    plan: Digest
    votes: Annotated[list[Vote], Meta(max_length=MOST_HOLDERS)]


class Request(Struct, frozen=True, kw_only=True):
    terms_digest: Digest
    terms: bytes = b""
    """Sent once the holder has said `not_found`, and with every vote."""
    closed: Certificate | None = None
    """With `finish` and `noise`: of the last round to have closed. The next draw of noise depends on it."""
    opened: Certificate | None = None
    """With `noise`: of the last round that opened this holder's, which it may have been away for."""
    strand: Annotated[int, Meta(ge=0, lt=MOST_STRANDS)] = 0
    """With `noise`: which of the round's draws."""
    maker: Annotated[str, Meta(max_length=64)] = ""
    """With `noise`: the maker whose holder this one stands in for."""
    applied: dict[int, int] | None = None
    """With `noise`, by layer: the last round whose draw on that strand reached the weights, if known."""
    is_held: bool = False
    """With `keep`: a restart could stall the round, so the holder should not stop until it is let go."""
    gives_way: bool = False
    """With that: the round is stuck, so its hold ends if another model awaits its terms."""


class Hear(Request, frozen=True, kw_only=True):
    parts: Annotated[list[bytes], Meta(max_length=MOST_PARTS)]


class Heard(Struct, frozen=True):
    refused: dict[int, str]
    """Why, by the part's place in the request."""
    words: dict[int, bytes] = {}
    """As a witness of each noise that it took."""


class AskCodes(Request, frozen=True, kw_only=True):
    """A piece of the noise whose envelope has this mark."""

    mark: bytes
    layer: int
    piece: int


class AskVote(Request, frozen=True, kw_only=True):
    plan: Digest


class Release(Request, frozen=True, kw_only=True):
    digests: dict[int, Digest]
    """Of every slot's buckets. Together they are the plan."""
    votes: Annotated[list[Vote], Meta(max_length=MOST_HOLDERS)]
    slot: int
    rolls: list[Roll]
    wanted: list[int]
    """The places of the rolls to answer for."""


class Released(Struct, frozen=True):
    has_key: bool
    """False if its disk no longer has the key that the terms name."""
    shares: list[bytes | None] = []
    """For each wanted roll: its share of the sum of the rows, if it gives one."""
    unheard: bytes = b""
    """The marks of the envelopes that it lacks, joined."""
    too_small: list[int] = []
    """The places among `shares` that it withheld by its own `least_phones`, which its maker can lower."""
    spoiled: list[int] = []
    """The places that it withheld because a phone's box did not open. Release 0.7.0 does not say."""
