"""A crowd of phones for `storm.py`, on the Python client of whichever release runs this file.

The first line of stdin is the job. Each later line is a new pace in check-ins a second, and 0 ends the run.
Phones arrive whether or not earlier ones were served. Most speak HTTP themselves, with a connection for each
upload, and note when its last byte left. The rest are apps, which leave every retry to the client.
"""

# ruff: noqa: E501, SIM115

import asyncio
import collections
import contextlib
import gc
import itertools
import json
import random
import ssl
import sys
import time

import aiohttp
import msgspec
import numpy as np
import xxhash
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client
from layerfold.client.masking import Masking
from layerfold.client.retry import Timeouts
from layerfold.errors import LayerfoldError
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal

WAYS = {"usual": 80, "vanish": 3, "twice": 5, "rival": 4, "late": 2, "hang_up": 3, "resumed": 3}
MOST_PHONES, PATIENCE_S, LONGEST_TICK_S = 2500, 200, 0.3
"""No phone arrives while this process is behind, since its own time-outs would then feed on each other."""


def delta(seed, layer, width):
    values = np.random.default_rng([seed, layer]).standard_normal(width * width, "f4")
    return values * np.float32(0.25 / np.linalg.norm(values.astype("f8")))


def safetensors(deltas, width):
    size, header = 4 * width**2, {"__metadata__": {"examples": "50"}}
    for at, layer in enumerate(deltas):
        span = [at * size, (at + 1) * size]
        header[f"blocks.{layer}.weight"] = {"dtype": "F32", "shape": [width, width], "data_offsets": span}
    text = msgspec.json.encode(header)
    return b"".join([len(text).to_bytes(8, "little"), text, *(one.tobytes() for one in deltas.values())])


def judged(status, reply):
    if status == 200:
        return {"status": status, "reply": reply}
    return {"status": status, "reply": reply, "reason": reply.get("reason"), "final": reply.get("final")}


class Fleet:
    def __init__(self, job, session, trust, file):
        self.job, self.session, self.trust, self.file = job, session, trust, file
        self.rng, self.seeds = random.Random(job["seed"]), itertools.count(job["seed"] << 24)
        self.keys = {
            m: Ed25519PrivateKey.from_private_bytes(bytes.fromhex(k)) for m, k in job["keys"].items()
        }
        self.urls, self.pace, self.live, self.uploads = job["urls"], job["pace"], set(), []
        self.counted, self.fetched, self.fetching = set(), {}, collections.defaultdict(asyncio.Lock)

    def note(self, kind, **fields):
        self.file.write(msgspec.json.encode({"kind": kind, **fields}) + b"\n")
        if kind == "put" and fields["status"] == 200:
            self.counted.add(fields["digest"])

    async def ask(self, method, url, path, token, body=None):
        got = {"t0": time.time(), "status": None, "server": self.urls.index(url)}
        headers = {"Authorization": f"Bearer {token}"}
        try:
            async with (
                asyncio.timeout(4),
                self.session.request(method, url + path, data=body, headers=headers) as a,
            ):
                got |= judged(a.status, msgspec.json.decode(await a.read()))
                got["offset"] = int(a.headers.get("Upload-Offset", 0))
        except (aiohttp.ClientError, OSError, TimeoutError, msgspec.DecodeError) as error:
            got["error"] = type(error).__name__
        return got | {"t1": time.time()}

    async def put(self, about, ticket, body, url, start=0, stop=None, limit_s=9):
        """`sent` is when the socket had taken the body's last byte."""
        method, writer = "PATCH" if start else "PUT", None
        got = {"t0": time.time(), "status": None, "server": self.urls.index(url), "method": method}
        head = f"{method} /v1/updates/{about['digest']} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ticket}\r\n"
        head += f"Content-Length: {len(body) - start}\r\nPrefer: wait=4\r\n"
        head += f"Upload-Offset: {start}\r\n" * bool(start) + "\r\n"
        try:
            async with asyncio.timeout(4):
                port = int(url.rpartition(":")[2])
                reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=self.trust)
            async with asyncio.timeout(limit_s):
                writer.write(head.encode() + body[start:stop])
                if not stop and not writer.transport.get_write_buffer_size():
                    got["sent"] = time.time()
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                data = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
                got |= judged(int(head.split()[1]), msgspec.json.decode(data))
        except (OSError, EOFError, TimeoutError) as error:
            got["error"] = type(error).__name__
        finally:
            if writer:
                writer.transport.abort()
        self.note("put", **about, **got, t1=time.time())
        return got

    async def send(self, about, ticket, body, url, after_s=0):
        await asyncio.sleep(after_s)
        began, ceiling_s = time.time(), 0.5
        while time.time() < began + PATIENCE_S:
            got = await self.put(about, ticket, body, url)
            if got["status"] in (200, 410) or got.get("final") or not self.pace:
                return
            reply = got.get("reply", {})
            if not (reply.get("stay") or got.get("reason") == "in_progress"):
                url = self.rng.choice([one for one in self.urls if one != url])
            await asyncio.sleep((reply.get("retry_after_s") or 0) + self.rng.uniform(0, ceiling_s))
            ceiling_s = min(8, 1.5 * ceiling_s)

    def masking(self, who):
        if not self.job["models"][who["model"]]["is_masked"]:
            return None
        own = Ed25519PrivateKey.generate()
        voucher = vouchers.sign(self.keys[who["maker"]], who["maker"], who["phone"], own.public_key(), 86_400)
        return Masking(self.job["pins"], own, voucher)

    def client(self, token):
        timeouts = Timeouts(call_patience_s=10, transfer_patience_s=PATIENCE_S)
        return Client(self.urls, token, session=self.session, timeouts=timeouts)

    def token(self, who):
        maker = who["maker"]
        return tokens.sign(self.keys[maker], "phone", maker=maker, subject=who["phone"], valid_s=9999)

    async def terms(self, invitation, who):
        """A round's terms and layout, fetched once for all phones that speak HTTP themselves."""
        async with self.fetching[invitation.terms]:
            if invitation.terms not in self.fetched:
                async with self.client(self.token(who)) as client:
                    client.masking = self.masking(who)
                    terms, manifest = await client.terms(invitation), await client.manifest(invitation)
                self.fetched[invitation.terms] = terms, manifest.layout
        return self.fetched[invitation.terms]

    async def make(self, who, invitation, way, client=None, masking=None):
        prices, seed = invitation.prices, next(self.seeds)
        cheapest = sorted((at for at in range(len(prices)) if prices[at] < 9000), key=prices.__getitem__)
        layers = sorted(invitation.private_layers or cheapest[: self.rng.choice([1, 2, 2, 3])])
        deltas = {at: delta(seed, at, self.job["width"]) for at in layers}
        async with asyncio.timeout(20):
            if client:
                body = await client.encode(invitation, deltas, 50)
            elif invitation.terms:
                body = masking.encode(invitation, *await self.terms(invitation, who), deltas, 50, {})
            else:
                body = safetensors(deltas, self.job["width"])
        about = who | {"round": invitation.round, "digest": xxhash.xxh3_128_hexdigest(body)}
        about["model"] = invitation.base.model if who["model"] == "guest" else who["model"]
        self.note("body", **about, seed=seed, layers=layers, scale=1, way=way, t0=time.time())
        self.uploads.append((about, invitation.ticket))
        return about, invitation.ticket, body

    async def app(self, who, token):
        async with self.client(token) as client:
            client.masking = self.masking(who)
            invitation = await client.check_in(Profile(budget=3), [who["model"]])
            if not isinstance(invitation, Invitation):
                return
            about, _, body = await self.make(who, invitation, self.job["app"], client)
            t0 = time.time()
            try:
                got = judged(200, msgspec.to_builtins(await client.upload(invitation, body)))
            except Refusal as error:
                reply = msgspec.to_builtins(error.problem)
                got = judged(410 if reply["reason"] == "no_longer_known" else 409, reply)
            except LayerfoldError as error:
                got = {"status": None, "error": repr(error)}
            self.note("put", **about, **got, t0=t0, t1=time.time(), server=None, method="PUT")

    async def phone(self, who, token):
        rng, is_masked = self.rng, self.job["models"][who["model"]]["is_masked"]
        asked = {"profile": {"budget": 3}, "models": [{"model": who["model"]}], "masks": is_masked}
        asked = json.dumps(asked | {"terms_format": 2})
        for url in rng.sample(self.urls, 3):
            got = await self.ask("POST", url, "/v1/check-in", token, asked)
            reply = got.pop("reply", {})
            model = reply["base"]["model"] if who["model"] == "guest" and "base" in reply else who["model"]
            short = {k: reply[k] for k in ("status", "round", "message", "terms") if k in reply}
            short |= (
                {"base": {k: reply["base"][k] for k in ("version", "manifest")}} if "base" in reply else {}
            )
            short |= {"is_private": bool(reply.get("budget"))} if "base" in reply else {}
            self.note("check_in", model=model, **got, reply=short)
            if got["status"] == 200 or got.get("final"):
                break
            await asyncio.sleep((reply.get("retry_after_s") or 0) + rng.random())
        way = rng.choices(list(WAYS), list(WAYS.values()))[0]
        if reply.get("status") != "invited" or way == "vanish":
            return
        invitation = msgspec.convert(reply, Invitation)
        url = reply["servers"][0] if reply.get("servers") and rng.random() < 0.8 else url
        masking = self.masking(who)
        about, ticket, body = upload = await self.make(who, invitation, way, masking=masking)
        others = [upload] if way == "twice" else []
        others += [await self.make(who, invitation, way, masking=masking)] if way == "rival" else []
        if way == "hang_up":
            await self.put(*upload, url, limit_s=rng.uniform(0.01, 1))
            return
        if way == "resumed":
            await self.put(*upload, url, stop=rng.randrange(1, len(body)), limit_s=0.5)
            await asyncio.sleep(rng.uniform(0, 2))
            got = await self.ask("GET", url, f"/v1/updates/{about['digest']}", ticket)
            self.note("look_up", **about, **got)
            if got.get("offset") and (await self.put(*upload, url, start=got["offset"]))["status"] == 200:
                return
        await asyncio.gather(
            self.send(*upload, url, rng.uniform(5, 60) * (way == "late")),
            *(self.send(*one, rng.choice(self.urls)) for one in others),
        )

    async def visit(self):
        rng, models = self.rng, self.job["models"]
        model = rng.choices(list(models), [one["share"] for one in models.values()])[0]
        who = {
            "model": model,
            "maker": rng.choices(list(self.keys), [4, 3, 3])[0],
            "phone": f"p{next(self.seeds)}",
        }
        try:
            await (self.app if rng.random() < self.job["app_share"] else self.phone)(who, self.token(who))
        except (LayerfoldError, TimeoutError) as error:
            self.note("app_error", **who, words=repr(error), t0=time.time())
        if self.uploads and rng.random() < 0.05:
            await self.look("look_up", *rng.choice(self.uploads[-rng.choice([200, 5000, 10**6]) :]), 1)

    async def look(self, kind, about, ticket, tries):
        for left in range(tries)[::-1]:
            got = await self.ask("GET", self.rng.choice(self.urls), f"/v1/updates/{about['digest']}", ticket)
            self.note(kind, **about, **got)
            if got["status"] in (200, 410) or got.get("final") or not left:
                return
            await asyncio.sleep(0.5)

    async def crowd(self):
        due, missed, noted_at, late_s = time.time(), 0, 0, 0
        while self.pace:
            began = time.time()
            await asyncio.sleep(0.02)
            late_s, due = max(late_s, tick_s := time.time() - began), max(due, time.time() - 1)
            while self.pace and due < time.time():
                due += self.rng.expovariate(self.pace)
                if len(self.live) >= MOST_PHONES or tick_s > LONGEST_TICK_S:
                    missed += 1
                    continue
                self.live.add(task := asyncio.create_task(self.visit()))
                task.add_done_callback(self.live.discard)
            if began > noted_at + 2:
                self.note(
                    "fleet", t0=began, pace=self.pace, live=len(self.live), missed=missed, late_s=late_s
                )
                noted_at, missed, late_s = began, 0, 0
                gc.collect(0)
        if self.live:
            await asyncio.wait(self.live, timeout=10)
        for task in list(self.live):
            task.cancel()

    async def last_looks(self):
        """For every body without a receipt, and a fifth of the others."""
        wanted = [
            one for one in self.uploads if one[0]["digest"] not in self.counted or self.rng.random() < 0.2
        ]
        left = iter(sorted(wanted, key=lambda one: (one[0]["model"], one[0]["round"])))

        async def worker():
            for about, ticket in left:
                await self.look("last_look", about, ticket, 20)

        await asyncio.gather(*(worker() for _ in range(24)))


async def main():
    asyncio.selector_events._SelectorSocketTransport.max_size = asyncio.sslproto.SSLProtocol.max_size = 32_768
    job = json.loads(sys.stdin.readline())
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.check_hostname, trust.verify_mode = False, ssl.CERT_NONE  # Its own servers, on loopback.
    gc.disable()  # A full collection would stall the loop for a second, and look like a slow server.
    async with contextlib.AsyncExitStack() as stack:
        connector = aiohttp.TCPConnector(limit=0, ssl=trust)
        session = await stack.enter_async_context(aiohttp.ClientSession(connector=connector))
        fleet = Fleet(job, session, trust, stack.enter_context(open(job["record"], "wb")))
        crowd = asyncio.create_task(fleet.crowd())
        while fleet.pace:
            fleet.pace = float(await asyncio.to_thread(sys.stdin.readline) or 0)
        await crowd
        print("stopped", flush=True)
        if await asyncio.to_thread(sys.stdin.readline):
            await fleet.last_looks()


asyncio.run(main())
