"""Keeps a maker's key that is withdrawn from costing the updates of its other keys' phones.

Holders withhold a whole bucket for one voucher of a key that they have dropped. So such a voucher is refused,
each key's phones have cells of their own, and the plan sets aside those of a key that goes after the receipt.
"""

import math
from collections.abc import Collection, Mapping

from layerfold.holder.messages import Greeting
from layerfold.masks.committee import Thresholds
from layerfold.masks.vouchers import MakerKeys
from layerfold.protocol.reasons import Reason, Refusal

Signer = tuple[str, int]
"""A maker, and its key's place among those that may vouch in the round."""
MOST_KEYS = 8
"""Of one maker, that are told apart. No holder lists more."""
_UNDECIDED_S = 30.0
"""For so long another server may still be saving the same body, which it took before the revocation."""


class Signers:
    def __init__(self, keys: MakerKeys) -> None:
        self._ids = {maker: sorted(own) for maker, own in keys.items()}
        self._revoked_at_s: dict[tuple[str, str], float] = {}
        self._seen_s = 0.0

    def follow(self, trusted: MakerKeys, now_s: float) -> None:
        self._revoked_at_s = {
            (maker, key_id): self._revoked_at_s.get((maker, key_id), now_s)
            for maker, own in self._ids.items()
            for key_id in own
            if key_id not in trusted.get(maker, ())
        }
        self._seen_s = now_s

    def place(self, maker: str, key_id: str) -> int:
        """Refuses one that was revoked since the terms were drawn up."""
        if (revoked_at_s := self._revoked_at_s.get((maker, key_id))) is None:
            return self._ids[maker].index(key_id) % MOST_KEYS
        why = "the key that signed this phone's voucher was revoked"
        if (left_s := revoked_at_s + _UNDECIDED_S - self._seen_s) > 0:
            raise Refusal(Reason.KEY_REVOKED, why, math.ceil(left_s))
        raise Refusal(Reason.BAD_TOKEN, why)

    def judge(
        self, signers: Collection[Signer], greetings: Mapping[str, Greeting], needed: Thresholds
    ) -> tuple[list[Signer], bool]:
        """Those that too many holders have dropped, and whether the silent ones could add to them."""
        listing = {
            (maker, place): sum(
                self._ids[maker][place] in one.maker_keys.get(maker, ()) for one in greetings.values()
            )
            for maker, place in signers
        }
        short = [signer for signer, count in sorted(listing.items()) if count < needed.shares]
        dropped = [one for one in short if listing[one] + needed.holders - len(greetings) < needed.shares]
        return dropped, dropped != short
