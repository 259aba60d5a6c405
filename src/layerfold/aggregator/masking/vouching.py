"""Keeps a maker's key that is withdrawn from costing the updates of its other keys' phones.

Holders withhold a whole bucket for one voucher of a key that they have dropped. So such a voucher is refused,
each key's phones have cells of their own, and the plan sets aside those of a key that goes after the receipt.
"""

from collections.abc import Collection, Iterable, Mapping

from layerfold.holder.messages import Greeting
from layerfold.masks.committee import Thresholds
from layerfold.masks.vouchers import MakerKeys
from layerfold.protocol.reasons import Reason, Refusal

Signer = tuple[str, int]
"""A maker, and its key's place among those that may vouch in the round."""
LaterKey = tuple[str, str, str]
"""A maker, and the id and the hex of a key that the round took after its terms. It has the next place."""
MOST_KEYS = 8
"""Of one maker, that are told apart. No holder lists more."""


class Signers:
    def __init__(self, keys: MakerKeys) -> None:
        self.keys = {maker: dict(sorted(own.items())) for maker, own in keys.items()}
        """Those that may vouch in the round, in the order of their places."""
        self.trust(keys)

    def trust(self, keys: MakerKeys) -> None:
        """The cluster's."""
        self._trusted = keys
        self.known = {maker: {**keys.get(maker, {}), **own} for maker, own in self.keys.items()}
        """Those whose vouchers get no final refusal."""

    def take(self, later: Iterable[LaterKey]) -> None:
        for maker, key_id, key in later:
            self.keys[maker] = self.keys[maker] | {key_id: key}  # Other threads read the old one.
        self.trust(self._trusted)

    def lacking(self, usable: Mapping[str, Mapping[str, str]]) -> list[LaterKey]:
        """Those that the round has a maker and a place for."""
        return [
            (maker, key_id, usable[maker][key_id])
            for maker, own in self.keys.items()
            for key_id in sorted(usable.get(maker, {}).keys() - own.keys())[: max(0, MOST_KEYS - len(own))]
        ]

    def place(self, maker: str, key_id: str) -> int:
        """The refusal is not final: another server may be saving the same body, and the key may come back."""
        if key_id not in self._trusted.get(maker, ()):
            raise Refusal(Reason.KEY_REVOKED, "the key that signed this phone's voucher was revoked", 30)
        if key_id not in self.keys[maker]:
            raise Refusal(
                Reason.UNAVAILABLE, "this round does not take the key of this phone's voucher yet", 30
            )
        return list(self.keys[maker]).index(key_id) % MOST_KEYS

    def judge(
        self, signers: Collection[Signer], able: Collection[Greeting], silent: int, needed: Thresholds
    ) -> tuple[list[Signer], bool]:
        """Those that too many holders have dropped, and whether the silent ones could add to them."""
        listing = {
            (maker, place): sum(
                list(self.keys[maker])[place] in one.maker_keys.get(maker, ()) for one in able
            )
            for maker, place in signers
        }
        short = [signer for signer, count in sorted(listing.items()) if count < needed.shares]
        dropped = [one for one in short if listing[one] + silent < needed.shares]
        return dropped, dropped != short
