"""What the scripts share: the manual's practice cluster, made by `certs` on loopback addresses, with TLS.

Every server is a process of its own, and every operator's or maker's step is the `layerfold` command.
"""

import asyncio
import itertools
import json
import os
import random
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ["PATH"] = f"{Path(sys.executable).absolute().parent}:{os.environ['PATH']}"
os.environ["COLUMNS"] = "200"
CONTROL, CHECKOUT, BEGAN = "--control" in sys.argv, Path.cwd(), time.monotonic()

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.client import Client, Masking
from layerfold.errors import LayerfoldError
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.trust.keys import load_key, load_public_key

SIDE, LAYERS = 32, 2
QUICK = "invite_s=0 quorum_wait_s=0 return_rate=0.2 max_maker_share=1"


class Bug(Exception):
    """A promise was broken."""


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def until(probe, seconds, every=0.4):
    """The first true result of `probe()`, or None."""
    deadline = time.monotonic() + seconds
    while not (result := probe()):
        if time.monotonic() > deadline:
            return None
        time.sleep(every)
    return result


def need(result, what):
    if not result:
        raise RuntimeError(f"did not get {what}")
    return result


def run(case):
    """Exit with 1 on `Bug`, 2 on any other failure, or else 0."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ["LAYERFOLD_CONFIG"] = f"{folder}/certs/operator/operator.toml"
        site = Site()
        try:
            code, words = 0, f"AS PROMISED: {case(site)}"
        except Bug as bug:
            code, words = 1, f"BUG: {bug}"
        except Exception as error:
            traceback.print_exc()
            code, words = 2, f"NO SETUP: {error!r:.300}"
        finally:
            for name in list(site.servers):
                site.stop(name, signal.SIGKILL)
            os.chdir(CHECKOUT)
    print(words, flush=True)
    sys.exit(code)


def layerfold(words, check=True, before=(), quiet=False):
    line = [*before, sys.executable, "-m", "layerfold", *shlex.split(words)]
    done = subprocess.run(line, text=True, capture_output=True, stdin=subprocess.DEVNULL, timeout=200)
    done.text = (done.stdout + done.stderr).strip()
    if not (quiet or "--json" in words) or (check and done.returncode):
        say(f"layerfold {words[:90]} -> {done.returncode}: {done.text[-260:]!r}")
    need(not (check and done.returncode), f"`layerfold {words}` to work")
    return done


def status(name=""):
    return json.loads(layerfold(f"status --json {name and '--name ' + name}", check=False).stdout or "{}")


def sets(settings):
    return " ".join(f"--set {one}" for one in settings.split())


class Site:
    """Its hosts are addresses of a random 127.x.y.0/24, so the usual ports are free."""

    def __init__(self):
        self.servers, self.numbers, self.pins = {}, itertools.count(), {}
        self.net = f"127.{random.randrange(100, 250)}.{random.randrange(1, 250)}"

    def certs(self, storage=1, aggregators=1, makers=("acme",), holders=(), before=()):
        self.storage = [f"{self.net}.{n + 1}" for n in range(storage)]
        self.aggregators = [f"{self.net}.{n + 11}" for n in range(aggregators)]
        self.urls = [f"https://{host}:8443" for host in self.aggregators]
        self.makers, self.holders = makers, {name: f"{self.net}.{n + 21}" for n, name in enumerate(holders)}
        hosts = f"--storage {','.join(self.storage)} --aggregator {','.join(self.aggregators)}"
        hosts += f" --holder {','.join(self.holders.values())}" if holders else ""
        layerfold(f"certs certs {hosts} --data-dir {Path.cwd()}/data", before=before, quiet=True)
        for key in (*(f"{maker}.pem" for maker in makers), "root.key"):
            layerfold(f"keys generate {key}", quiet=True)
        for name, host in self.holders.items():  # docs/makers.md, "A key holder"
            shutil.copytree(f"certs/holders/{host}", f"holder-{name}")
            layerfold(f"keys generate holder-{name}/identity.key", quiet=True)
            self.pins[name] = [load_public_key(f"holder-{name}/identity.key.pub")]
        for name in self.holders:
            self.write_holder(name, makers)

    def write_holder(self, name, makers):
        def table(keys):
            return "{ " + ", ".join(f"{one} = {json.dumps(own)}" for one, own in keys.items()) + " }"

        keys = {maker: [load_public_key(f"{maker}.pem.pub")] for maker in makers}
        top = f'name = "{name}"\nholders = {table(self.pins)}\nmakers = {table(keys)}\n'
        rest = Path(f"certs/holders/{self.holders[name]}/holder.toml").read_text()
        Path(f"holder-{name}/holder.toml").write_text(top + rest)

    def start(self, name, role, env=None):
        folder = f"holder-{name}" if role == "holder" else f"certs/hosts/{name}"
        line = [sys.executable, "-m", "layerfold", role, "--config", f"{folder}/{role}.toml"]
        with open(f"{name}.log", "a") as log:
            self.servers[name] = subprocess.Popen(
                line, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, env=env
            )

    def stop(self, name, how=signal.SIGTERM):
        server = self.servers.pop(name)
        try:
            (os.killpg if how == signal.SIGKILL else os.kill)(server.pid, how)
        except ProcessLookupError:
            pass
        server.wait(60)

    def start_all(self):
        roles = (self.storage, "storage"), (self.aggregators, "aggregator"), (self.holders, "holder")
        for names, role in roles:
            for name in set(names) - self.servers.keys():
                self.start(name, role)
        self.await_ready(self.storage, 7400)
        self.await_ready(self.holders.values(), 7500)

    def await_ready(self, hosts, port=8443):
        need(
            until(lambda: all(self.ask(host, "/readyz", port=port)[0] == 200 for host in hosts), 90), "ready"
        )

    def init(self, settings, name="", model="model.safetensors"):
        weights = {f"blocks.{n}.weight": np.full((SIDE, SIDE), 0.1, np.float32) for n in range(LAYERS)}
        save_file(weights, "model.safetensors")
        if name:
            layerfold(f"init {model} --name {name} {sets(QUICK)} {sets(settings)}", quiet=True)
            need(until(lambda: "round" in status(name), 40), "the model to be served")
            return
        makers = " ".join(f"--maker {maker}={maker}.pem.pub" for maker in self.makers)
        layerfold(f"init {model} {makers} {sets(QUICK)} {sets(settings)}", quiet=True)
        self.await_ready(self.aggregators)
        self.cluster = json.loads(layerfold("keys endorse root.key --json").stdout)["cluster"]
        for holder, host in self.holders.items():
            layerfold(
                f"holders add {holder} https://{host}:7500 holder-{holder}/identity.key.pub", quiet=True
            )

    def as_maker(self, maker):
        return f"--maker {maker} --key {maker}.pem --server {self.urls[0]} --ca certs/operator/ca.crt"

    def ask(self, host, path, bearer=None, port=8443):
        """The status and the body. The status is 0 if there was no answer."""
        headers = {"Authorization": f"Bearer {bearer}"} if bearer else {}
        context = ssl.create_default_context(cafile="certs/operator/ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(
                urllib.request.Request(f"https://{host}:{port}{path}", None, headers), timeout=20
            ) as a:
                return a.status, a.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return 0, b""

    def metrics(self, host=None):
        token = tokens.sign(load_key(Path("certs/operator/operator.key")), "viewer")
        lines = self.ask(host or self.aggregators[0], "/metrics", token)[1].decode().splitlines()
        return {
            one.rpartition(" ")[0]: float(one.split()[-1]) for one in lines if one.startswith("layerfold")
        }

    def phone(self, maker, masked=False, name=None, models=(), **more):
        name, key, own = (
            name or f"p{next(self.numbers)}",
            load_key(Path(f"{maker}.pem")),
            Ed25519PrivateKey.generate(),
        )
        token = tokens.sign(key, "phone", maker=maker, subject=name, models=models)
        masking = (
            Masking(self.pins, own, vouchers.sign(key, maker, name, own.public_key(), 86400))
            if masked
            else None
        )
        return Client(self.urls, token, root_key=load_public_key("root.key.pub"), masking=masking, **more)

    def play(self, makers, masked=False, model=None, seconds=25, scores=None, **more):
        """A new phone for each item of `makers`, all at once. Gives each one's receipt, or what it last heard."""

        async def visit(maker):
            last = "nothing"
            try:
                async with asyncio.timeout(seconds), self.phone(maker, masked, **more) as client:
                    while True:
                        try:
                            answer = await client.check_in(Profile(budget=LAYERS), [model] if model else ())
                            if isinstance(answer, Invitation):
                                layers = answer.private_layers or range(LAYERS)
                                deltas = {
                                    at: np.random.normal(0, 5e-7, SIDE * SIDE).astype("f4") for at in layers
                                }
                                extra = [scores(answer, maker)] if scores else []
                                return await client.submit(
                                    answer, deltas, 1 if answer.private_layers else 50, *extra
                                )
                            last = answer.reason
                        except LayerfoldError as error:
                            last = f"{type(error).__name__}: {error}"
                        await asyncio.sleep(0.7)
            except TimeoutError:
                return last

        async def everyone():
            return await asyncio.gather(*map(visit, makers))

        return asyncio.run(everyone())

    def round(self, makers, model=None, **more):
        """Fills a round, waits for its version, and gives the receipts."""
        got = self.play(makers, model=model, **more)
        need(not (failed := [one for one in got if isinstance(one, str)]), f"receipts: {failed[:1]}")
        number = max(one.round for one in got)
        need(until(lambda: (status(model or "").get("version") or 0) >= number, 60), f"version {number}")
        return got
