"""Which names and keys may be added to a cluster's makers."""

import re
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import SignedKeyring
from layerfold.protocol.reasons import Reason, Refusal

_PUBLIC_KEY = re.compile(r"[0-9a-f]{64}")
_MAX_KEYS = 1000


def _refuse_the_root(publics: Collection[str], keyring: SignedKeyring | None) -> None:
    if keyring and keyring.root_key in publics:
        raise LayerfoldError("that is the root key, which must sign no tokens and stay offline")


def require_own_keys(
    operators: Mapping[str, str], makers: Mapping[str, Mapping[str, str]], keyring: SignedKeyring | None
) -> None:
    _refuse_the_root(operators.values(), keyring)
    if holders := [maker for maker, keys in makers.items() if keys.keys() & operators.keys()]:
        raise LayerfoldError(f"operator_key belongs to the maker {holders[0]}: the operator needs its own")


def with_maker_key(
    config: records.Config, maker: str, public: str, keyring: SignedKeyring | None = None
) -> records.Config:
    makers = config.makers
    _refuse_the_root([public], keyring)
    if not tokens.NAME.fullmatch(maker):
        raise LayerfoldError(f"a maker's name must be {tokens.NAME_IN_WORDS}")
    # A slip of case would give one company a second share of every round, and a second vote.
    if maker not in makers and (twins := [known for known in makers if known.lower() == maker.lower()]):
        raise LayerfoldError(f"{maker} differs from the maker {twins[0]} only in case: write {twins[0]}")
    if not _PUBLIC_KEY.fullmatch(public):
        raise LayerfoldError("a public key must be 64 lower-case hex digits")
    if sum(map(len, makers.values())) >= _MAX_KEYS:
        raise LayerfoldError(f"a cluster holds at most {_MAX_KEYS} makers' keys")
    after = makers | {maker: makers.get(maker, {}) | {tokens.key_id(public): public}}
    if holders := tokens.shared_keys(after, config.operators).get(tokens.key_id(public)):
        others = ", ".join(holder for holder in holders if holder != maker)
        raise LayerfoldError(f"that key belongs to {others}: each maker needs a key of its own")
    is_new = after != makers  # Adding a key again must not shut its phones out.
    return _with_makers(config, after, [tokens.key_id(public)] * is_new)


def _with_makers(
    config: records.Config, makers: dict[str, dict[str, str]], new_ids: Collection[str] = ()
) -> records.Config:
    bound = {*config.bound_keys, *new_ids} & set[str]().union(*makers.values())
    return replace(config, makers=makers, bound_keys=tuple(sorted(bound)))


def _keys_of(config: records.Config, maker: str) -> dict[str, str]:
    if maker not in config.makers:
        known = ", ".join(sorted(config.makers))
        raise Refusal(Reason.NOT_FOUND, f"there is no maker {maker!r:.80}, only: {known:.2000}")
    return config.makers[maker]


def with_only_key(
    config: records.Config, maker: str, public: str, keyring: SignedKeyring | None = None
) -> records.Config:
    kept = {known: key for known, key in _keys_of(config, maker).items() if key == public}
    return with_maker_key(replace(config, makers=config.makers | {maker: kept}), maker, public, keyring)


def without_maker_key(config: records.Config, maker: str, key_id: str) -> records.Config:
    """A mistyped id must not look like a revocation."""
    if key_id not in (own := _keys_of(config, maker)):
        raise Refusal(
            Reason.NOT_FOUND, f"{maker} has no key {key_id!r:.80}, only: {', '.join(sorted(own)):.2000}"
        )
    kept = {known: key for known, key in own.items() if known != key_id}
    return _with_makers(
        config, {name: keys for name, keys in (config.makers | {maker: kept}).items() if keys}
    )
