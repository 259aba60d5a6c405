"""Phones and readers, written from docs/protocol.md alone. Every exchange goes into the record."""

import asyncio
import contextlib
import json
import ssl
from urllib.parse import urlsplit

import aiohttp
import numpy as np

from tests.audit import formats

FLAWS = ["not_finite", "bad_layout", "too_many_layers", "bad_examples", "bad_format"]
HABITS = ["plain"] * 6 + ["everywhere"] * 2 + ["two_bodies", "two_digests", "cut", "deaf", "vanish", "late"]
HABITS += ["flawed", "garbled"]


def make_update(rng, layout, max_layers, flaw=None, layers=None):
    """Skewed to the top, so that the bottom layers often miss their quorum."""
    count = len(layout["layers"])
    odds = 2.0 ** np.arange(count)
    size = max_layers + 1 if flaw == "too_many_layers" else rng.integers(1, max_layers + 1)
    tensors, metadata = {}, {"examples": "0" if flaw == "bad_examples" else str(rng.integers(1, 200))}
    for index in layers or rng.choice(count, size, replace=False, p=odds / odds.sum()):
        wire = "F32" if flaw else rng.choice(["F32", "BF16", "I8", "mixed"])
        spread = rng.choice(
            [0.0, 1e-30, 1e-6, 1e-3, 1e-2, 1e3, 1e30], p=[0.04, 0.03, 0.03, 0.4, 0.44, 0.03, 0.03]
        )
        for tensor in layout["layers"][index]["tensors"]:
            values = np.asarray(rng.normal(0.2, 1, tensor["shape"]))
            kind = rng.choice(["F32", "BF16", "I8"]) if wire == "mixed" else wire
            if kind == "I8":
                metadata[f"scale.{index}"] = repr(float(spread) / 40)
                tensors[tensor["name"]] = np.clip(values * 40, -128, 127).astype(np.int8)
            else:
                values = (values * spread).astype(np.float32)
                tensors[tensor["name"]] = formats.bfloat16_bits(values) if kind == "BF16" else values
    if flaw == "not_finite":
        tensors[tensor["name"]].flat[-1] = rng.choice([np.nan, np.inf])
    if flaw == "bad_layout":
        tensors[layout["frozen"][0]["name"]] = np.zeros(layout["frozen"][0]["shape"], np.float32)
    body = formats.pack({str(name): tensors[name] for name in rng.permutation(list(tensors))}, metadata)
    return body[:-1] if flaw == "bad_format" else body


class Phones:
    def __init__(self, record, urls, ca, keys, rng):
        self.record, self.urls, self.keys, self.rng = record, urls, keys, rng
        self.tls = ssl.create_default_context(cafile=ca)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self.tls, limit=0))
        self.maker_tokens = {maker: formats.token(key, "maker", maker) for maker, key in keys.items()}
        self.reader_token = next(iter(self.maker_tokens.values()))
        self.latest = 0
        self.newest_receipt_round = 0
        self.manifests = {}
        self.uploads = []
        self.answered_at = dict.fromkeys(urls, 0.0)

    def pick(self, options):
        return options[self.rng.integers(len(options))]

    def server(self):
        """Mostly one that is answering, or a frozen server would soon hold every phone."""
        newest = max(self.answered_at.values())
        lively = [url for url in self.urls if self.answered_at[url] > newest - 0.7]
        return self.pick(lively if self.rng.random() < 0.97 else self.urls)

    async def call(self, op, method, path, token=None, *, server=None, about=None, headers=None, **options):
        server = server or self.server()
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        fields = {
            "start": self.record.now(),
            "server": server,
            "method": method,
            "status": None,
            **(about or {}),
        }
        timeout = aiohttp.ClientTimeout(total=20 if method in ("PUT", "PATCH") else 8, sock_connect=3)
        try:
            async with self.session.request(
                method, server + path, headers=headers, timeout=timeout, **options
            ) as response:
                data = await response.read()
        except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError) as error:
            event = self.record.add(op, **fields, error=type(error).__name__)
            if isinstance(error, asyncio.CancelledError):
                raise
            return event
        fields["status"] = response.status
        if response.status == 200 and op in ("latest", "update"):
            self.answered_at[server] = self.record.now()
        if response.status == 200 and op == "update":
            self.newest_receipt_round = max(self.newest_receipt_round, about["round"])
        for name in ("Layerfold-Reason", "Retry-After", "Upload-Offset"):
            if name in response.headers:
                fields[name] = response.headers[name]
        if op == "file" and response.status == 200:
            fields["bytes"] = self.record.keep(data)
        elif method != "HEAD":
            try:
                fields["reply"] = json.loads(data)
            except ValueError:
                fields["text"] = data.decode(errors="replace")
        return self.record.add(op, **fields)

    async def insist(self, request, *arguments):
        """Repeats a request until it is answered with something other than "try again"."""
        while True:
            event = await request(*arguments)
            wait_s = event["reply"]["retry_after_s"] if event["status"] != 200 and "reply" in event else 0.2
            if event["status"] == 200 or wait_s is None or event.get("Layerfold-Reason") == "not_received":
                return event
            await asyncio.sleep(wait_s + self.rng.uniform(0, 0.2))

    async def get_latest(self, server=None):
        # Mostly without `seen`, so that the server cannot lean on it.
        seen = self.pick([0, 0, self.latest])
        event = await self.call(
            "latest",
            "GET",
            f"/v1/versions/latest?seen={seen}",
            self.reader_token,
            server=server,
            about={"seen": seen},
        )
        if event["status"] == 200:
            self.latest = max(self.latest, event["reply"]["version"])
        return event

    def get_version(self, number):
        return self.call(
            "version", "GET", f"/v1/versions/{number}", self.reader_token, about={"version": number}
        )

    def get_release(self):
        return self.call("release", "GET", "/v1/release", self.reader_token)

    def get_file(self, name):
        return self.call("file", "GET", f"/v1/files/{name}", about={"name": name})

    def get_receipts(self, number, maker):
        about = {"version": number, "maker": maker}
        return self.call("receipts", "GET", f"/v1/receipts/{number}", self.maker_tokens[maker], about=about)

    async def manifest(self, name, again=False):
        if again or name not in self.manifests:
            event = await self.insist(self.get_file, name)
            if event["status"] != 200:
                return None
            self.manifests[name] = json.loads((self.record.folder / "bytes" / event["bytes"]).read_bytes())
        return self.manifests[name]

    async def check_in(self, maker, phone):
        profile = {"budget": self.pick([2, 3, 4]), "reach": 0, "device_class": self.pick([0, 1, 7])}
        seen = self.pick([0, self.latest])
        token = formats.token(self.keys[maker], "phone", maker, phone)
        about = {"maker": maker, "phone": phone, "profile": profile, "seen": seen}
        request = {"profile": profile, "seen_version": seen}
        return await self.call("check_in", "POST", "/v1/check-in", token, about=about, json=request)

    async def train(self, invited, flaw=None, layers=None, same_bytes_as=None):
        invitation = invited["reply"]
        manifest = await self.manifest(invitation["base"]["manifest"])
        body = make_update(self.rng, manifest["layout"], invitation["max_layers"], flaw, layers)
        kind = self.pick(list(formats.DIGESTS))
        if same_bytes_as:
            body, kind = (
                same_bytes_as["data"],
                "xxh3" if len(same_bytes_as["about"]["digest"]) == 64 else "blake3",
            )
        about = {name: invited[name] for name in ("maker", "phone", "profile")}
        about |= {"round": invitation["round"], "digest": formats.DIGESTS[kind](body)}
        about |= {"body": self.record.keep(body), "flaw": flaw}
        upload = {"about": about, "data": body, "ticket": invitation["ticket"]}
        self.uploads.append(upload)
        return upload

    def update(self, upload, method="GET", server=None, **options):
        path = f"/v1/updates/{upload['about']['digest']}"
        return self.call(
            "update", method, path, upload["ticket"], server=server, about=upload["about"], **options
        )

    def put(self, upload, server=None):
        return self.update(upload, "PUT", server, data=upload["data"], expect100=self.pick([False, True]))

    async def hang_up(self, upload, server, sent_bytes):
        """Sends the start of a body, or all of it, and never reads the answer."""
        about, address = upload["about"], urlsplit(server)
        head = f"PUT /v1/updates/{about['digest']} HTTP/1.1\r\nHost: {address.netloc}\r\n"
        head += f"Authorization: Bearer {upload['ticket']}\r\nContent-Length: {len(upload['data'])}\r\n\r\n"
        self.record.add("update", start=self.record.now(), server=server, method="PUT", status=None, **about)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(3):
                _, writer = await asyncio.open_connection(address.hostname, address.port, ssl=self.tls)
            writer.write(head.encode() + upload["data"][:sent_bytes])
            await asyncio.sleep(0.1)
            writer.transport.abort()
            await asyncio.sleep(0.1)

    async def deliver(self, upload, server=None, ask_first=False):
        """The protocol's rules for retrying and resuming."""
        event = await (self.update(upload, server=server) if ask_first else self.put(upload, server))
        while event["status"] != 200:
            reply = event.get("reply", {"reason": None, "retry_after_s": 0.3})
            if reply["retry_after_s"] is None:
                break
            if reply["reason"] != "not_received":
                await asyncio.sleep(reply["retry_after_s"] + self.rng.uniform(0, 0.3))
                event = await self.pick([self.update, self.put])(upload)
            elif offset := int(event.get("Upload-Offset", 0)):
                rest = {"data": upload["data"][offset:], "headers": {"Upload-Offset": str(offset)}}
                event = await self.update(upload, "PATCH", event["server"], **rest)
            else:
                event = await self.put(upload)

    async def behave(self, invited, habit):
        upload = await self.train(invited, self.pick(FLAWS) if habit == "flawed" else None)
        server, size = self.server(), len(upload["data"])
        if habit == "everywhere":
            await asyncio.gather(*(self.deliver(upload, url) for url in [*self.urls, server]))
        elif habit in ("two_bodies", "two_digests"):
            other = await self.train(invited, same_bytes_as=upload if habit == "two_digests" else None)
            await asyncio.gather(self.deliver(upload), self.deliver(other))
        elif habit in ("cut", "deaf"):
            await self.hang_up(upload, server, size if habit == "deaf" else int(self.rng.integers(1, size)))
            await self.deliver(upload, server if habit == "cut" else None, ask_first=True)
        elif habit == "vanish":
            await self.hang_up(upload, server, self.pick([size, size // 2]))
        else:
            while habit == "late" and self.latest < upload["about"]["round"]:
                await asyncio.sleep(0.1)
            if habit == "garbled":
                data = upload["data"]
                await self.update(upload, "PUT", data=data[:-1] + bytes([data[-1] ^ 1]))
            await self.deliver(upload)

    async def play(self):
        while True:
            # Few names, so that a phone is sometimes invited twice to one round.
            event = await self.check_in(self.pick(list(self.keys)), f"p-{self.rng.integers(60)}")
            if event["status"] == 200 and event["reply"]["status"] == "invited":
                await self.behave(event, self.pick(HABITS))
            await asyncio.sleep(self.rng.uniform(0.1, 1.0))

    async def watch(self, server):
        """Keeps asking one server, however it is doing: a stale `latest` would come from a sick one."""
        while True:
            await self.get_latest(server)
            await asyncio.sleep(0.1)

    async def read(self):
        while True:
            old, choice = int(self.rng.integers(self.latest + 1)), self.rng.integers(8)
            if choice == 0:
                await self.get_version(self.pick([old, self.latest, self.latest + 1]))
            elif choice == 1:
                await self.get_release()
            elif choice == 2 and old:
                await self.get_receipts(self.pick([old, self.latest]), self.pick(list(self.keys)))
            elif choice == 3 and self.manifests:
                layer = self.pick(self.pick(list(self.manifests.values()))["layers"])
                await self.get_file(layer[self.pick(["float32", "bfloat16"])]["name"])
            elif self.uploads:
                upload = self.pick(self.pick([self.uploads, self.uploads[-40:]]))
                await self.update(upload, self.pick(["GET", "GET", "HEAD"]))
            await asyncio.sleep(0.1)
