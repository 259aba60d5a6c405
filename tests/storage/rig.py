"""Real storage nodes on loopback, each its own process, with no aggregators."""

import asyncio
import contextlib
import glob
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time

import msgspec
import psutil
import tomli_w

from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.local.process import is_alive, members_of
from layerfold.protocol import names, records
from layerfold.storage import connect, gateway, salvage
from layerfold.storage.interfaces import Transaction


async def until(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(Unavailable):
            result = condition()
            if result := await result if asyncio.iscoroutine(result) else result:
                return result
        assert time.monotonic() < deadline, "the condition never held"
        await asyncio.sleep(0.1)


def a_sum(data, sequence=1, layer=0, round=1, incarnation="aa"):
    return names.sum_file(names.SumName(round, incarnation, sequence), layer, 0, data)


def blobs_in(data, folders="[sv]*"):
    """`Path.glob` fails if the node sweeps a folder meanwhile."""
    return {(data / path).name: data / path for path in glob.glob(f"blobs/{folders}/*", root_dir=data)}


class Node:
    def __init__(self, rig, name, is_ledger_node=False):
        self.rig, self.name, self.is_ledger_node = rig, name, is_ledger_node
        self.url = f"{'https' if rig.identity else 'http'}://127.0.0.1:{rig.ports.reserve()}"
        self.data = rig.directory / name
        self.log = rig.directory / f"{name}.log"
        self.process = None

    def start(self, listed=None):
        settings = {"name": self.name, "data_dir": str(self.data), **self.rig.settings}
        listed = listed or self.rig.nodes
        settings["nodes"] = {node.name: node.url for node in listed if not node.is_ledger_node}
        settings["ledger_nodes"] = {node.name: node.url for node in listed if node.is_ledger_node}
        if self.rig.identity:
            settings["cluster_tls"] = msgspec.to_builtins(self.rig.identity)
        config = self.rig.directory / f"{self.name}.toml"
        config.write_text(tomli_w.dumps(settings))
        with self.log.open("ab") as log:
            command = [sys.executable, "-m", "layerfold", "storage", "--config", config]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def signal(self, number):
        os.killpg(self.process.pid, number)

    def kill(self):
        """Returns once its etcd is dead too. In an fsync, that outlives the node and holds its ports."""
        if self.process and self.process.returncode is not None and psutil.pid_exists(self.process.pid):
            self.process = None  # A test has reaped it, and its id has passed to a stranger.
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                self.signal(signal.SIGKILL)
            members = members_of(self.process.pid)
            self.process.wait()
            while any(map(is_alive, members)):
                time.sleep(0.005)
            self.process = None

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data)

    def copy_disk(self):
        """Return a function that kills the node and puts this copy back."""
        copy = self.rig.directory / f"{self.name}.copy"
        self.signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, copy], check=True)
        self.signal(signal.SIGCONT)

        def put_back():
            self.wipe()
            copy.rename(self.data)

        return put_back

    def blobs(self):
        return blobs_in(self.data)

    def files(self, blob):
        """Its copy or its pieces."""
        return [path for name, path in self.blobs().items() if name.startswith(blob)]

    async def info(self):
        return await self.rig.peers.info(self.url)

    async def is_ready(self):
        return (await self.info()).ready

    async def says(self, words):
        async def said():
            return words in (await self.info()).detail

        await until(said)


class Rig:
    def __init__(self, directory, count, identity=None, ledger_nodes=0, **settings):
        self.directory, self.identity, self.settings = directory, identity, settings
        self.ports = Ports()
        self.nodes = [Node(self, f"s{index}") for index in range(count)]
        self.nodes += [Node(self, f"l{index}", is_ledger_node=True) for index in range(ledger_nodes)]
        self._stack = contextlib.AsyncExitStack()
        self._stack.callback(self.ports.release)

    async def __aenter__(self):
        cluster = connect([node.url for node in self.nodes], self.identity)
        self.cluster = await self._stack.enter_async_context(cluster)
        self.ledger, self.blobs, self.peers = self.cluster
        try:
            await self.start(*self.nodes)
        except BaseException as error:
            await self.__aexit__(type(error))
            raise
        return self

    async def __aexit__(self, failure, *_):
        for node in self.nodes:
            node.kill()
            if failure and node.log.exists():
                print(node.name, node.log.read_text()[-4000:], sep="\n")
        await self._stack.aclose()

    async def start(self, *nodes):
        for node in nodes:
            node.start()
        await self.ready(*nodes)

    async def ready(self, *nodes):
        async def all_ready():
            return all([await node.is_ready() for node in nodes or self.nodes])

        await until(all_ready)

    async def check_outlasts_any_minority(self, blobs):
        """Read them from the bare disks of every choice of survivors."""
        listed = (await self.storage()).nodes
        disks = [node.data for node in self.nodes if node.name in listed]
        for survivors in itertools.combinations(disks, len(disks) // 2 + 1):
            source = salvage.Directories(survivors)
            for name in blobs:
                assert names.matches(name, await source.get(name))

    async def etcd_leader(self):
        async def find():
            for node in self.nodes:
                status = await self.peers.call(
                    (await node.info()).ledger_url + "/v3/maintenance/status", {}, dict, 5
                )
                if status.get("leader") == status["header"]["member_id"]:
                    return node

        return await until(find)

    async def storage(self):
        return msgspec.json.decode(await self.get(records.STORAGE), type=records.StorageMap)

    async def get(self, key):
        entry = (await until(lambda: self.ledger.read(key))).entries.get(key)
        return entry and entry.value

    async def put_unchecked(self, ledger_url, puts):
        """Through one member, asking no node."""
        request = gateway.write_request(Transaction("test", {}, puts))
        async with connect([self.nodes[0].url]) as bare:
            await until(lambda: bare.peers.call(ledger_url + gateway.TXN, request, dict, 5))

    async def set(self, puts, deletes=()):
        await until(lambda: self.ledger.write(Transaction("test", {}, puts, deletes)))
