"""Keeps a maker's key that is withdrawn from costing the updates of its other keys' phones.

Holders withhold a whole bucket for one voucher of a key that they have dropped. So such a voucher is refused,
each key's phones have cells of their own, and the plan sets aside those of a key that goes after the receipt.
"""

from collections.abc import Collection

from layerfold.holder.messages import Greeting
from layerfold.masks.committee import Thresholds
from layerfold.masks.vouchers import MakerKeys
from layerfold.protocol.reasons import Reason, Refusal

Signer = tuple[str, int]
"""A maker, and its key's place among those that may vouch in the round."""
MOST_KEYS = 8
"""Of one maker, that are told apart. No holder lists more."""


class Signers:
    def __init__(self, keys: MakerKeys) -> None:
        self._ids = {maker: sorted(own) for maker, own in keys.items()}
        self.trusted = keys

    def place(self, maker: str, key_id: str) -> int:
        """The refusal is not final: another server may be saving the same body, and the key may come back."""
        if key_id not in self.trusted.get(maker, ()):
            raise Refusal(Reason.KEY_REVOKED, "the key that signed this phone's voucher was revoked", 30)
        return self._ids[maker].index(key_id) % MOST_KEYS

    def judge(
        self, signers: Collection[Signer], able: Collection[Greeting], silent: int, needed: Thresholds
    ) -> tuple[list[Signer], bool]:
        """Those that too many holders have dropped, and whether the silent ones could add to them."""
        listing = {
            (maker, place): sum(self._ids[maker][place] in one.maker_keys.get(maker, ()) for one in able)
            for maker, place in signers
        }
        short = [signer for signer, count in sorted(listing.items()) if count < needed.shares]
        dropped = [one for one in short if listing[one] + silent < needed.shares]
        return dropped, dropped != short
