"""Phones that run the client of an earlier release as its manual shows, and print what happens to them.

This is the audit's one file that imports Layerfold, and it is run only with that release on its path.
"""

import asyncio
import json
import sys
import time
from pathlib import Path

import numpy as np
import xxhash
from blake3 import blake3

import layerfold
from layerfold.client import Client
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import encode_update

PROFILE = {"budget": 3, "reach": 0, "device_class": 1}


def say(op, **fields):
    print(json.dumps({"op": op, "at": time.monotonic(), **fields}), flush=True)


def as_private(body):
    """What today's `upload` must send for it in a private round: the same tensors, under another header."""
    from layerfold.protocol.update import private_header

    end = 8 + int.from_bytes(body[:8], "little")
    return private_header(body[8:end]) + body[end:]


async def take_part(client, about, folder, rng, is_lean):
    if not isinstance(answer := await client.check_in(Profile(**PROFILE)), Invitation):
        return
    layout = (
        await client.download(answer, rng.choice(["float32", "bfloat16", *["int6"] * is_lean]).item())
    ).manifest.layout
    chosen = np.argsort(answer.prices - rng.gumbel(size=len(answer.prices)))[: PROFILE["budget"]].tolist()
    sizes = {i: sum(np.prod(tensor.shape) for tensor in layout.layers[i].tensors) for i in chosen}
    deltas = {i: rng.standard_normal(size, np.float32) / 100 for i, size in sizes.items()}
    lean = ["int4", *[answer.recipe.known_wire] * 2] if is_lean else []
    wire = rng.choice(["float32", "bfloat16", "int8", *lean]).item()
    body = bytes(encode_update(layout, deltas, 16, wire))
    due = body
    if hasattr(client, "encode") and answer.private_layers:
        if rng.random() < 0.25:
            due = body = bytes(await client.encode(answer, deltas, 16))
        else:
            due = as_private(body)
    about |= {
        "round": answer.round,
        "digest": xxhash.xxh3_128_hexdigest(due),
        "body": blake3(due).hexdigest(),
    }
    (folder / about["body"]).write_bytes(due)
    say("sending", ticket=answer.ticket, **about)
    receipt = await client.upload(answer, body)
    say("receipt", **about, told=[receipt.round, receipt.digest, [entry.layer for entry in receipt.layers]])


async def play(urls, ca, folder, phones, root_key):
    """Release 0.1.0 has no root key and no packed codes."""
    trust = {"root_key": root_key} if root_key else {}
    rng = np.random.default_rng()
    while True:
        maker, phone, token = phones[rng.integers(len(phones))]
        about = {"maker": maker, "phone": phone, "profile": PROFILE, "flaw": None}
        began = time.monotonic()
        try:
            async with Client(urls, token, ca=ca, **trust) as client:
                await take_part(client, about, Path(folder), rng, bool(root_key))
        except Refusal as refusal:
            say("refusal", **about, reason=str(refusal).partition(":")[0])
        except Unavailable as error:
            say("gave_up", **about, why=str(error))
        except LayerfoldError as error:
            say("error", **about, why=str(error), took_s=time.monotonic() - began)
        await asyncio.sleep(rng.uniform(0.5, 2))


async def main(count, **given):
    say("started", source=layerfold.__file__)
    await asyncio.gather(*(play(**given) for _ in range(count)))


if __name__ == "__main__":
    asyncio.run(main(**json.load(sys.stdin)))
