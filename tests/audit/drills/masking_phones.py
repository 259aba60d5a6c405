"""Phones that offer several models through the Python client, mask where asked, and print what happens."""

import asyncio
import json
import sys
from pathlib import Path

import numpy as np
import xxhash
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from layerfold.client import Client, Masking
from layerfold.errors import Unavailable
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from tests.audit import formats
from tests.audit.drills.masks import LAYERS, MODELS, SHARES, delta_of


def say(op, **fields):
    print(json.dumps({"op": op, **fields}), flush=True)


async def take_part(client, about, rng):
    if not isinstance(invitation := await client.check_in(Profile(budget=4), list(MODELS)), Invitation):
        return
    layout, seed = (await client.manifest(invitation)).layout, int(rng.integers(2**62))
    count = min(invitation.max_layers, rng.choice([2, 3, 3]))
    layers = sorted(rng.choice(LAYERS, count, replace=False).tolist())
    deltas = {index: delta_of(seed, index, layout.layers[index].size) for index in layers}
    body = await client.encode(invitation, deltas, int(rng.integers(20, 60)))
    about |= {"model": invitation.model.partition(".")[0] or "default", "round": invitation.round}
    say("sending", **about, digest=xxhash.xxh3_128_hexdigest(body), seed=seed, layers=layers)
    for _ in range(rng.choice([1, 1, 2])):
        receipt = await client.upload(invitation, body)
        say("acknowledged", **about | {"round": receipt.round}, digest=receipt.digest)


async def play(urls, folder, root_key, cluster, holders, rng):
    keys = {maker: load_pem_private_key((folder / f"{maker}.pem").read_bytes(), None) for maker in SHARES}
    while True:
        maker, phone = str(rng.choice(list(SHARES), p=list(SHARES.values()))), rng.bytes(8).hex()
        own, about = Ed25519PrivateKey.generate(), {"maker": maker, "phone": phone}
        voucher = formats.voucher(keys[maker], maker, phone, own.public_key())
        masking = Masking(holders, own, voucher, is_required=False, turns_file=folder / "turns" / phone)
        token = formats.token(keys[maker], "phone", maker, phone, cluster=cluster)
        try:
            async with Client(urls, token, root_key=root_key, masking=masking) as client:
                await take_part(client, about, rng)
        except Refusal as refusal:
            say("refused", **about, why=str(refusal).partition(":")[0])
        except Unavailable as error:
            say("gave_up", **about, why=str(error))
        await asyncio.sleep(rng.uniform(0.1, 1))


async def main(folder, seed, **given):
    rngs = np.random.default_rng(seed).spawn(24)
    await asyncio.gather(*(play(folder=Path(folder), rng=rng, **given) for rng in rngs))


if __name__ == "__main__":
    asyncio.run(main(**json.loads(sys.argv[1])))
