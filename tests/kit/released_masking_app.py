"""Phones of a masked round, for the client of whichever release is on the path. Prints where that is."""

import asyncio
import json
import sys

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import layerfold
from layerfold.client import Client, Masking
from layerfold.protocol.messages import Profile


async def take_turn(given, token, key, voucher):
    own = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key))
    masking = Masking(given["pins"], own, voucher, turns_file=f"{given['folder']}/{key}")
    async with Client(given["urls"], token, masking=masking, max_epsilon=50) as client:
        invitation = await client.invitation(Profile(1))
        await client.submit(invitation, {3: np.array(given["delta"], np.float32)}, 1)


async def main(given):
    for phone in given["phones"]:
        await take_turn(given, *phone)


if __name__ == "__main__":
    asyncio.run(main(json.load(sys.stdin)))
    print(layerfold.__file__)
