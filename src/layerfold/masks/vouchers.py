"""A maker's word that a key is one of its phones': a token with a `cnf` claim (RFC 7800).

It is not the token that the phone checks in with. Every holder reads it, and holders are the maker's rivals,
so it has an audience of its own, and opens no door.
"""

import base64
import time
from collections.abc import Mapping
from typing import Annotated, Literal, NamedTuple

import jwt
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct

from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Reason, Refusal

AUDIENCE = "layerfold:holder"
MOST_BYTES = 2048

MakerKeys = Mapping[str, Mapping[str, str]]
"""A maker -> a key's id -> the public key in hex, as in the ledger."""


class _PhoneKey(Struct):
    kty: Literal["OKP"]
    crv: Literal["Ed25519"]
    x: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{43}\Z")]


class _Confirmation(Struct):
    jwk: _PhoneKey


class _Claims(Struct):
    aud: str | list[str]
    iss: str
    sub: Annotated[str, Meta(pattern=rf"^{tokens.PHONE_NAME.pattern}\Z")]
    exp: float
    cnf: _Confirmation
    cluster: str | None = None

    @property
    def phone_key(self) -> str:
        return base64.urlsafe_b64decode(self.cnf.jwk.x + "=").hex()


class Vouched(NamedTuple):
    maker: str
    phone: str
    phone_key: str
    key_id: str


def sign(
    key: Ed25519PrivateKey,
    maker: str,
    phone: str,
    phone_key: Ed25519PublicKey,
    valid_s: float = 86_400,
    cluster: str = "",
) -> str:
    """Without `cluster`, it is good on every cluster that trusts the key."""
    x = base64.urlsafe_b64encode(phone_key.public_bytes_raw()).rstrip(b"=").decode()
    claims = {"aud": AUDIENCE, "iss": maker, "sub": phone, "exp": int(time.time() + valid_s)}
    claims["cnf"] = {"jwk": {"kty": "OKP", "crv": "Ed25519", "x": x}}
    claims |= {"cluster": cluster} if cluster else {}
    header = {"kid": tokens.key_id(tokens.public_hex(key))}
    return jwt.encode(claims, jwt.Key.load(key, "EdDSA"), "EdDSA", header)


def verify(voucher: bytes, makers: MakerKeys, cluster: str, date_s: float) -> Vouched:
    try:
        key_id, public, decoded = tokens.signed_claims(voucher.decode(), *makers.values())
        claims = msgspec.convert(decoded, _Claims)
        if AUDIENCE not in ([claims.aud] if isinstance(claims.aud, str) else claims.aud):
            raise jwt.InvalidAudienceError(f"its audience is not {AUDIENCE}")
        if makers.get(claims.iss, {}).get(key_id) != public:
            raise jwt.InvalidKeyError("it was signed with another maker's key")
        if claims.cluster not in (None, cluster):
            raise jwt.InvalidAudienceError("it is for another cluster")
        if not date_s < claims.exp:
            raise jwt.ExpiredSignatureError("it had expired when the round opened")
    except (jwt.PyJWTError, UnicodeError, msgspec.ValidationError) as error:
        raise Refusal(Reason.BAD_TOKEN, f"the envelope's voucher is not valid: {error}") from None
    return Vouched(claims.iss, claims.sub, claims.phone_key, key_id)


def require_own(voucher: str, maker: str, phone: str, phone_key: str, date_s: float) -> None:
    """A phone's look at its own, so that it does not train only to be refused."""
    try:
        claims = msgspec.json.decode(base64.urlsafe_b64decode(voucher.split(".")[1] + "=="), type=_Claims)
    except (IndexError, ValueError, RecursionError):
        raise LayerfoldError("the voucher is not one that `layerfold voucher` would sign") from None
    if (claims.iss, claims.sub, claims.phone_key) != (maker, phone, phone_key):
        raise LayerfoldError(f"the voucher is for another key, or another phone than {maker}'s {phone}")
    if claims.exp <= date_s:
        raise LayerfoldError("the voucher has expired: get a new one from the maker")
