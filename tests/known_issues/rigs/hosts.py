"""Real servers, each in a private network namespace, and a bare HTTP client. All with TLS.

Needs root, unshare, nsenter, ip, loop devices, mkfs.ext4 and fsfreeze.
"""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np
import psutil
import tomli_w
import xxhash
from blake3 import blake3
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from layerfold.trust.authority import Authority

BIN = Path(sys.executable).parent
CONTROL = "--control" in sys.argv
SCALE = 0.00013
now, BEGAN = time.time, time.time()


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def isolate():
    """Runs this script again in its own network and process namespaces, so that no server outlives it."""
    if os.environ.get("RIG_INSIDE"):
        return sh("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if not shutil.which("ip") or subprocess.run([*unshare, "true"]).returncode:
        print("COULD NOT SET UP: this needs private namespaces and ip")
        sys.exit(2)
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    env |= {"RIG_INSIDE": "1", "OMP_NUM_THREADS": "1", "PATH": f"{BIN}:{os.environ['PATH']}"}
    os.execvpe("unshare", [*unshare, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv], env)


def main(case, limit_s=420):
    """`case(folder)` returns what went wrong, or None. `--keep` keeps the folder."""
    isolate()
    folder = Path(tempfile.mkdtemp(prefix="layerfold-"))
    try:
        wrong = asyncio.run(asyncio.wait_for(case(folder), limit_s))
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT SET UP: {error!r}")
        sys.exit(2)
    finally:
        for volume in folder.glob("*/volume"):
            if volume.is_mount():
                subprocess.run(["fsfreeze", "--unfreeze", volume], capture_output=True)
                subprocess.run(["umount", "--lazy", volume])
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                process.kill()
        print(f"kept {folder}") if "--keep" in sys.argv else shutil.rmtree(folder, ignore_errors=True)
    print(f"BUG: {wrong}" if wrong else "OK: the promise held")
    sys.exit(1 if wrong else 0)


def b3(data):
    return blake3(data).hexdigest()


def pack(tensors, metadata):
    header, at = {"__metadata__": metadata}, 0
    for name, array in tensors.items():
        dtype = "I8" if array.dtype == np.int8 else "F32"
        header[name] = {"dtype": dtype, "shape": list(array.shape), "data_offsets": [at, at + array.nbytes]}
        at += array.nbytes
    text = json.dumps(header).encode()
    return b"".join([len(text).to_bytes(8, "little"), text, *(a.tobytes() for a in tensors.values())])


def codes(seed, layer, width):
    return np.random.default_rng([seed, layer]).integers(-127, 128, (width, width), np.int8)


def block(seed, layer, width):
    return codes(seed, layer, width).astype("f4") * np.float32(SCALE)


def update(seed, layers, width):
    tensors = {f"blocks.{i}.weight": (codes if seed % 7 else block)(seed, i, width) for i in layers}
    body = pack(tensors, {"examples": "9"} | {f"scale.{i}": str(SCALE) for i in layers})
    return body, xxhash.xxh3_128_hexdigest(body)


async def within(limit_s, condition, every_s=0.3):
    """The condition's first true value, or its last false one."""
    end = now() + limit_s
    while not (result := await condition()) and now() < end:
        await asyncio.sleep(every_s)
    return result


async def until(limit_s, condition, what):
    if not (result := await within(limit_s, condition)):
        raise SetupFailed(f"no {what} in {limit_s} s")
    return result


class Node:
    _numbers = itertools.count(1)

    def __init__(self, cluster, role, name):
        self.cluster, self.role, self.name, self.number = cluster, role, name, (number := next(self._numbers))
        self.host, self.port, self.process = f"10.9.{number}.2", 8443 if role == "aggregator" else 7400, None
        self.url, home = f"https://{self.host}:{self.port}", cluster.folder / f"{name}-{number}"
        home.mkdir()
        self.config, self.log, self.disk, self.copy = (
            home / n for n in ("settings.toml", "log", "volume/disk", "copy")
        )
        sh(
            f"cd {home}; mkdir volume; truncate -s 2G image; mkfs.ext4 -q image; mount -o loop image volume; rm image"
        )
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self.enter = ["nsenter", "--target", str(holder.pid), "--net"]
        sh(f"""ip link add name h{number} type veth peer name eth0 netns {holder.pid}
            ip address add 10.9.{number}.1/24 dev h{number}; ip link set h{number} up
            {" ".join(self.enter)} sh -ec 'ip link set lo up; ip address add {self.host}/24 dev eth0
                ip link set eth0 up; ip route add default via 10.9.{number}.1'""")

    def __repr__(self):
        return f"{self.name}@{self.number}"

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        if not self.running:
            with self.log.open("a") as log:
                program = "aggregator" if self.role == "aggregator" else "storage"
                command = [*self.enter, BIN / "layerfold", program, "--config", self.config]
                self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def family(self):
        """The server, and then its etcd."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.running:
                return [parent := psutil.Process(self.process.pid), *parent.children(recursive=True)]
        return []

    def signal(self, number, part=slice(None)):
        for process in (family := self.family()[part]):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return family

    async def kill(self):
        for process in self.signal(signal.SIGKILL):
            with contextlib.suppress(psutil.NoSuchProcess):
                for _ in range(3000):
                    if process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1:
                        break
                    await asyncio.sleep(0.02)

    async def lose_disk(self, put_back_copy=False):
        await self.kill()
        shutil.rmtree(self.disk, ignore_errors=True)
        if put_back_copy:
            sh(f"cp -a --sparse=always {self.copy} {self.disk}")

    def snapshot(self):
        shutil.rmtree(self.copy, ignore_errors=True)
        self.signal(signal.SIGSTOP)
        sh(f"sleep 0.1; cp -a --sparse=always {self.disk} {self.copy}")
        self.signal(signal.SIGCONT)

    async def hang(self, does=True):
        """Every write to its disk waits."""
        assert self.disk.parent.is_mount()
        await asyncio.to_thread(sh, f"fsfreeze --{'' if does else 'un'}freeze {self.disk.parent}")

    def cut_link(self, other, is_cut=True):
        sh(f"ip rule {'add' if is_cut else 'del'} iif h{self.number} to {other.host} blackhole")

    def cut(self, is_cut=True):
        """Silently drops all that it sends or is sent, as when a host or its link is gone."""
        verb = "add" if is_cut else "del"
        sh(f"ip rule {verb} iif h{self.number} to 10.0.0.0/8 blackhole")


class Cluster:
    """This process is the router between the hosts, and the machine of the phones and the operator."""

    def __init__(self, folder, storage=3, ledger=0, aggregators=1, layers=4, width=32, makers=("a",)):
        self.folder, self.layers, self.width, self.makers = folder, layers, width, makers
        self.storage = [Node(self, "storage", f"s{i}") for i in range(storage)]
        self.ledger = [Node(self, "ledger", f"l{i}") for i in range(ledger)]
        self.aggregators = [Node(self, "aggregator", f"a{i}") for i in range(aggregators)]
        self._phones, self.context = itertools.count(1), ssl.create_default_context()
        self.new_authority()

    def new_authority(self):
        own = Authority.replace(self.folder / "tls").issue("node", [f"10.9.{n}.2" for n in range(1, 40)])
        self.tls = {"cert": own.cert, "key": own.key, "ca": own.ca}
        self.context.load_verify_locations(own.ca)
        self.context.load_cert_chain(own.cert, own.key)

    @property
    def stores(self):
        return self.storage + self.ledger

    def write_settings(self, nodes=None, storage=None, ledger=None):
        """As `layerfold certs` does, but for plain HTTP. All else is default."""
        storage, ledger = storage or self.storage, self.ledger if ledger is None else ledger
        urls = [node.url for node in storage + ledger]
        for node in self.stores + self.aggregators if nodes is None else nodes:
            own = {"name": node.name, "cluster_tls": self.tls}
            if node.role == "aggregator":
                own |= {"listen": f"{node.host}:8443", "storage": urls, "scratch_dir": str(node.disk)}
                own["tls"] = {name: self.tls[name] for name in ("cert", "key")}
                own["seal_key"] = str(self.folder / "certs/operator/seal.key")
            else:
                own |= {"data_dir": str(node.disk), "nodes": {n.name: n.url for n in storage}}
                own |= {"ledger_nodes": {n.name: n.url for n in ledger}} if ledger else {}
            node.config.write_text(tomli_w.dumps(own))
        if nodes is None:
            own = {"aggregators": [n.url for n in self.aggregators], "storage": urls, "cluster_tls": self.tls}
            own["ca"] = self.tls["ca"]
            own["operator_key"] = "certs/operator/operator.key"
            (self.folder / "operator.toml").write_text(tomli_w.dumps(own))

    async def run(self, *words, check=True, limit_s=200):
        """One of the operator's commands. Without `check`, its exit status and its words."""
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = await asyncio.create_subprocess_exec(
            BIN / "layerfold", *map(str, words), cwd=self.folder, **pipes
        )
        try:
            text = (await asyncio.wait_for(process.communicate(), limit_s))[0].decode().strip()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        if check and process.returncode:
            raise SetupFailed(f"layerfold {' '.join(map(str, words))}: {text}")
        return text if check else (process.returncode, text)

    async def up(self, **settings):
        keys = (self.run("keys", "generate", f"{name}.pem") for name in [*self.makers, "root"])
        await asyncio.gather(self.run("certs", "certs", "--storage=10.9.0.1", "--aggregator=10.9.0.2"), *keys)
        self.write_settings()
        for node in self.stores + self.aggregators:
            node.start()
        self.keys = {
            m: load_pem_private_key((self.folder / f"{m}.pem").read_bytes(), None) for m in self.makers
        }
        model = {f"blocks.{i}.weight": block(0, i, self.width) for i in range(self.layers)}
        (self.folder / "model.safetensors").write_bytes(pack(model, {}))
        await self.wait_ready(self.stores)
        settings = {"privacy": "off", "goal": 1000, "quorum": 2, "invite_s": 0, "deadline_s": 3600} | settings
        words = [f"--set={k}={v}" for k, v in settings.items() if v is not None]
        await self.run(
            "init", "model.safetensors", *words, *(f"--maker={m}={m}.pem.pub" for m in self.makers)
        )
        self.operator, _ = await asyncio.gather(
            self.run("token", "operator"), self.run("keys", "endorse", "root.pem")
        )
        await self.wait_ready(self.aggregators)
        self.id = (await self.ask("GET", "/v1/info", None))["reply"]["cluster"]

    async def states(self, nodes):
        answers = await asyncio.gather(*(self.http(n, "GET", "/readyz", limit_s=3) for n in nodes))
        return {n: (a["status"], a.get("data", b"").decode().strip()[:400]) for n, a in zip(nodes, answers)}

    async def is_ready(self, nodes):
        return all(status == 200 for status, _ in (await self.states(nodes)).values())

    async def are_up(self, nodes):
        return all(status for status, _ in (await self.states(nodes)).values())

    async def wait_ready(self, nodes, limit_s=90):
        if not await within(limit_s, lambda: self.is_ready(nodes)):
            raise SetupFailed(f"not ready in {limit_s} s: {await self.states(nodes)}")

    def token(self, maker, phone=None):
        def part(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        key = self.keys[maker]
        header = {"alg": "EdDSA", "kid": b3(key.public_key().public_bytes_raw())[:16]}
        claims = {"aud": f"layerfold:{'phone' if phone else 'maker'}", "iss": maker, "exp": int(now()) + 9000}
        claims["cluster"] = self.id
        signed = b".".join(
            part(json.dumps(x).encode()) for x in (header, claims | ({"sub": phone} if phone else {}))
        )
        return (signed + b"." + part(key.sign(signed))).decode()

    async def http(self, node, method, path, token=None, body=None, headers=None, limit_s=10):
        """One request. The answer has `t0`, `t1`, `status` (None without one), `reason`, and `data` or `reply`."""
        body = json.dumps(body).encode() if isinstance(body, dict) else body or b""
        headers = {"Host": node.host, **(headers or {})} | (
            {"Authorization": f"Bearer {token}"} if token else {}
        )
        headers |= {"Content-Length": len(body)} if method != "GET" else {}
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n"
        answer, writer = {"t0": now(), "status": None, "reason": None}, None
        try:
            async with asyncio.timeout(limit_s):
                reader, writer = await asyncio.open_connection(node.host, node.port, ssl=self.context)
                writer.write(head.encode() + body)
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                status, got = (
                    int(first.split()[1]),
                    {k.lower(): v.strip() for k, v in (x.split(":", 1) for x in lines)},
                )
                data = await reader.readexactly(int(got.get("content-length", 0)))
                is_json = (
                    data
                    and "json" in got.get("content-type", "")
                    and not (status < 400 and "/files/" in path)
                )
                answer |= {"status": status, "reason": got.get("layerfold-reason"), "data": data}
                answer |= {"reply": json.loads(data)} if is_json else {}
        except (OSError, EOFError, TimeoutError) as error:
            answer["error"] = type(error).__name__
        finally:
            if writer:
                writer.transport.abort()
        return answer | {"t1": now()}

    async def ask(self, method, path, token, body=None, limit_s=30):
        """Tries the aggregators in turn until one gives an answer that is not "try again"."""
        end = now() + limit_s
        for node in itertools.cycle(self.aggregators):
            answer = await self.http(node, method, path, token, body)
            is_last = answer["status"] == 200 or answer.get("reply", {}).get("retry_after_s", 0) is None
            if is_last or answer["reason"] == "not_received" or now() > end:
                return answer
            await asyncio.sleep(0.3)

    async def phone(self, maker="a", limit_s=40):
        """A new phone checks in and uploads. Its `ticket` and `receipt`, or None if it got none in time."""
        number, end = next(self._phones), now() + limit_s
        token = self.token(maker, f"p{number}")
        while now() < end:
            invited = (await self.ask("POST", "/v1/check-in", token, {"profile": {"budget": 8}}, 5)).get(
                "reply", {}
            )
            if invited.get("status") == "invited":
                body, digest = update(number, invited.get("private_layers") or range(self.layers), self.width)
                answer = await self.ask("PUT", f"/v1/updates/{digest}", invited["ticket"], body, end - now())
                if answer["status"] == 200:
                    return {"ticket": invited["ticket"], "receipt": answer["reply"], "base": invited["base"]}
            await asyncio.sleep(0.5)
        return None

    async def look_up(self, sent):
        """The receipt, or the reason of the refusal."""
        answer = await self.ask("GET", f"/v1/updates/{sent['receipt']['digest']}", sent["ticket"])
        return answer["reply"] if answer["status"] == 200 else answer["reason"]

    async def version(self, number="latest", limit_s=30):
        return (await self.ask("GET", f"/v1/versions/{number}", self.operator, limit_s=limit_s)).get(
            "reply", {}
        )
