"""A server that speaks just enough of the protocol to misbehave on cue."""

import asyncio

import msgspec
import numpy as np
from aiohttp import web

from layerfold.protocol import names, receipts, tickets, tokens, weights
from layerfold.protocol.messages import FileRef, Invitation, Manifest, Profile, Receipt, Release, ServerInfo
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Secrets
from layerfold.sim import shapes

SECRETS = Secrets(b"t" * 32, b"m" * 32)
MANIFEST_KEY = tokens.public_hex(weights.signing_key(SECRETS))


def signed_receipt(digest, round_number=2, **more):
    receipt = Receipt(round_number, "acme", "p", digest, 1, Profile(2), (), **more)
    return receipts.sign(receipt, weights.signing_key(SECRETS))


def answer(message, status=200, headers=None):
    return web.Response(body=msgspec.json.encode(message), status=status, headers=headers)


def refuse(reason, headers=None):
    return answer(Refusal(reason, "on cue", 0.01).problem, reason.status, headers)


class FakeAggregator:
    """Each request takes the next fault of its kind, if there is one."""

    def __init__(self):
        self.files, self.layers, self.receipts = {}, {}, {}
        self.faults = {"bundle": [], "file": [], "headers": [], "body": []}
        self.requests, self.held, self.body_bytes = [], bytearray(), 0
        self.release_number, self.info = 1, ServerInfo(1, MANIFEST_KEY)
        self.hook = None
        """`await hook(request, handler)` then makes every answer."""
        self.is_frozen, self.thawed = False, asyncio.Event()
        self.publish(1)

    def publish(self, version, has_average=False):
        """Only layer 0 changes after the first version."""
        layout = msgspec.structs.replace(shapes.layout("small"), layers=shapes.layout("small").layers[:2])
        for index, layer in enumerate(layout.layers[: 1 if self.layers else 2]):
            values = shapes.generate(layer, 1.0, np.random.default_rng([version, index]))
            refs, files = weights.encode_layer(version, layer, values)
            if has_average:
                halved, more = weights.encode_layer(version, layer, values / 2)
                refs, files = msgspec.structs.replace(refs, average=halved.float32), files | more
            self.layers[index] = refs, weights.split(layer, values)
            self.files.update(files)
        manifest = Manifest(
            version=version,
            previous=None,
            layout=layout,
            layers=tuple(refs for refs, _ in self.layers.values()),
            frozen=None,
            learning=FileRef("unused", 0),
            round=None,
        )
        self.ref, data = weights.sign_manifest(manifest, SECRETS)
        self.files[self.ref.manifest] = data
        for precision in ("float32", "bfloat16", "average"):
            parts = [self.files[file.name] for file in manifest.layer_files(precision)]
            self.files[f"{self.ref.manifest}.{precision}"] = b"".join(parts)

    @property
    def tensors(self):
        return {name: array for _, arrays in self.layers.values() for name, array in arrays.items()}

    def app(self):
        async def record(request, _):
            self.requests.append((request.method, request.path, request.headers.get("Range")))

        def fixed(make):
            async def handler(_):
                return answer(make())

            return handler

        @web.middleware
        async def hooked(request, handler):
            return await (self.hook(request, handler) if self.hook else handler(request))

        app = web.Application(client_max_size=1 << 26, middlewares=[hooked])
        app.on_response_prepare.append(record)
        app.router.add_get("/v1/info", fixed(lambda: self.info))
        app.router.add_post("/v1/check-in", fixed(self.invitation))
        app.router.add_get("/v1/versions/latest", fixed(lambda: self.ref))
        app.router.add_get("/v1/versions/{number}", fixed(lambda: self.ref))
        app.router.add_get("/v1/release", fixed(self._release))
        app.router.add_get("/v1/files/{name}", self._file)
        app.router.add_get("/v1/updates/{digest}", self._look_up)
        for method in ("PUT", "PATCH"):
            app.router.add_route(method, "/v1/updates/{digest}", self._update, expect_handler=self._expect)
        return app

    def invitation(self, private_layers=(), **more):
        number = self.ref.version + 1
        ticket = tickets.issue(
            tickets.Ticket(number, "acme", "p", "", Profile(2), private_layers), SECRETS.ticket_key
        )
        return Invitation(
            ticket, number, self.ref, 60, [0, 0], 2, "/v1/files/", private_layers=private_layers, **more
        )

    def _release(self):
        statement = Release(self.release_number, self.ref).statement("token")
        return Release(self.release_number, self.ref, weights.signing_key(SECRETS).sign(statement).hex())

    def _fault(self, kind):
        return self.faults[kind].pop(0) if self.faults[kind] else None

    async def _file(self, request):
        name = request.match_info["name"]
        is_bundle = name.endswith(("float32", "bfloat16"))
        fault = self._fault("bundle") if is_bundle else self._fault("file") if "weights" in name else None
        if fault == "absent":
            return refuse(Reason.NOT_FOUND)
        if name not in self.files:
            return refuse(Reason.NOT_FOUND)
        start = request.http_range.start or 0
        if fault == "ignore_range":
            start = 0
        data = bytes(self.files[name][start:])
        if fault == "slice":  # A cache that holds files in aligned parts, and gives one.
            start, size = start - start % 4096, len(self.files[name])
            data = bytes(self.files[name][start : start + 4096])
            place = f"bytes {start}-{start + len(data) - 1}/{size}"
            return web.Response(status=206, body=data, headers={"Content-Range": place})
        if fault == "cut_unseen":  # With no length, it looks whole.
            response = web.StreamResponse(status=206 if start else 200)
            await response.prepare(request)
            await response.write(data[:20_000])
            return response
        response = web.StreamResponse(
            status=206 if start else 200, headers={"Content-Length": str(len(data))}
        )
        await response.prepare(request)
        if fault in ("cut", "cut_late"):
            await response.write(data[:1000] if fault == "cut" else data[:-1000])
            await asyncio.sleep(0.2)
            request.transport.close()
        else:
            await response.write(data[:-1] + bytes([data[-1] ^ 1]) if fault == "corrupt" else data)
        return response

    async def _look_up(self, request):
        if self.is_frozen:
            await self.thawed.wait()
        if receipt := self.receipts.get(request.match_info["digest"]):
            return answer(receipt)
        return refuse(Reason.NOT_RECEIVED, {"Upload-Offset": str(len(self.held))})

    async def _expect(self, request):
        if (reason := self._fault("headers")) == "no_continue":
            return None
        if reason:
            response = refuse(reason)
            response.force_close()
            return response
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    async def _update(self, request):
        fault, digest = self._fault("body"), request.match_info["digest"]
        del self.held[int(request.headers.get("Upload-Offset", 0)) :]
        if fault == "freeze":
            self.is_frozen = True
            await self.thawed.wait()
            return refuse(Reason.UNAVAILABLE)
        data = await (request.content.readexactly(100_000) if fault == "cut" else request.content.read())
        self.held += data
        self.body_bytes += len(data)
        if names.matches(digest, self.held):
            self.receipts[digest] = signed_receipt(digest)
        if fault == "silence":
            await asyncio.sleep(3)
        if fault:
            request.transport.abort()
        return answer(self.receipts.get(digest))
