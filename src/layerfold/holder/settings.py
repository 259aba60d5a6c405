"""The settings of one holder. Its maker writes them, and takes no key in them from the operator."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.masks.committee import Name
from layerfold.protocol import tokens
from layerfold.protocol.masking import LEAST_PHONES, MOST_IDENTITIES
from layerfold.support.tls import Identity
from layerfold.trust.keys import load_public_key

Keys = Annotated[tuple[str, ...], Meta(min_length=1, max_length=8)]


class HolderSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`layerfold holder` reads these from `holder.toml`. `name`, `data_dir`, `listen`, `tls` and `memory_mb`
    need a restart. The rest follow the file."""

    name: Name
    """Its seat, which is its maker's name."""
    data_dir: str
    """Never back it up: whoever has five holders' old keys can read the updates of those days."""
    listen: str = "127.0.0.1:7500"
    """`HOST:PORT`, for the aggregators."""
    tls: Identity | None = None
    """Only a caller whose certificate `ca` signed may ask. A holder's own must not be one that can call."""

    identity_keys: Annotated[tuple[str, ...], Meta(min_length=1, max_length=MOST_IDENTITIES)]
    """Files of Ed25519 keys, from the settings' folder. It signs with all, so pins can move in any order."""
    clusters: tuple[Name, ...] = ()
    """The only ones that it serves, if any are listed."""
    holders: dict[Name, Keys]
    """The public identity keys of every seat, its own included. Each is a PEM file, or 64 hex digits."""
    makers: dict[Name, Keys]
    """The public keys that vouch for each maker's phones."""
    least_phones: Annotated[int, Meta(ge=3)] = LEAST_PHONES
    """It opens no bucket with fewer."""

    memory_mb: Annotated[int, Meta(ge=16)] = 2048
    """For shares. A phone with four layers takes 5 kB. `data_dir` has a copy of them, which is smaller."""
    key_life_s: Annotated[float, Meta(ge=1)] = 86_400
    """It then offers a new box key, as it does when `identity_keys` change."""
    kept_keys: Annotated[int, Meta(ge=2, le=1000)] = 14
    """Older box keys are deleted, unless a round that is still open has them in its terms."""
    open_round_keys: Annotated[int, Meta(ge=0, le=1000)] = 90
    """Such a round's key lasts this many more changes. After that the round can no longer be opened."""
    stop_wait_s: Annotated[float, Meta(ge=0, le=86_400)] = 900
    """How long the holder goes on after SIGTERM, if a restart would stall an open round. A second signal
    stops it at once."""

    def with_pins_in_hex(self, folder: Path) -> "HolderSettings":
        holders, makers = _in_hex("holders", self.holders, folder), _in_hex("makers", self.makers, folder)
        return replace(self, holders=holders, makers=makers)

    def maker_keys(self) -> dict[str, dict[str, str]]:
        return {maker: {tokens.key_id(key): key for key in keys} for maker, keys in self.makers.items()}


def _in_hex(what: str, table: dict[str, Keys], folder: Path) -> dict[str, Keys]:
    pins = {}
    for name, keys in table.items():
        try:
            pins[name] = tuple(load_public_key(key, folder) for key in keys)
        except LayerfoldError as error:
            raise LayerfoldError(f"{what}.{name}: {error}") from None
    publics = [public for keys in pins.values() for public in set(keys)]
    if len(set(publics)) < len(publics):
        raise LayerfoldError(f"two of the {what} have the same key, so each could act as the other")
    return pins
