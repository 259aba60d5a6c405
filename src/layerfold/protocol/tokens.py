"""Who is calling: tokens that makers and operators sign, as Ed25519 JSON Web Tokens."""

import re
import time
from collections.abc import Mapping
from typing import Literal, NamedTuple

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from layerfold.protocol.names import digest
from layerfold.protocol.reasons import Reason, Refusal

Role = Literal["phone", "maker", "operator"]
NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_AUDIENCES: dict[str, Role] = {
    "layerfold:phone": "phone",
    "layerfold:maker": "maker",
    "layerfold:operator": "operator",
}


class Caller(NamedTuple):
    role: Role
    maker: str
    subject: str
    key_id: str


def public_hex(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def key_id(public_key_hex: str) -> str:
    return digest(bytes.fromhex(public_key_hex))[:16]


def sign(
    key: Ed25519PrivateKey, role: Role, *, maker: str = "", subject: str = "", valid_s: float = 86_400
) -> str:
    """Make a token. A phone's has a maker and a subject, a maker's only a maker, an operator's neither."""
    claims = {"aud": f"layerfold:{role}", "iss": maker, "sub": subject, "exp": int(time.time() + valid_s)}
    return jwt.encode(claims, jwt.Key.load(key, "EdDSA"), "EdDSA", {"kid": key_id(public_hex(key))})


def verify(token: str, makers: Mapping[str, Mapping[str, str]], operators: Mapping[str, str]) -> Caller:
    try:
        unverified = jwt.decode_complete(token, options={"verify_signature": False})
        claims, kid = unverified["payload"], str(unverified["header"].get("kid"))
        role, maker = _AUDIENCES.get(str(claims.get("aud"))), str(claims.get("iss", ""))
        if role is None:
            raise jwt.InvalidAudienceError(f'"aud" must be one of {", ".join(_AUDIENCES)}')
        public = (operators if role == "operator" else makers.get(maker, {})).get(kid)
        if public is None:
            raise jwt.InvalidKeyError("it was signed with an unknown or revoked key")
        key = jwt.Key.load(Ed25519PublicKey.from_public_bytes(bytes.fromhex(public)), "EdDSA")
        jwt.decode(token, key, ["EdDSA"], {"require": ["exp"], "verify_iat": False}, audience=claims["aud"])
    except (jwt.PyJWTError, UnicodeError) as error:
        raise Refusal(Reason.BAD_TOKEN, f"the token is not valid: {error}") from None
    subject = claims.get("sub", "")
    if role == "phone" and not NAME.fullmatch(subject):
        raise Refusal(Reason.BAD_TOKEN, f'a phone\'s "sub" must match {NAME.pattern}')
    return Caller(role, maker, subject, kid)
