"""Phones and readers, written from docs/protocol.md alone. Every exchange goes into the record."""

import asyncio
import contextlib
import functools
import hashlib
import json
import ssl
from collections import deque
from urllib.parse import urlsplit

import aiohttp

from tests.audit import formats
from tests.audit.bodies import PacedBody
from tests.audit.scores import make_scores
from tests.audit.updates import FLAWS, make_update

HABITS = ["plain"] * 6 + ["everywhere"] * 2 + ["two_bodies", "two_digests", "cut", "deaf", "vanish", "late"]
HABITS += (
    ["flawed", "garbled", "slow", "slow", "cut_often", "new_link"] + ["together"] * 5 + ["impatient"] * 2
)
BURST_EVERY_S = 2.5
CANARY_BYTES = 24


class Phones:
    def __init__(self, record, urls, ca, keys, rng, variant):
        self.record, self.urls, self.keys, self.rng = record, urls, keys, rng
        self.names, self.lean_share = variant.phones * 3 // 2, variant.lean_share
        self.tls = ssl.create_default_context(cafile=ca)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self.tls, limit=0))
        # aiohttp would repeat a broken request by itself, off the record and with a half-used body.
        self.session._retry_connection = False
        self.name_cluster(None)
        self.root_key = None
        self.packs = True  # servers of 0.1.0 know no packed codes
        self.latest = 0
        self.newest_receipt_round = 0
        self.manifests = {}
        self.uploads = []
        self.fresh_receipt = asyncio.Event()
        self.canaries = deque(maxlen=40)
        self.answered_at = dict.fromkeys(urls, 0.0)

    def pick(self, options):
        return options[self.rng.integers(len(options))]

    def token(self, maker, phone):
        return self.sign(self.keys[maker], "phone", maker, phone)

    def name_cluster(self, cluster):
        """In every token from now on. Only a cluster with `simulated_phones` does without."""
        self.sign = functools.partial(formats.token, **({"cluster": cluster} if cluster else {}))
        self.maker_tokens = {maker: self.sign(key, "maker", maker) for maker, key in self.keys.items()}
        self.reader_token = next(iter(self.maker_tokens.values()))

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
            if method == "PUT" and about["round"] > self.latest:
                self.fresh_receipt.set()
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
            settled = event.get("Layerfold-Reason") in ("not_received", "key_revoked")
            if event["status"] == 200 or wait_s is None or settled:
                return event
            await asyncio.sleep(wait_s + self.rng.uniform(0, 0.2))

    async def get_latest(self, server=None, seen=None):
        # Mostly without `seen`, so that the server cannot lean on it.
        seen = self.pick([0, 0, self.latest]) if seen is None else seen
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
        """As one of a few phones, so that each asks often."""
        maker, phone = self.pick(list(self.keys)), f"p-{self.rng.integers(4)}"
        token = self.token(maker, phone)
        about = {"maker": maker, "phone": phone, "asker": hashlib.sha256(token.encode()).hexdigest()}
        return self.call("release", "GET", "/v1/release", token, about=about)

    def get_info(self, server=None):
        return self.call("info", "GET", "/v1/info", server=server)

    def get_figures(self, maker):
        return self.call("figures", "GET", "/v1/maker", self.maker_tokens[maker], about={"maker": maker})

    def get_file(self, name):
        return self.call("file", "GET", f"/v1/files/{name}", about={"name": name})

    def get_receipts(self, number, maker, part=None):
        """`part` is "proof" or "unhonoured"."""
        path, about = (
            f"/v1/receipts/{number}" + (f"/{part}" if part else ""),
            {"version": number, "maker": maker},
        )
        return self.call(part or "receipts", "GET", path, self.maker_tokens[maker], about=about)

    async def manifest(self, name, again=False):
        if again or name not in self.manifests:
            event = await self.insist(self.get_file, name)
            if event["status"] != 200:
                return None
            self.manifests[name] = json.loads((self.record.folder / "bytes" / event["bytes"]).read_bytes())
        return self.manifests[name]

    async def check_in(self, maker, phone, seen=None, **stated):
        profile = {"budget": self.pick([2, 3, 4]), "reach": 0, "device_class": self.pick([0, 1, 7])} | stated
        seen = self.pick([0, self.latest]) if seen is None else seen
        token = self.token(maker, phone)
        about = {"maker": maker, "phone": phone, "profile": profile, "seen": seen}
        request = {"profile": profile, "seen_version": seen}
        return await self.call("check_in", "POST", "/v1/check-in", token, about=about, json=request)

    async def train(self, invited, flaw=None, layers=None, same_bytes_as=None, scores=None):
        invitation = invited["reply"]
        manifest = await self.manifest(invitation["base"]["manifest"])
        recipe = {"seed": int(self.rng.integers(2**62)), "flaw": flaw, "layers": layers}
        recipe |= {"layout": manifest["layout"], "max_layers": invitation["max_layers"]}
        recipe |= {
            "lean": self.rng.random() < self.lean_share and self.packs,
            "packs": self.packs,
            "factors": invitation.get("recipe", {}).get("factors", False) and self.pick([False, True]),
            "scores": scores or make_scores(invitation, self.rng),
        }
        if layers := invitation.get("private_layers"):
            # Here a NaN counts as zeros, and the layers are not the phone's to choose.
            flaw = flaw if flaw in (None, "not_finite", "bad_format") else "bad_layout"
            recipe |= (
                {"layers": [0], "flaw": None} if flaw == "bad_layout" else {"layers": layers, "flaw": flaw}
            )
            flaw = None if flaw == "not_finite" else flaw
        kind = self.pick(list(formats.DIGESTS))
        if same_bytes_as:
            recipe = same_bytes_as["recipe"]
            kind = "xxh3" if len(same_bytes_as["about"]["digest"]) == 64 else "blake3"
        body = await asyncio.to_thread(make_update, **recipe)
        about = {name: invited[name] for name in ("maker", "phone", "profile")}
        about |= {"round": invitation["round"], "digest": formats.DIGESTS[kind](body)}
        about |= {"body": self.record.keep_recipe(body, recipe), "flaw": flaw}
        self.record.add("scored", **about, scores=recipe["scores"])
        upload = {"about": about, "ticket": invitation["ticket"]}
        self.uploads.append(upload)
        if len(set(canary := body[-CANARY_BYTES:])) > CANARY_BYTES // 2:
            self.canaries.append(canary)
        return upload | {"data": body, "recipe": recipe}

    def update(self, upload, method="GET", server=None, garbled=False, **options):
        notes = {"garbled": True} if garbled else {}
        path = f"/v1/updates/{upload['about']['digest']}"
        return self.call(
            "update", method, path, upload["ticket"], server=server, about=upload["about"] | notes, **options
        )

    def put(self, upload, server=None):
        return self.put_slowly(upload, server, {}, self.pick([False, True]))

    async def put_slowly(self, upload, server, pauses, expect100=False):
        data = PacedBody(upload["data"], pauses, self.record.now)
        headers = {"Content-Length": str(len(upload["data"]))}
        event = await self.update(upload, "PUT", server, data=data, headers=headers, expect100=expect100)
        if data.times:
            self.record.add("whole", **data.times, asked_for=expect100, answer=event)
        return event

    def patch(self, upload, server, offset):
        data, headers = upload["data"][offset:], {"Upload-Offset": str(offset)}
        return self.update(upload, "PATCH", server, data=data, headers=headers)

    def pauses(self, upload, count, total_s):
        places = self.rng.integers(1, len(upload["data"]), count).tolist()
        return dict.fromkeys(places, lambda: asyncio.sleep(total_s / count))

    async def hang_up(self, upload, server, end, offset=0):
        """Sends a body from `offset` up to `end`, and never reads the answer. With none, it expects a 100."""
        about, address, method = upload["about"], urlsplit(server), "PATCH" if offset else "PUT"
        head = f"{method} /v1/updates/{about['digest']} HTTP/1.1\r\nHost: {address.netloc}\r\n"
        head += f"Upload-Offset: {offset}\r\n" if offset else ""
        head += "" if end else "Expect: 100-continue\r\n"
        head += f"Authorization: Bearer {upload['ticket']}\r\n"
        head += f"Content-Length: {len(upload['data']) - offset}\r\n\r\n"
        self.record.add("update", start=self.record.now(), server=server, method=method, status=None, **about)
        tls = self.tls if address.scheme == "https" else None
        with contextlib.suppress(OSError):
            async with asyncio.timeout(3):
                _, writer = await asyncio.open_connection(address.hostname, address.port, ssl=tls)
            try:
                writer.write(head.encode() + upload["data"][offset:end])
                async with asyncio.timeout(3):
                    await writer.drain()
                await asyncio.sleep(0.1)
            finally:
                writer.transport.abort()
            await asyncio.sleep(0.1)

    async def cut_often(self, upload, server):
        offset, size = 0, len(upload["data"])
        for _ in range(3):
            await self.hang_up(upload, server, int(self.rng.integers(offset, size)), offset)
            offset = int((await self.update(upload, server=server)).get("Upload-Offset", 0)) % size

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
            elif (offset := int(event.get("Upload-Offset", 0))) or self.pick([False, True]):
                event = await self.patch(upload, event["server"], offset)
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
        elif habit == "impatient":
            # It leaves any server, a frozen one too, and sends to another at once and without asking.
            left = self.pick(self.urls)
            other = self.pick([url for url in self.urls if url != left] or self.urls)
            await asyncio.gather(
                self.hang_up(upload, left, self.pick([0, size])), self.deliver(upload, other)
            )
        elif habit == "cut_often":
            await self.cut_often(upload, server)
            await self.deliver(upload, server, ask_first=True)
        elif habit == "slow":
            pauses = self.pauses(upload, self.pick([1, 5, 60]), self.rng.uniform(0.2, 4))
            if (await self.put_slowly(upload, server, pauses))["status"] != 200:
                await self.deliver(upload, server, ask_first=True)
        elif habit == "new_link":
            # The first connection goes silent, and wakes after the phone has tried again on a second.
            silent = self.put_slowly(upload, server, self.pauses(upload, 1, self.rng.uniform(0.3, 3)))
            async with asyncio.TaskGroup() as group:
                group.create_task(silent)
                await asyncio.sleep(self.rng.uniform(0.1, 1))
                await self.deliver(upload, server, ask_first=True)
        elif habit == "together":
            await asyncio.sleep(-self.record.now() % BURST_EVERY_S)
            await self.deliver(upload)
        elif habit == "vanish":
            await self.hang_up(upload, server, self.pick([size, size // 2]))
        else:
            while habit == "late" and self.latest < upload["about"]["round"]:
                await asyncio.sleep(0.1)
            if habit == "garbled":
                data = bytearray(upload["data"])
                data[self.pick([-1, self.rng.integers(size)])] ^= 1
                await self.update(upload, "PUT", garbled=True, data=data)
            await self.deliver(upload)

    async def play(self):
        while True:
            # Few names, so that a phone is sometimes invited twice to one round.
            event = await self.check_in(self.pick(list(self.keys)), f"p-{self.rng.integers(self.names)}")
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
            old, choice = int(self.rng.integers(self.latest + 1)), self.rng.integers(14)
            if choice == 0:
                await self.get_version(self.pick([old, self.latest, self.latest + 1]))
            elif choice in (1, 6, 7):
                await self.get_release()
            elif choice == 2 and old:
                await self.get_receipts(self.pick([old, self.latest]), self.pick(list(self.keys)))
            elif choice == 3 and self.manifests:
                layer = self.pick(self.pick(list(self.manifests.values()))["layers"])
                await self.get_file(layer[self.pick(formats.PRECISIONS)]["name"])
            elif choice == 4:
                await self.get_latest(seen=self.latest + self.pick([1, 1000]))
            elif choice == 5 and self.manifests:
                manifest = self.pick(list(self.manifests.values()))
                files = [manifest["learning"], *(layer["state"] for layer in manifest["layers"])]
                if summary := manifest["round"]:
                    files += [*summary["receipts"], summary["scores"]]
                files += (manifest["privacy"] or {}).get("turns", [])
                if files := [file["name"] for file in files if file]:
                    await self.call("private", "GET", f"/v1/files/{self.pick(files)}")
            elif choice == 8:
                await self.get_info()
            elif choice == 9:
                await self.get_figures(self.pick(list(self.keys)))
            elif self.uploads:
                upload = self.pick(self.pick([self.uploads, self.uploads[-40:]]))
                await self.update(upload, self.pick(["GET", "GET", "HEAD"]))
            await asyncio.sleep(0.1)
