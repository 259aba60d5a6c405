"""Who uses a link, by address. A download has no credential, so nothing else tells its callers apart.

An address with many transfers is *heavy*. It may be a careless mirror, or a proxy with every phone behind it.
The addresses of the phones that were invited show which.
"""

import functools
import ipaddress
import re
from collections import Counter
from collections.abc import Callable

FEW = 8
"""So many transfers are always let in, and an address with so many is heavy."""
_NEWCOMER = "a newcomer"
_PHONES_KEPT = 16
_SUBSCRIBERS_BITS = 64
_SHARED_SPACE = ipaddress.ip_network("100.64.0.0/10")
"""No packet from the internet has such an address, and clouds give them to pods and balancers."""
_WITH_A_PORT = re.compile(r"\[(.*)\](?::[0-9]+)?|([^:]*):[0-9]+")

_Address = ipaddress.IPv4Address | ipaddress.IPv6Address


def _parsed(text: str) -> _Address | None:
    """Some balancers add the caller's port, as in 192.0.2.1:5678 or [2001:db8::1]:5678."""
    with_a_port = _WITH_A_PORT.fullmatch(text := text.strip())
    try:
        address = ipaddress.ip_address(with_a_port[1] or with_a_port[2] or "" if with_a_port else text)
    except ValueError:
        return None
    return getattr(address, "ipv4_mapped", None) or address


@functools.lru_cache(256)
def named(peer: str, forwarded_for: bytes) -> str:
    """Only a peer on a private network is believed about whom it speaks for."""
    if (address := _parsed(peer)) and (address.is_private or address in _SHARED_SPACE):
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
