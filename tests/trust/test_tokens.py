"""Tokens as makers' own libraries write them."""

import base64
import json
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import tokens
from layerfold.protocol.reasons import Refusal
from layerfold.trust.keys import trusted

KEY = Ed25519PrivateKey.generate()


def verify(exp_s=60, nbf_s=-60, holders=("acme",), **claims):
    now = time.time()
    usual = {"aud": "layerfold:phone", "iss": "acme", "sub": "p", "exp": now + exp_s, "nbf": now + nbf_s}
    token = jwt.encode(usual | claims, jwt.Key.load(KEY, "EdDSA"), "EdDSA", {"kid": min(trusted(KEY))})
    return tokens.verify(token, dict.fromkeys(holders, trusted(KEY)), {})


@pytest.mark.parametrize(
    "claims",
    [
        {"aud": ["layerfold:phone"]},
        {"aud": ["https://push.acme.test", "layerfold:phone"]},
        {"nbf_s": 30},
        {"iat": 2**40},
        {"sub": "-Kq_3xw"},
        {"sub": "_w-z9A=="},
        {"exp_s": 87_600 * 3600},
    ],
)
def test_a_legal_token_is_accepted(claims):
    assert verify(**claims)[:3] == ("phone", "acme", claims.get("sub", "p"))


@pytest.mark.parametrize(
    ("claims", "cause"),
    [
        ({"exp": 1_700_000_000_000}, "milliseconds"),
        ({"exp": float("nan")}, "not valid"),
        ({"exp": None}, "exp"),
        ({"exp_s": -1}, "expired"),
        ({"nbf_s": 3600}, "nbf"),
        ({"aud": ["layerfold:phone", "layerfold:maker"]}, "exactly one"),
        ({"aud": []}, "exactly one"),
        ({"aud": "layerfold:viewer"}, "unknown or revoked"),
        ({"sub": "a/b"}, "sub"),
        ({"sub": 7}, "ub"),
        ({"aud": "layerfold:maker", "holders": ("acme", "rival")}, "more than one holder"),
    ],
)
def test_a_bad_token_is_refused_with_its_cause(claims, cause):
    with pytest.raises(Refusal, match=f"bad_token.*{cause}"):
        verify(**claims)


def padded(sign=KEY.sign, **header):
    claims = {"aud": "layerfold:phone", "iss": "acme", "sub": "p", "exp": int(time.time()) + 600}
    parts = {"alg": "EdDSA", "kid": min(trusted(KEY))} | header, claims
    text = b".".join(base64.urlsafe_b64encode(json.dumps(part).ljust(100).encode()) for part in parts)
    token = (text + b"." + base64.urlsafe_b64encode(sign(text))).decode()
    return tokens.verify(token, {"acme": trusted(KEY)}, {})


def test_a_token_may_keep_the_padding_of_its_base64():
    assert padded().subject == "p"


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"alg": "none"}, "alg"),
        ({"alg": "none", "sign": lambda text: b""}, "alg"),
        ({"alg": "RS256", "sign": lambda text: bytes(256)}, "alg"),
        ({"b64": False, "crit": ["b64"]}, "base64"),
        ({"crit": ["new"], "new": 1}, "critical"),
        ({"sign": lambda text: b""}, "altered"),
        ({"sign": lambda text: bytes(64)}, "altered"),
        ({"sign": Ed25519PrivateKey.generate().sign}, "altered"),
    ],
)
def test_only_the_keys_own_eddsa_signature_will_do(changes, cause):
    with pytest.raises(Refusal, match=f"bad_token.*{cause}"):
        padded(**changes)
