"""A Python client of a local cluster, with masks if the cluster has key holders."""

import jwt

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.sim.phones.clients import masking


def phone(cluster, name, /, url=None, **options):
    key = cluster.maker_keys["maker-0"]
    token = tokens.sign(key, "phone", maker="maker-0", subject=name)
    masks = masking(cluster.seats, key, "maker-0", name) if cluster.seats else None
    return Client(url or cluster.urls, token, masking=masks, **options)


def token_listing(cluster, name, counted_in):
    """A phone's token, from a maker's server that keeps count of the models that have counted the phone."""
    key = cluster.maker_keys["maker-0"]
    plain = tokens.sign(key, "phone", maker="maker-0", subject=name)
    claims = jwt.decode(plain, options={"verify_signature": False}) | {"counted_in": counted_in}
    return jwt.encode(
        claims, jwt.Key.load(key, "EdDSA"), "EdDSA", {"kid": jwt.get_unverified_header(plain)["kid"]}
    )


BAD_LISTS = ["de"], {"de": 4}, {"de": {"epsilon": -4, "delta": 1e-7}}, {"d/e": {"epsilon": 4, "delta": 1e-7}}
