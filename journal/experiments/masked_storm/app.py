"""An app on the Python client of whichever release runs this file. Each line of stdin is one phone's turn."""

import asyncio
import contextlib
import contextvars
import json
import random
import sys
import time

import msgspec
import xxhash
from core_check import delta
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client
from layerfold.client.body import Body, Piece
from layerfold.client.masking import Masking
from layerfold.client.retry import Timeouts
from layerfold.client.servers import RealWorld
from layerfold.errors import LayerfoldError
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import Score

TRIES = contextvars.ContextVar("tries")
plain_exchange = RealWorld.exchange


@contextlib.asynccontextmanager
async def exchange(world, request):
    """Notes each request of an upload, for the promise about bodies that had arrived."""
    TRIES.get([]).append(one := {"t0": time.time(), "method": request.method, "url": request.url[:24]})
    try:
        async with plain_exchange(world, request) as answer:
            one["status"] = answer.status
            yield answer
    except Exception as error:
        one["error"] = str(error)[:60]
        raise
    finally:
        one["t1"] = time.time()


RealWorld.exchange = exchange


class Watched(Body):
    async def pieces(self, offset):
        one = self.tries[-1]
        async for piece in super().pieces(offset):
            yield piece
        one["whole_at"] = time.time()


def tell(job, kind, **fields):
    print(json.dumps({"id": job["id"], "kind": kind, **job["who"], **fields}), flush=True)


async def turn(job):
    who, own, seed = job["who"], Ed25519PrivateKey.generate(), job["seed"]
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(job["key"]))
    token = tokens.sign(key, "phone", maker=who["maker"], subject=who["phone"], valid_s=9999)
    voucher = vouchers.sign(key, who["maker"], who["phone"], own.public_key(), 86_400)
    masking = Masking(job["pins"], own, voucher) if job["pins"] else None
    timeouts = Timeouts(call_patience_s=10, transfer_patience_s=60)
    async with Client(job["urls"], token, ca=job["ca"], masking=masking, timeouts=timeouts) as client:
        invitation = await client.check_in(Profile(budget=3), [who["model"]])
        if not isinstance(invitation, Invitation):
            return
        layers = sorted(invitation.private_layers or [at for at in range(3) if invitation.prices[at] < 9000])
        scores = {-1: (base := [3.5, 0.2, 0.3, 0.2, 0.3])}
        for ref in invitation.compare.versions if invitation.compare else ():
            scores[ref.version] = [base[0] + random.Random(ref.version).uniform(0, 0.4), *base[1:]]
        deltas = {at: delta(seed, at, job["width"]) for at in layers}
        body = await client.encode(invitation, deltas, 50, {n: Score(*s) for n, s in scores.items()})
        about = {"round": invitation.round, "digest": xxhash.xxh3_128_hexdigest(body), "t0": time.time()}
        made = {"seed": seed, "layers": layers, "examples": 50, "scale": 1, "scores": scores}
        tell(job, "body", **about, **made, way=job["way"], ticket=invitation.ticket)
        body = Watched([Piece(memoryview(body))])
        body.tries = about["tries"] = []
        TRIES.set(body.tries)
        try:
            got = {"status": 200, "reply": msgspec.to_builtins(await client.upload(invitation, body))}
        except Refusal as error:
            reply = msgspec.to_builtins(error.problem)
            status = 410 if reply["reason"] == "no_longer_known" else 409
            got = {"status": status, "reply": reply, "reason": reply["reason"], "final": reply["final"]}
        except LayerfoldError as error:
            got = {"status": None, "error": repr(error)}
        tell(job, "put", **about, **got, t1=time.time(), server=None, method="PUT", parted=True)


async def answer(job):
    try:
        await turn(job)
    except Exception as error:
        tell(job, "app_error", words=f"{job['way']} {error!r}", t0=time.time())
    tell(job, "done")


async def main():
    async with asyncio.TaskGroup() as group:
        while line := await asyncio.to_thread(sys.stdin.readline):
            group.create_task(answer(json.loads(line)))


asyncio.run(main())
