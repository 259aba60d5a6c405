"""What the scripts share: real servers in private network and mount namespaces, phones, and the verdict."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
BIN = Path(sys.executable).parent
os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}:/usr/sbin:/sbin"
CONTROL = "--control" in sys.argv

import aiohttp
import numpy as np
import tomli_w
from blake3 import blake3

from layerfold.local import LocalCluster, Placement
from layerfold.models import Checkpoint
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update

BEGAN = time.monotonic()
FIRST_GROUP = 61_000


class Bug(Exception):
    """A promise was broken."""


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def run(case):
    """Run `await case(folder)` in private namespaces. Exit 1 on `Bug`, 2 on any other failure, or else 0."""
    if not os.environ.get("RIG_IS_INSIDE"):
        unshare = ["unshare", "--net", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
        if not shutil.which("unshare") or subprocess.run([*unshare, "true"]).returncode:
            print("NO SETUP: this needs `unshare --net --mount`")
            sys.exit(2)
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"RIG_IS_INSIDE": "1"})

    async def bounded(folder):
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        async with asyncio.timeout(float(os.environ.get("RIG_LIMIT_S", 230))):
            return await case(Path(folder))

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        try:
            call("ip", "link", "set", "lo", "up")
            code, words = 0, f"AS PROMISED: {asyncio.run(bounded(folder))}"
        except Bug as bug:
            code, words = 1, f"BUG: {bug}"
        except (Exception, asyncio.CancelledError) as error:
            traceback.print_exc()
            code, words = 2, f"NO SETUP: {error!r}"[:400]
        if kept := os.environ.get("RIG_LOGS"):
            os.makedirs(kept, exist_ok=True)
            for log in Path(folder).glob("cluster/*/log.txt"):
                shutil.copy(log, Path(kept) / f"{log.parent.name}.txt")
    print(" ".join(words.split()), flush=True)
    sys.exit(code)


def call(*words, text=None):
    subprocess.run(list(map(str, words)), check=True, capture_output=True, input=text, text=True)


async def until(probe, seconds, every=0.2):
    """The first true result of `await probe()`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := await probe():
            return result
        await asyncio.sleep(every)
    return None


async def ask(method, url, bearer=None, seconds=10, **options):
    """The status and the body. The status is 0 if there was no answer."""
    headers = {"Authorization": f"Bearer {bearer}"} if bearer else {}
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=seconds)) as session,
            session.request(method, url, headers=headers, **options) as response,
        ):
            return response.status, await response.read()
    except (aiohttp.ClientError, TimeoutError):
        return 0, b"no answer"


async def info(node):
    status, body = await ask("GET", node.url + "/v1/node", seconds=2)
    return json.loads(body) if status == 200 else {}


async def states(nodes):
    """What each says at /readyz."""
    return {n.name: (await ask("GET", n.url + "/readyz", seconds=2))[1].decode().strip()[:200] for n in nodes}


async def all_ready(nodes, seconds):
    async def probe():
        return all([(await ask("GET", node.url + "/readyz", seconds=2))[0] == 200 for node in nodes])

    return await until(probe, seconds)


def settings_of(node):
    return tomllib.loads(node.config_path.read_text())


def edit(path, **changes):
    """Change a file of settings."""
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | changes))


def port_of(node):
    return int(node.url.rpartition(":")[2])


async def kill(*nodes):
    await asyncio.gather(*(node.kill() for node in nodes))


async def start(*nodes):
    for node in nodes:
        await node.start(wait=False)


async def restart(*nodes):
    """In good order: SIGTERM, and then a start on the same disk."""
    await asyncio.gather(*(node.stop(20) for node in nodes))
    await start(*nodes)


async def wipe(node):
    await node.kill()
    shutil.rmtree(node.data_dir, ignore_errors=True)


def snapshot(node):
    """A copy of its disk at one moment."""
    shutil.rmtree(copy := node.directory / "copy", ignore_errors=True)
    node.pause()
    time.sleep(0.1)
    try:
        call("cp", "-a", "--sparse=always", node.data_dir, copy)
    finally:
        node.resume()


async def put_back(node):
    await wipe(node)
    call("cp", "-a", "--sparse=always", node.directory / "copy", node.data_dir)


def cut(one, other):
    """Drop every packet between these two storage nodes. The rig must have been made with `links=True`."""
    rules = "".join(
        f"meta skgid {FIRST_GROUP + int(a.name.rpartition('-')[2])} "
        f"tcp dport {port_of(b)}-{port_of(b) + 2} drop\n"
        for a, b in ((one, other), (other, one))
    )
    call(
        "nft",
        "-f",
        "-",
        text=f"table inet rig {{\nchain out {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
    )


def mend_links():
    call("nft", "delete", "table", "inet", "rig")


class Rig:
    """A cluster with a small model, whose rounds close at `goal` phones."""

    def __init__(self, folder, nodes=3, side=128, layers=4, goal=2, links=False, **options):
        options.setdefault("aggregators", 1)
        options.setdefault("ledger", "etcd")
        if links:  # Each node runs in a group of its own, by which a rule can tell its packets.
            options["placements"] = {
                f"storage-{i}": Placement(prefix=("setpriv", f"--regid={FIRST_GROUP + i}", "--clear-groups"))
                for i in range(nodes + 4)
            }
        # Addresses sort as the names do, as they would on hosts of those names.
        plan = {
            "ledger": "etcd",
            "storage_nodes": nodes,
            "ledger_nodes": options.get("ledger_nodes", 0),
            "tls": False,
        }
        (folder / "cluster").mkdir(exist_ok=True)
        ports = {f"storage-{i}": 7400 + 4 * i for i in range(nodes + 40)}
        (folder / "cluster/cluster.json").write_text(json.dumps(plan | {"ports": ports}))
        self.cluster = LocalCluster(folder / "cluster", storage_nodes=nodes, makers=["acme"], **options)
        blocks = (
            Layer(f"blocks.{i}", (TensorSpec(f"blocks.{i}.weight", (side, side)),)) for i in range(layers)
        )
        self.layout, self.rng, self.phones = Layout(tuple(blocks), ()), np.random.default_rng(0), 0
        self.settings = RoundSettings(
            goal=goal, quorum=1, quorum_wait_s=0, invite_s=0, return_rate=0.02, max_maker_share=1,
            learning=LearningSettings(optimiser="mean", weights="examples"),
        )  # fmt: skip
        self._commands = []

    async def __aenter__(self):
        await self.cluster.__aenter__()
        specs = [layer.tensors[0] for layer in self.layout.layers]
        tensors = {spec.name: self.rng.standard_normal(spec.shape, np.float32) for spec in specs}
        await self.cluster.init(Checkpoint(self.layout, tensors), self.settings)
        say(f"{len(self.cluster.storage)} storage nodes are ready")
        return self

    async def __aexit__(self, *_):
        for process in self._commands:
            if process.returncode is None:
                process.kill()
                await process.wait()
        await kill(*self.cluster.nodes)
        await self.cluster.__aexit__()

    def new_host(self, name=None, instead_of=()):
        """Settings for one more storage node, which list the others but for `instead_of`. It is not started."""
        others = {settings_of(n)["name"]: n.url for n in self.cluster.storage if n not in instead_of}
        node = self.cluster.add_storage()
        edit(node.config_path, name=name or node.name, nodes=others | {name or node.name: node.url})
        return node

    def copy_folders(self, nodes):
        """Give every server and the operator settings that list just these nodes, as `install certs` does."""
        listed = {settings_of(node)["name"]: node.url for node in nodes}
        for node in nodes:
            edit(node.config_path, nodes=listed)
        for path in (self.cluster.config_path, *(one.config_path for one in self.cluster.aggregators)):
            edit(path, storage=list(listed.values()))

    async def start_command(self, *words):
        self._commands.append(await asyncio.create_subprocess_exec(
            sys.executable, "-m", "layerfold", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, env=os.environ | {"LAYERFOLD_CONFIG": str(self.cluster.config_path)},
        ))  # fmt: skip
        return self._commands[-1]

    async def command(self, *words, seconds=150):
        """Run `layerfold WORDS` for at most `seconds`, and return its exit status and what it printed."""
        process = await self.start_command(*words)
        asyncio.get_running_loop().call_later(seconds, lambda: process.returncode is None and process.kill())
        printed = (await process.communicate())[0].decode().strip()
        say(f"layerfold {' '.join(words)} -> {process.returncode}: {printed[:1200]}")
        return process.returncode, printed

    def token(self):
        self.phones += 1
        return tokens.sign(self.cluster.maker_keys["acme"], "phone", maker="acme", subject=f"p{self.phones}")

    async def upload(self, seconds=30):
        """One new phone trains every layer. Return its `receipt`, with its `ticket` and `path`, or None."""
        url, token, held = self.cluster.urls[0], self.token(), {}
        deltas = {
            i: self.rng.normal(0, 0.01, one.size).astype(np.float32)
            for i, one in enumerate(self.layout.layers)
        }
        body = encode_update(self.layout, deltas, 10)
        path = f"/v1/updates/{blake3(body).hexdigest()}"

        async def attempt():
            if not held.get("ticket"):
                status, answer = await ask(
                    "POST", url + "/v1/check-in", token, json={"profile": {"budget": 4}}
                )
                held["ticket"] = status == 200 and json.loads(answer).get("ticket")
            if held["ticket"]:
                status, answer = await ask("PUT", url + path, held["ticket"], data=body)
                if status == 409:
                    held.clear()
                return status == 200 and {
                    "receipt": json.loads(answer),
                    "ticket": held["ticket"],
                    "path": path,
                }

        return await until(attempt, seconds, 0.2)

    async def look_up(self, sent):
        """The receipt again, or the reason for having none."""

        async def attempt():
            status, body = await ask("GET", self.cluster.urls[0] + sent["path"], sent["ticket"])
            if status == 200:
                return json.loads(body)
            return 400 <= status < 500 and status != 429 and json.loads(body).get("reason")

        return await until(attempt, 15)

    async def version(self, which="latest", seconds=10):
        async def attempt():
            status, body = await ask("GET", f"{self.cluster.urls[0]}/v1/versions/{which}", self.token())
            return status == 200 and json.loads(body)

        return await until(attempt, seconds)

    async def round(self, seconds=40):
        """Have new phones fill a round. Return the version that it publishes, or None after `seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                self.sent = [await self.upload(seconds + 1) for _ in range(self.settings.goal)]
                return await self.version(self.sent[0]["receipt"]["round"], seconds)
        return None


class Disk:
    """A real file system in a file, for one node of the cluster in `folder`. It needs root and a loop device."""

    def __init__(self, folder, name, megabytes=700):
        self.image, self.path = folder / f"{name}.image", folder / "cluster" / name / "data"
        self.path.mkdir(parents=True)
        call("truncate", "-s", f"{megabytes}M", self.image)
        call("mkfs.ext4", "-q", "-m0", self.image)

    def __enter__(self):
        call("mount", "-o", "loop", self.image, self.path)
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.path], capture_output=True)

    @contextlib.contextmanager
    def hanging(self, does=True):
        """Every write waits, as when the path to a network disk is gone."""
        assert os.path.ismount(self.path)
        if does:
            call("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            if does:
                call("fsfreeze", "--unfreeze", self.path)


async def snapshot_while_joining(node, with_log):
    """Copy a new node's disk in the seconds in which it has no vote: before it has a log, or just after."""

    def is_time():
        with contextlib.suppress(OSError, ValueError, KeyError):
            noted = json.loads((node.data_dir / "node.json").read_bytes())["memory"].get("learner")
            logs = list(node.data_dir.glob("etcd/member/wal/*.wal"))
            if not with_log:
                return noted or logs
            for log in logs:
                with log.open("rb") as file:
                    return b"peerURLs" in file.read(1 << 16)

    def watch():
        deadline = time.monotonic() + 60
        while not is_time():
            assert time.monotonic() < deadline, f"{node.name} did not begin to join"
            time.sleep(0.001)
        snapshot(node)

    await asyncio.to_thread(watch)
