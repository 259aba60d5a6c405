"""Who is calling: tokens that makers and operators sign, as Ed25519 JSON Web Tokens."""

import binascii
import contextlib
import functools
import json
import re
import time
from collections import OrderedDict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, get_args

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from layerfold.protocol import model_ids
from layerfold.protocol.names import digest
from layerfold.protocol.reasons import Reason, Refusal

Role = Literal["phone", "maker", "shipper", "operator", "viewer", "scorer"]
MAKERS_ROLES = ("phone", "maker", "shipper")
"""A maker's key signs these. An operator's key signs the others."""
NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
NAME_IN_WORDS = "1 to 64 ASCII letters, digits, dots, dashes or underscores, with a letter or digit first"
PHONE_NAME = re.compile(r"[A-Za-z0-9._=-]{1,64}")
LONGEST_LIFE_S = 3660 * 86_400
CLOCK_SLACK_S = 300
"""How far a maker's clock may be ahead of ours."""
_MOST_KEPT, _LONGEST_KEPT = 2048, 1024
"""Tokens, and characters. An invitation judges its token again after a read of the ledger."""
_ALTERED = "it was cut short or altered"
_UNKNOWN_KEY = "it was signed with an unknown or revoked key"
_COMPACT = re.compile(r"(([\w-]+={0,2})\.([\w-]+)={0,2})\.([\w-]{85}[AQgw])(?:==)?", re.ASCII)
"""What is signed, its header and its claims, and 64 bytes of signature with no spare bit set."""
_URL_SAFE = bytes.maketrans(b"-_", b"+/")
_AUDIENCES: dict[str, Role] = {f"layerfold:{role}": role for role in get_args(Role)}


class Caller(NamedTuple):
    role: Role
    maker: str
    subject: str
    key_id: str
    models: tuple[str, ...] = ()
    """The names of those that it is good for. With none, it is good for all."""

    def may_use(self, model: str) -> bool:
        return not self.models or model_ids.name_of(model) in self.models


def public_hex(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def key_id(public_key_hex: str) -> str:
    return digest(bytes.fromhex(public_key_hex))[:16]


def sign(
    key: Ed25519PrivateKey,
    role: Role,
    *,
    maker: str = "",
    subject: str = "",
    valid_s: float = 86_400,
    cluster: str = "",
    models: Sequence[str] = (),
) -> str:
    """Make a token. A phone's has a maker and a subject, a maker's only a maker, the rest neither.

    A cluster that real phones reach needs its id in `cluster`. Without `models`, it is good for every model.
    """
    claims = {"aud": f"layerfold:{role}", "iss": maker, "sub": subject, "exp": int(time.time() + valid_s)}
    claims |= {"cluster": cluster} if cluster else {}
    claims |= {"models": list(map(model_ids.checked_name, models))} if models else {}
    return jwt.encode(claims, jwt.Key.load(key, "EdDSA"), "EdDSA", {"kid": key_id(public_hex(key))})


def shared_keys(
    makers: Mapping[str, Mapping[str, str]], operators: Mapping[str, str]
) -> dict[str, list[str]]:
    """Key id -> its holders, for each key that has several. Each of them could act as the others."""
    holders: dict[str, list[str]] = {kid: ["the operator"] for kid in operators}
    for maker, keys in makers.items():
        for kid in keys:
            holders.setdefault(kid, []).append(maker)
    return {kid: names for kid, names in holders.items() if len(names) > 1}


@functools.lru_cache(256)
def _key_named_in(header: str) -> str:
    """All of a key's tokens begin alike, so PyJWT judges that part once."""
    fields = jwt.get_unverified_header(header + "..")
    if fields.get("alg") != "EdDSA" or fields.get("b64") is False:
        raise jwt.InvalidAlgorithmError('its "alg" must be "EdDSA", with the claims in base64')
    return str(fields.get("kid"))


@functools.lru_cache(256)
def _loaded(public_key_hex: str) -> VerifyKey:
    return VerifyKey(bytes.fromhex(public_key_hex))


def bytes_of(part: str) -> bytes:
    """As `base64.urlsafe_b64decode` of a token's part, in a quarter of the calls."""
    return binascii.a2b_base64(part.encode("ascii").translate(_URL_SAFE) + b"==")


class Unchecked(NamedTuple):
    token: str
    key_id: str
    public: str
    message: bytes
    """The signature, and then what it is said to be of."""
    payload: str


_Claims = tuple[str, str, dict[str, Any]]
_genuine: OrderedDict[str, _Claims] = OrderedDict()
"""That a key signed a token stays true. Only its holder has the token, so a stranger can time nothing."""


def _public_key(kid: str, keys: Iterable[Mapping[str, str]]) -> str:
    for some in keys:
        if public := some.get(kid):
            return public
    raise jwt.InvalidKeyError(_UNKNOWN_KEY)


def unchecked(token: str, *keys: Mapping[str, str]) -> Unchecked:
    if not (parts := _COMPACT.fullmatch(token)):
        _key_named_in(token.partition(".")[0])  # Another algorithm is worth naming.
        raise jwt.DecodeError(_ALTERED)
    signed, header, payload, signature = parts.groups()
    kid = _key_named_in(header)
    return Unchecked(token, kid, _public_key(kid, keys), bytes_of(signature) + signed.encode(), payload)


def _claims(genuine: Unchecked) -> _Claims:
    try:
        claims = json.loads(bytes_of(genuine.payload))
    except (ValueError, RecursionError):
        claims = None
    if not (isinstance(claims, dict) and isinstance(claims.get("sub", ""), str)):
        raise jwt.InvalidTokenError('its claims must be a JSON object, with text in "sub"')
    return genuine.key_id, genuine.public, claims


def note_genuine(checked: Iterable[Unchecked]) -> None:
    """Their signatures were found good just now. The newest few are kept."""
    for one in checked:
        if len(one.token) <= _LONGEST_KEPT:
            with contextlib.suppress(jwt.InvalidTokenError):
                _genuine[one.token] = _claims(one)
    while len(_genuine) > _MOST_KEPT:
        _genuine.popitem(last=False)


def signed_claims(token: str, *keys: Mapping[str, str], signed_by: str = "") -> _Claims:
    """The id of the key that signed it, that key, and what it says. No claim has been judged.

    This is a check-in's largest cost, and `jwt.decode` takes over twice as long (journal/lighter-loop.md).
    `signed_by` is the id of a key whose signature on this very token has been checked already.
    """
    if (known := _genuine.get(token)) and _public_key(known[0], keys) == known[1]:
        return known
    parts = unchecked(token, *keys)
    if not (signed_by and signed_by == key_id(parts.public)):
        try:
            _loaded(parts.public).verify(parts.message)
        except (BadSignatureError, ValueError):
            raise jwt.InvalidSignatureError(_ALTERED) from None
    return _claims(parts)


def verify(
    token: str,
    makers: Mapping[str, Mapping[str, str]],
    operators: Mapping[str, str],
    cluster: str = "",
    bound_keys: Collection[str] = (),
    signed_by: str = "",
) -> Caller:
    """The tokens of `bound_keys` must name the cluster."""
    try:
        kid, public, claims = signed_claims(token, *makers.values(), operators, signed_by=signed_by)
        role, maker = _role(claims.get("aud")), str(claims.get("iss", ""))
        if (makers.get(maker, {}) if role in MAKERS_ROLES else operators).get(kid) != public:
            raise jwt.InvalidKeyError(_UNKNOWN_KEY)
        _check_times(claims, time.time())
        models = _models(claims["models"]) if "models" in claims else ()
        if claims.get("cluster", cluster) != cluster:
            raise jwt.InvalidAudienceError(f'its "cluster" is not this one, which is {cluster}')
        if "cluster" not in claims and kid in bound_keys:
            raise jwt.InvalidAudienceError(f'it needs the claim "cluster", which is {cluster} here')
    except (jwt.DecodeError, UnicodeError):
        raise Refusal(Reason.BAD_TOKEN, f"the token is not valid: {_ALTERED}") from None
    except jwt.PyJWTError as error:
        raise Refusal(Reason.BAD_TOKEN, f"the token is not valid: {error}") from None
    subject = claims.get("sub", "")
    if role == "phone" and not PHONE_NAME.fullmatch(subject):
        raise Refusal(Reason.BAD_TOKEN, f'a phone\'s "sub" must match {PHONE_NAME.pattern}')
    # Stored settings may hold such a key. Its phones train on, but nobody reads receipts or ships with it.
    if role in ("maker", "shipper") and kid in shared_keys(makers, operators):
        raise Refusal(Reason.BAD_TOKEN, "the token's key has more than one holder: replace it")
    return Caller(role, maker, subject, kid, models)


def _models(claim: object) -> tuple[str, ...]:
    names = tuple(claim) if isinstance(claim, list) else ()
    if not (0 < len(names) <= model_ids.MOST_OFFERED and all(isinstance(name, str) for name in names)):
        raise jwt.InvalidTokenError(f'"models" must be a list of 1 to {model_ids.MOST_OFFERED} names')
    return names


def _role(audience: object) -> Role:
    if isinstance(audience, str) and audience in _AUDIENCES:
        return _AUDIENCES[audience]
    named = audience if isinstance(audience, list) else []
    roles = [role for name, role in _AUDIENCES.items() if name in named]
    if len(roles) != 1:
        raise jwt.InvalidAudienceError(f'"aud" must name exactly one of {", ".join(_AUDIENCES)}')
    return roles[0]


def _check_times(claims: Mapping[str, Any], date_s: float) -> None:
    expires, begins = claims.get("exp"), claims.get("nbf", 0)
    if not (isinstance(expires, int | float) and isinstance(begins, int | float)):
        raise jwt.InvalidTokenError('it needs "exp", and "exp" and "nbf" must be numbers')
    if not expires <= date_s + LONGEST_LIFE_S:
        raise jwt.InvalidTokenError('"exp" is over ten years away: it must be in seconds, not milliseconds')
    if expires <= date_s:
        here = time.strftime("%Y-%m-%d %H:%M", time.gmtime(date_s))
        raise jwt.ExpiredSignatureError(f"it has expired, by this server's date of {here} UTC")
    if not begins <= date_s + CLOCK_SLACK_S:
        raise jwt.ImmatureSignatureError(f'"nbf" is over {CLOCK_SLACK_S} s ahead')
