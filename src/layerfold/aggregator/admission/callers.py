"""Who uses a link, by address. A download has no credential, so nothing else tells its callers apart.

An address with many transfers is *heavy*. It may be a careless mirror, or a proxy with every phone behind it.
The addresses of the phones that were invited show which.
"""

import functools
import ipaddress
from collections import Counter
from collections.abc import Callable

FEW = 8
"""So many transfers are always let in, and an address with so many is heavy."""
_NEWCOMER = "a newcomer"
_PHONES_KEPT = 16
_SUBSCRIBERS_BITS = 64

_Address = ipaddress.IPv4Address | ipaddress.IPv6Address


def _parsed(text: str) -> _Address | None:
    try:
        address = ipaddress.ip_address(text.strip())
    except ValueError:
        return None
    return getattr(address, "ipv4_mapped", None) or address


@functools.lru_cache(256)
def named(peer: str, forwarded_for: bytes) -> str:
    """Only a peer on a private network is believed about whom it speaks for."""
    if (address := _parsed(peer)) and address.is_private:
        address = _parsed(forwarded_for.rpartition(b",")[2].decode("latin-1")) or address
    if isinstance(address, ipaddress.IPv6Address):
        return address.packed[: _SUBSCRIBERS_BITS // 8].hex()
    return str(address or "")


class Callers:
    def __init__(self) -> None:
        self._transfers = Counter[str]()
        self._of_phones: dict[object, str] = {}
        """Where the last phones to be invited came from."""

    def count(self, caller: str, more: int) -> None:
        if transfers := self._transfers.pop(caller, 0) + more:
            self._transfers[caller] = transfers

    def is_heavy(self, caller: str) -> bool:
        return self._transfers[caller] >= FEW

    def note_phone(self, phone: object, caller: str) -> bool:
        """Whether it is news."""
        is_new, self._of_phones[phone] = phone not in self._of_phones, caller
        if len(self._of_phones) > _PHONES_KEPT:
            del self._of_phones[next(iter(self._of_phones))]
        return is_new

    def of_most_phones(self, is_true_of: Callable[[str], bool]) -> bool:
        callers = list(self._of_phones.values()) or [_NEWCOMER]
        return 2 * sum(map(is_true_of, callers)) > len(callers)

    def is_proxy(self, caller: str) -> bool:
        """Whether it is one of the heavy addresses that most phones are behind."""
        is_used = self.is_heavy(caller) and caller in self._of_phones.values()
        return is_used and self.of_most_phones(self.is_heavy)

    def is_hog(self, caller: str) -> bool:
        """What it is refused says nothing of what phones would be."""
        return self.is_heavy(caller) and not self.is_proxy(caller)
