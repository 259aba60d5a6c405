"""Phones that speak bare HTTP to a real cluster, one request at a time, so that tests see every answer."""

import asyncio
import json
import re
import zlib
from dataclasses import dataclass
from typing import Any, NamedTuple

import aiohttp
import msgspec
import numpy as np
from blake3 import blake3

from layerfold.protocol import model_ids, tokens
from layerfold.protocol.messages import Receipt
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_layer, decode_manifest
from tests.aggregator import twin

PATIENCE_S = 90

# Released phones act on these, so they are written out here and not taken from the code.
_REASONS = {
    (400, "Final"): "bad_request",
    (401, "Final"): "bad_token bad_ticket",
    (403, "Final"): "forbidden",
    (404, "Final"): "not_found",
    (409, "Final"): "stale conflict",
    (413, "Final"): "too_large",
    (416, "Final"): "bad_range",
    (422, "Final"): "bad_format bad_layout too_many_layers bad_examples not_finite",
    (410, "Neither"): "no_longer_known",
    (400, "Try again"): "short_body digest_mismatch",
    (403, "Try again"): "key_revoked",
    (404, "Try again"): "not_received",
    (408, "Try again"): "idle_timeout",
    (409, "Try again"): "offset_mismatch",
    (429, "Try again"): "rate_limited maker_full",
    (503, "Try again"): "in_progress round_closing behind overloaded draining unavailable",
}
DOCUMENTED = {reason: answer for answer, reasons in _REASONS.items() for reason in reasons.split()}


async def until(probe):
    """The first true result of `await probe()`."""
    async with asyncio.timeout(PATIENCE_S):
        while not (result := await probe()):
            await asyncio.sleep(0.05)
    return result


class Answer(NamedTuple):
    status: int
    headers: Any
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def reason(self):
        """Every refusal that a test looks at must also be in the form that the protocol states."""
        if self.status < 400:
            return None
        problem = self.json
        status, kind = DOCUMENTED[problem["reason"]]
        assert (self.status, problem["final"]) == (status, kind == "Final"), problem
        assert (
            (problem["retry_after_s"] is not None) == ("Retry-After" in self.headers) == (kind == "Try again")
        )
        assert problem["message"] and self.headers["Layerfold-Reason"] == problem["reason"]
        return problem["reason"]

    @property
    def receipt(self):
        assert self.status == 200, self.body
        return msgspec.json.decode(self.body, type=Receipt)

    @property
    def is_decided(self):
        return self.status < 400 or self.json["retry_after_s"] is None


@dataclass(frozen=True)
class Upload:
    ticket: str
    body: bytes
    deltas: Any = None

    @property
    def path(self):
        return f"/v1/updates/{blake3(self.body).hexdigest()}"


class Phones:
    def __init__(self, cluster, layout, model=""):
        self.cluster, self.layout, self.model = cluster, layout, model

    def token(self, name, maker="maker-0", role="phone", **options):
        return tokens.sign(self.cluster.maker_keys[maker], role, maker=maker, subject=name, **options)

    async def ask(self, method, path, bearer=None, server=0, headers=None, **options):
        headers = ({"Authorization": f"Bearer {bearer}"} if bearer else {}) | (headers or {})
        url, ssl = self.cluster.urls[server] + path, self.cluster.ssl_context or True
        async with (
            aiohttp.ClientSession() as session,
            session.request(method, url, headers=headers, ssl=ssl, **options) as response,
        ):
            return Answer(response.status, response.headers, await response.read())

    async def insist(self, *arguments, **options):
        """Repeat a request until its answer is not "try again"."""

        async def attempt():
            answer = await self.ask(*arguments, **options)
            return answer.is_decided and answer

        return await until(attempt)

    async def check_in(self, token, server=0, **fields):
        fields = ({"models": [{"model": self.model}]} if self.model else {}) | fields
        return await self.ask("POST", "/v1/check-in", token, server, json={"profile": {"budget": 4}} | fields)

    async def invitation(self, token, server=0, **fields):
        async def attempt():
            answer = (await self.check_in(token, server, **fields)).json
            assert not answer.get("final"), answer
            return "ticket" in answer and answer

        return await until(attempt)

    def trained(self, ticket, layers, seed=0):
        rng = np.random.default_rng([zlib.crc32(ticket.encode()), seed])
        deltas = {i: rng.normal(0, 0.01, self.layout.layers[i].size).astype(np.float32) for i in layers}
        return Upload(ticket, encode_update(self.layout, deltas, int(rng.integers(1, 50))), deltas)

    async def prepare(self, name, layers=(0, 1), server=0, maker="maker-0"):
        return self.trained((await self.invitation(self.token(name, maker), server))["ticket"], layers)

    async def put(self, upload, server=0):
        return await self.ask("PUT", upload.path, upload.ticket, server, data=upload.body)

    async def deliver(self, upload, server=0):
        return await self.insist("PUT", upload.path, upload.ticket, server, data=upload.body)

    async def look_up(self, upload, server=0):
        return await self.ask("GET", upload.path, upload.ticket, server)

    async def count(self, uploads, server=0):
        """Deliver each, and return what the twin needs."""
        answers = await asyncio.gather(*(self.deliver(upload, server) for upload in uploads))
        return [(answer.receipt, upload.deltas) for answer, upload in zip(answers, uploads, strict=True)]

    async def cohort(self, *layer_sets, server=0, prefix="p"):
        return [await self.prepare(f"{prefix}{i}", layers, server) for i, layers in enumerate(layer_sets)]

    async def metric(self, name):
        return float(re.search(rf"^{name} (.*)$", (await self.ask("GET", "/metrics")).body.decode(), re.M)[1])

    async def check_alone_in_its_round(self, upload, answer):
        await self.check_version(answer.receipt.round, [(answer.receipt, upload.deltas)])

    async def file(self, name, server=0):
        answer = await self.insist("GET", f"/v1/files/{model_ids.folder_of(self.model)}{name}", server=server)
        assert (answer.status, blake3(answer.body).hexdigest()) == (200, name.rpartition(".")[2])
        return answer.body

    async def published(self, version, server=0):
        """Wait for a version, and return its reference."""

        async def attempt():
            answer = await self.ask(
                "GET", f"/v1/versions/{version}?model={self.model}", self.token("reader"), server
            )
            return answer.status == 200 and answer.json

        return await until(attempt)

    async def manifest(self, version, server=0):
        return decode_manifest(await self.file((await self.published(version, server))["manifest"], server))

    async def check_version(self, version, counted, server=0):
        """Download a version and the one before it, and hold them against the twin."""
        before, manifest = [await self.manifest(number, server) for number in (version - 1, version)]
        names = {layer.float32.name for layer in before.layers + manifest.layers}
        files = {name: await self.file(name, server) for name in names}
        twin.check_version(
            manifest,
            before,
            counted,
            lambda of, i: decode_layer(self.layout.layers[i], files[of.layers[i].float32.name]),
        )
        return manifest
