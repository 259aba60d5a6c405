"""Cheap phones for `stress.py`: bare HTTP at a fixed rate, whether or not earlier ones were answered.

Each makes its check-ins, but uploads under a ticket that is made here, so admission does not set the pace.
Retries follow docs/protocol.md. One phone in fifty also sends its update to a second server.
With `--haste`, a phone once leaves a server that does not ask for the body in 1 s.
With `--hedge S`, it also asks a second one after S seconds.
"""

import asyncio
import gc
import json
import math
import pickle
import random
import ssl
import time
import zlib
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from layerfold.protocol import tickets, tokens
from layerfold.protocol.messages import Profile, Receipt
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS
from layerfold.support import descriptors
from layerfold.trust import keys

SILENCE_S, FIRST_WORD_S, SHARDS = 4.0, 1.0, 256
ABOUT_ONE_SERVER = {"behind", "overloaded", "draining", "unavailable", "maker_full", "broken", "silent"}
decode_receipt = msgspec.json.Decoder(Receipt).decode


class Once(asyncio.Protocol):
    def __init__(self, parts, done, held=None):
        """A `held` body is sent only after `100 Continue`."""
        self.parts, self.done, self.held, self.got, self.transport = parts, done, held, b"", None

    def connection_made(self, transport):
        self.transport = transport
        for part in self.parts:
            transport.write(part)

    def data_received(self, data):
        self.got += data
        if self.held and self.got.startswith(b"HTTP/1.1 100") and b"\r\n\r\n" in self.got:
            self.transport.write(self.held)
            self.on_asked()
            self.held, self.got = None, self.got.partition(b"\r\n\r\n")[2]
        head, found, body = self.got.partition(b"\r\n\r\n")
        if found and len(body) >= int(head.lower().partition(b"content-length:")[2].partition(b"\r")[0] or 0):
            self.done.done() or self.done.set_result((int(head[9:12]), body))

    def connection_lost(self, error):
        self.done.done() or self.done.set_result((0, b'{"reason":"broken"}'))


class Phones:
    def __init__(self, job):
        self.job, self.counts, self.rows, self.lags = job, Counter(), [], []
        self.places = [(urlsplit(url).hostname, urlsplit(url).port) for url in job["urls"]]
        self.pool = pickle.loads(Path(job["pool"]).read_bytes())
        self.keys = {one: keys.load_key(Path(job["folder"], f"keys/makers/{one}.pem")) for one in MAKERS}
        self.kids = {one: tokens.key_id(tokens.public_hex(key)) for one, key in self.keys.items()}
        self.tls = job["ca"] and ssl.create_default_context(cafile=job["ca"])
        if self.tls:
            self.tls.set_ecdh_curve("prime256v1")
        self.folded = {model["name"]: Counter() for model in job["models"]}

    async def call(self, server, line, bearer, body=b"", more="", limit_s=SILENCE_S, first_s=0):
        loop = asyncio.get_running_loop()
        head = f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {bearer}\r\n{more}"
        head = f"{head}Content-Length: {len(body)}\r\n\r\n".encode()
        once = Once([head + body] if len(body) < 1 << 16 else [head, body], loop.create_future())
        if "Expect" in more:
            once.parts, once.held = [head], body
        try:
            async with asyncio.timeout(first_s or limit_s) as deadline:
                once.on_asked = lambda: (
                    deadline.expired() or deadline.reschedule(loop.time() + limit_s - first_s)
                )
                await loop.create_connection(lambda: once, *self.places[server], ssl=self.tls or None)
                return await once.done
        except TimeoutError:
            return 0, b'{"reason":"silent"}'
        except OSError:
            return 0, b'{"reason":"broken"}'
        finally:
            once.transport and once.transport.abort()
            self.was_sent = line.startswith(("PUT", "PATCH")) and not once.held
            self.counts["bodies"] += self.was_sent
            self.counts["requests"] += 1

    async def check_in(self, model, name):
        maker = random.choices(MAKERS, MAKER_SHARES)[0]
        token = tokens.sign(self.keys[maker], "phone", maker=maker, subject=name)
        offer = {"profile": {"budget": 4}} | (
            {"models": [{"model": model["name"]}]} if model["scope"] else {}
        )
        status, answer = await self.call(
            random.choice(model["servers"]), "POST /v1/check-in", token, json.dumps(offer).encode()
        )
        self.counts[
            "check-in " + ("failed" if status != 200 else "invited" if b'"invited"' in answer else "away")
        ] += 1

    async def persist(self, order, ticket, body, digest, asks_first):
        """A receipt, a final reason, or None at the end of the run."""
        at = stays = failures = 0
        is_hasty, has_begun = self.job["haste"] and not asks_first, False
        path, sending_s = f"/v1/updates/{digest}", len(body) / 2e7
        while time.time() < self.job["give_up_at"]:
            server, status, answer = order[at % len(order)], 404, b"not_received"
            if asks_first:
                status, answer = await self.call(server, f"GET {path}", ticket)
            if status != 200 and b"not_received" in answer:
                verb, more = ("PATCH", "Upload-Offset: 0\r\n") if has_begun else ("PUT", "")
                more += "Prefer: wait=4\r\nExpect: 100-continue\r\n"
                first_s = FIRST_WORD_S if is_hasty and not asks_first else SILENCE_S
                status, answer = await self.call(
                    server, f"{verb} {path}", ticket, body, more, first_s + SILENCE_S + sending_s, first_s
                )
                has_begun |= self.was_sent
                if is_hasty and not (status or has_begun or asks_first):
                    is_hasty, at = b"silent" not in answer, at + 1
                    self.counts["left early"] += 1
                    await asyncio.sleep(0.1 * random.random())
                    continue
            if status == 200:
                return decode_receipt(answer)
            problem, asks_first = json.loads(answer), True
            self.counts[reason := problem["reason"]] += 1
            if status and problem.get("retry_after_s") is None:
                return reason
            stays = 0 if reason in ABOUT_ONE_SERVER else (stays + 1) % 4
            at += stays == 0
            if home := problem.get("message", "").partition("its home is aggregator-")[2]:
                at = order.index(int(home))
            backoff_s = min(4, 0.1 * 2 ** min(16, failures // min(5, len(order))))
            failures += 1
            await asyncio.sleep((problem.get("retry_after_s") or 0) + backoff_s * random.random())
        return None

    async def phone(self, model, name, due_at):
        self.lags.append(time.time() - due_at)
        maker, which = random.choices(MAKERS, MAKER_SHARES)[0], random.randrange(len(self.pool))
        ticket = tickets.Ticket(
            1,
            maker,
            name,
            self.kids[maker],
            Profile(4),
            invited_s=due_at - self.job["begin_at"],
            scope=model["scope"],
        )
        work = tickets.issue(ticket, model["key"]), *self.pool[which]
        shard = zlib.crc32(f"{maker}/{name}".encode()) % SHARDS
        order = random.sample(model["servers"], len(model["servers"]))
        if self.job["home"]:
            order = random.Random(shard).sample(model["servers"], len(order))
            order.sort(key=model["servers"][shard % len(order)].__ne__)
        chains, others = [asyncio.create_task(self.persist(order, *work, False))], order[1:] + order[:1]
        if random.random() < 0.02 and not (self.job["home"] and due_at < self.job["begin_at"] + 3):
            await asyncio.wait(chains, timeout=0.2)
            chains.append(asyncio.create_task(self.persist(others, *work, False)))
        elif self.job["hedge_s"] and not (await asyncio.wait(chains, timeout=self.job["hedge_s"]))[0]:
            self.counts["hedges"] += 1
            chains.append(asyncio.create_task(self.persist(others, *work, True)))
        await asyncio.wait(chains, return_when=asyncio.FIRST_COMPLETED)
        wait_s, answers = time.time() - due_at, {await one for one in chains} - {None}
        if len(answers) > 1:
            self.counts["CONTRADICTED"] += 1
        receipt = next((one for one in answers if isinstance(one, Receipt)), None)
        if receipt and (receipt.phone, receipt.digest, receipt.round) != (name, work[2], 1):
            self.counts["WRONG RECEIPT"] += 1
        self.counts["UNDECIDED"] += not answers
        for one in receipt.layers if receipt else ():
            self.folded[model["name"]][which, one.layer, one.multiplier, one.shift] += 1
        self.rows.append((model["index"], due_at - self.job["begin_at"], wait_s, which if receipt else -1))

    async def run(self):
        job, tasks, serial = self.job, set(), 0
        weights, due_at = [model["share"] for model in job["models"]], job["begin_at"]
        all_per_s = job["per_s"] * (1 + job["check_ins"])
        while (due_at := due_at + random.expovariate(all_per_s)) < job["begin_at"] + job["seconds"]:
            if (left_s := due_at - time.time()) > 0.002 or serial % 20 == 0:
                await asyncio.sleep(max(0, left_s))
            model, name = (
                random.choices(job["models"], weights)[0],
                f"p{job['index']}-{(serial := serial + 1)}",
            )
            is_upload = random.random() * all_per_s < job["per_s"]
            task = asyncio.create_task(
                self.phone(model, name, due_at) if is_upload else self.check_in(model, name)
            )
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)
        lag_s = sorted(self.lags)[math.floor(0.99 * len(self.lags))]
        return self.rows, self.counts, self.folded, lag_s


def play(job):
    descriptors.raise_limit()
    gc.set_threshold(50_000, 50, 1000)
    return asyncio.run(Phones(job).run())
