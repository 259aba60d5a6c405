"""One launch of an app that ships with the root's key and no authority. It prints how its round ended."""

import asyncio
import json
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Profile

HEARD_WITHIN_S = 2


async def main(urls, token, saved, meanwhile=None, **options):
    """`meanwhile` is a command to run between the download and the upload."""
    saved = Path(saved)
    keyring = pickle.loads(saved.read_bytes()) if saved.exists() else None
    try:
        async with Client(urls, token, keyring=keyring, **options) as client:
            invitation = await client.invitation(Profile(budget=4))
            layers = (await client.download(invitation)).manifest.layout.layers
            chosen = invitation.private_layers or [4, 5]
            sizes = {i: sum(np.prod(tensor.shape) for tensor in layers[i].tensors) for i in chosen}
            if meanwhile:
                await asyncio.to_thread(subprocess.run, meanwhile, stdout=subprocess.DEVNULL, check=True)
                await asyncio.sleep(HEARD_WITHIN_S)
            await client.submit(invitation, {i: np.ones(size, np.float32) for i, size in sizes.items()}, 1)
            saved.write_bytes(pickle.dumps(client.keyring))
            print("counted")
    except LayerfoldError as error:
        print(f"{type(error).__name__}: {error}")


if __name__ == "__main__":
    asyncio.run(main(**json.load(sys.stdin)))
