"""What the scripts share: a small real cluster on loopback, phones, and the shipped nginx settings."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import re
import shutil
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
import psutil

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.local.process import ProcessGroup
from layerfold.models import Checkpoint
from layerfold.protocol import names, tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update
from layerfold.trust.authority import Authority

CONTROL = "--control" in sys.argv
now = time.monotonic
BEGAN = now()
BROKEN = (OSError, TimeoutError, asyncio.IncompleteReadError, aiohttp.ClientError)


class NoSetup(Exception):
    """The case could not be set up."""


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def main(case):
    """`case(folder)` returns whether the bug showed, and a sentence."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            has_bug, words = asyncio.run(asyncio.wait_for(case(Path(folder)), 230))
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT SET UP: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {words}")
    sys.exit(int(bool(has_bug)))


def model(layers=4, shapes=((64, 64),)):
    specs = [[TensorSpec(f"b{i}.w{j}", shape) for j, shape in enumerate(shapes)] for i in range(layers)]
    layout, random = (
        Layout(tuple(Layer(f"b{i}", tuple(s)) for i, s in enumerate(specs))),
        np.random.default_rng(0),
    )
    return Checkpoint(
        layout, {t.name: random.standard_normal(t.shape, np.float32) / 50 for s in specs for t in s}
    )


def round_settings(values):
    return msgspec.convert(values, RoundSettings)


class Answer:
    """Status 0 is no answer."""

    def __init__(self, status, data=b"", took_s=0.0):
        self.status, self.data, self.took_s, self.json = status, data, took_s, {}
        if data[:1] == b"{":
            with contextlib.suppress(ValueError):
                self.json = json.loads(data)
        self.reason = self.json.get("reason")
        self.word = self.reason or status

    def __repr__(self):
        return f"{self.status} {self.data[:160]!r} after {self.took_s:.1f} s"


def head(method, path, token="", length=None, **more):
    fields = {"Host": "layerfold"} | {name.replace("_", "-"): value for name, value in more.items()}
    fields |= {"Authorization": f"Bearer {token}"} if token else {}
    fields |= {} if length is None else {"Content-Length": length}
    return (
        f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items()) + "\r\n"
    ).encode()


def update_path(body):
    return f"/v1/updates/{names.digest(body)}"


def missing_file():
    return f"/v1/files/v0-weights.{os.urandom(32).hex()}"


async def read_answer(reader, has_body=True):
    text = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"content-length: *(\d+)", text, re.I)
    return Answer(
        int(text.split()[1]), await reader.readexactly(int(length[1])) if length and has_body else b""
    )


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@contextlib.asynccontextmanager
async def running(folder, settings, checkpoint=None, makers=("a",), for_nginx=False, **options):
    checkpoint, public = checkpoint or model(), None
    if for_nginx:
        if not shutil.which("nginx"):
            raise NoSetup("this needs nginx")
        (folder / "cluster").mkdir(mode=0o700, parents=True)
        authority = Authority.open_or_create(folder / "cluster/tls")
        public = authority.issue("public", ["fl.example.com", "127.0.0.1"], for_phones=True)
        own = options.get("aggregator_settings", {}) | {"tls": {"cert": public.cert, "key": public.key}}
        options |= {"tls": True, "aggregator_settings": own}
    async with LocalCluster(folder / "cluster", makers=makers, **{"ledger": "etcd"} | options) as cluster:
        await cluster.init(checkpoint, round_settings(settings))
        connector = aiohttp.TCPConnector(limit=0, ssl=cluster.ssl_context or True, force_close=True)
        async with aiohttp.ClientSession(connector=connector) as session:
            rig = Rig(folder, cluster, session, checkpoint.layout, public)
            try:
                yield rig
            finally:
                await rig.end_tasks()
                for proxy in rig.proxies:
                    await proxy.kill()
                await asyncio.gather(*(node.kill() for node in cluster.nodes))


class Rig:
    def __init__(self, folder, cluster, session, layout, public):
        self.folder, self.cluster, self.session, self.layout, self.public = (
            folder,
            cluster,
            session,
            layout,
            public,
        )
        self.tasks, self.proxies, self.numbers = [], [], itertools.count()

    def spawn(self, work):
        self.tasks.append(asyncio.create_task(work))
        return self.tasks[-1]

    async def end_tasks(self):
        tasks, self.tasks = self.tasks, []
        while left := [task for task in tasks if task.cancel()]:  # `wait_for` can swallow a cancellation.
            await asyncio.wait(left, timeout=0.5)
        for got in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(got, Exception):
                raise NoSetup(f"a task of the script failed: {got!r}") from got

    def name(self):
        return f"p{next(self.numbers)}"

    def token(self, maker, name, role="phone"):
        return tokens.sign(self.cluster.maker_keys[maker], role, maker=maker, subject=name)

    def client(self, urls=None, maker="a", **options):
        """The product's own."""
        return Client(
            urls or self.cluster.urls, self.token(maker, self.name()), ca=self.cluster.ssl_context, **options
        )

    def deltas(self, layers, seed=0):
        random = np.random.default_rng(seed)
        return {i: random.standard_normal(self.layout.layers[i].size, np.float32) * 1e-4 for i in layers}

    def body(self, layers, wire="float32", seed=0):
        return encode_update(self.layout, self.deltas(layers, seed), 10, wire)

    def url(self, server):
        return server if isinstance(server, str) else self.cluster.urls[server]

    async def call(self, method, path, token="", server=0, timeout_s=35, headers=None, **options):
        headers, began = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {}), now()
        try:
            async with asyncio.timeout(timeout_s):
                async with self.session.request(
                    method, self.url(server) + path, headers=headers, **options
                ) as got:
                    return Answer(got.status, await got.read(), now() - began)
        except BROKEN:
            return Answer(0, b"", now() - began)

    async def connect(self, server=0):
        url = urlsplit(self.url(server))
        context = self.cluster.ssl_context if url.scheme == "https" else None
        return await asyncio.open_connection(url.hostname, url.port, ssl=context)

    async def check_in(self, maker, name, server=0, model=None, timeout_s=5):
        asked = {"profile": {"budget": 8}} | ({"models": [{"model": model}]} if model else {})
        return await self.call("POST", "/v1/check-in", self.token(maker, name), server, timeout_s, json=asked)

    async def invited(self, maker="a", server=0, model=None, patience_s=30):
        until = now() + patience_s
        while now() < until:
            if (got := await self.check_in(maker, self.name(), server, model)).json.get("ticket"):
                return got.json
            await asyncio.sleep(0.2)
        raise NoSetup(f"no phone was invited: {got}")

    async def tickets(self, maker, count, server=0):
        return [
            one["ticket"]
            for one in await asyncio.gather(*(self.invited(maker, server) for _ in range(count)))
        ]

    async def put(self, ticket, body, server=0, timeout_s=35, **options):
        return await self.call("PUT", update_path(body), ticket, server, timeout_s, data=body, **options)

    async def look_up(self, ticket, body, server=0):
        return await self.call("GET", update_path(body), ticket, server)

    async def deliver(self, ticket, body, server=0, patience_s=60, heard=None):
        """Sends again, when it is told to."""
        until = now() + patience_s
        while True:
            got = await self.put(ticket, body, server)
            if heard is not None:
                heard.append((now(), got.word))
            if (got.status and got.json.get("retry_after_s") is None) or now() > until:
                return got
            await asyncio.sleep(got.json.get("retry_after_s") or 1)

    async def latest(self, server=0):
        return (await self.call("GET", "/v1/versions/latest", self.cluster.operator_token, server, 5)).json

    async def version(self, server=0):
        for _ in range(20):
            if "version" in (got := await self.latest(server)):
                return got["version"]
            await asyncio.sleep(0.5)
        raise NoSetup(f"no latest version: {got}")

    async def published(self, number, patience_s=30):
        until = now() + patience_s
        while now() < until:
            if (await self.latest()).get("version", -1) >= number:
                return True
            await asyncio.sleep(0.3)
        return False

    async def command(self, *words):
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "layerfold", *words, "--config", str(self.cluster.config_path)),
            stdin=asyncio.subprocess.DEVNULL, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT,
        )  # fmt: skip
        try:
            out = (await process.communicate())[0].decode()
        finally:
            if process.returncode is None:
                process.kill()
        return process.returncode, out

    def rss_mb(self, index=0):
        return psutil.Process(self.cluster.aggregators[index].pid).memory_info().rss / 1e6

    def errors(self):
        lines = (line for node in self.cluster.aggregators for line in node.log_path.read_text().splitlines())
        return [line for line in lines if re.search(r'"level": ?"error"', line)]

    async def nginx(self, kind):
        """Runs deploy/nginx-KIND.conf, with only its addresses and paths filled in. Returns its address."""
        home, port = self.folder / kind, free_port()
        home.mkdir()
        text = Path(f"deploy/nginx-{kind}.conf").read_text()
        places = {f"aggregator-{i + 1}:8443": urlsplit(url).netloc for i, url in enumerate(self.cluster.urls)}
        places |= {
            "listen 443": f"listen 127.0.0.1:{port}",
            "/etc/nginx/public.crt": self.public.cert,
            "/etc/nginx/public.key": self.public.key,
            "/etc/nginx/ca.crt": self.cluster.identity.ca,
            "/var/cache/layerfold": str(home / "cache"),
        }
        for old, new in places.items():
            text = text.replace(old, new)
        temps = "".join(
            f"{k}_temp_path {home}/{k};" for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        (home / "nginx.conf").write_text(
            f"{'user root;' * (os.getuid() == 0)} daemon off; pid {home}/pid; error_log {home}/error.log warn;\n"
            f"events {{ worker_connections 2000; }}\nhttp {{ access_log off; {temps}\n{text}\n}}\n"
        )
        command = ["nginx", "-p", str(home), "-e", str(home / "error.log"), "-c", str(home / "nginx.conf")]
        self.proxies.append(ProcessGroup(command, os.environ, home / "out.log"))
        for _ in range(50):
            if (await self.call("GET", "/healthz", server=f"https://127.0.0.1:{port}")).status:
                return f"https://127.0.0.1:{port}"
            await asyncio.sleep(0.1)
        raise NoSetup("nginx did not start: " + (home / "out.log").read_text())

    async def phone_lane(self, body, heard, files_from=None):
        """One phone after another: it checks in, downloads the round's weights and uploads."""
        for server in itertools.cycle(range(len(self.cluster.urls))):
            got = await self.check_in("a", self.name(), server)
            if not got.json.get("ticket"):
                await asyncio.sleep(0.3)
                continue
            path = f"/v1/files/{got.json['base']['manifest']}.float32"
            for source in itertools.cycle([files_from] if files_from else range(len(self.cluster.urls))):
                heard[(file := await self.call("GET", path, server=source, timeout_s=10)).word] += 1
                if file.status in (200, 404):
                    break
                await asyncio.sleep(1)
            if file.status == 200:
                await self.deliver(got.json["ticket"], body, server, 10)
