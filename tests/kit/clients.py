"""A Python client of a local cluster, with masks if the cluster has key holders."""

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.sim.phones.clients import masking


def phone(cluster, name, url=None, **options):
    key = cluster.maker_keys["maker-0"]
    token = tokens.sign(key, "phone", maker="maker-0", subject=name)
    masks = masking(cluster.seats, key, "maker-0", name) if cluster.seats else None
    return Client(url or cluster.urls, token, masking=masks, **options)
