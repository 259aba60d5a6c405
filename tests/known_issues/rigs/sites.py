"""A cluster as the manual deploys it: `layerfold certs`, an address for each host, and the shipped nginx."""

import asyncio
import contextlib
import itertools
import os
import re
import shutil
import ssl
import subprocess
import sys
from pathlib import Path

from tests.known_issues.rigs import history as rig
from tests.known_issues.rigs.history import Client, need, tokens

from layerfold.local.node import Node
from layerfold.local.process import ProcessGroup
from layerfold.operator.client import OperatorClient
from layerfold.trust.keys import create_key, load_key

BALANCER, CDN = "https://127.0.9.1", "https://127.0.9.2"
NETS = {"storage": 1, "ledger": 2, "aggregator": 3}


def run(*words):
    subprocess.run(list(map(str, words)), check=True)


class Host(Node):
    @property
    def config_path(self):
        return self.directory / "etc" / f"{self.command[-1]}.toml"


class Site:
    """Only inside `rig.isolate`."""

    edit, load, published, words = (
        getattr(rig.Cluster, name) for name in ("edit", "load", "published", "words")
    )

    def __init__(self, folder, storage=5, aggregators=3, ledger=0, makers="abc", own=None, disk_mb=0):
        self.directory, self.certs, self.own, self.disk_mb = folder, folder / "certs", own or {}, disk_mb
        self._numbers, self.nodes, self.groups, self.nginx = itertools.count(1), [], {}, None
        self.of_nodes = {}
        self.storage = [self.host("storage") for _ in range(storage)]
        self.ledger = [self.host("ledger") for _ in range(ledger)]
        self.aggregators = [self.host("aggregator") for _ in range(aggregators)]
        self.urls = [one.url for one in self.aggregators]
        self.maker_keys = {name: rig.new_key() for name in makers}
        self.config_path, self.root = self.certs / "operator/operator.toml", folder / "root.key"
        create_key(self.root)
        self.root_key = rig.public(load_key(self.root))

    def host(self, role):
        name = f"127.0.{NETS[role]}.{len(self.nodes) + 1}"
        self.groups[name] = 41_000 + len(self.nodes)
        program, port = ("aggregator", 8443) if role == "aggregator" else ("storage", 7400)
        command = ["setpriv", f"--regid={self.groups[name]}", "--clear-groups"]
        command += [sys.executable, "-m", "layerfold", program]
        node = Host(name, f"https://{name}:{port}", self.directory / name, command, dict(os.environ))
        node.data_dir.mkdir(parents=True)
        if self.disk_mb:
            run("mount", "-t", "tmpfs", "-o", f"size={self.disk_mb}m", "disk", node.data_dir)
        self.nodes.append(node)
        return node

    async def command(self, *words, check=True, env=None):
        return await rig.Cluster.command(self, *words, check=check, env=env or {})

    def install(self, *nodes):
        """Copies each host's folder, as `layerfold install` does."""
        for node in nodes:
            own = {"data_dir": str(node.data_dir)} | self.of_nodes
            if node.command[-1] == "aggregator":
                own = {"scratch_dir": str(node.data_dir), "threads": 2, "memory_gb": 4} | self.own
            shutil.copytree(self.certs / "hosts" / node.name, node.directory / "etc", dirs_exist_ok=True)
            self.edit(node, lambda values, own=own: values.update(own))
            node.ssl_context = self.ssl_context

    @property
    def ssl_context(self):
        if (text := (self.certs / "operator/ca.crt").read_text()) != getattr(self, "_ca", None):
            self._ca, self._context = text, ssl.create_default_context(cadata=text)
        return self._context

    @property
    def operator_token(self):
        return tokens.sign(load_key(self.certs / "operator/operator.key"), "operator")

    def operator_of(self, model):
        urls = [node.url for node in self.aggregators if node.running]
        return OperatorClient(urls, self.operator_token, self.ssl_context, model=model)

    async def __aenter__(self):
        roles = {"storage": self.storage, "ledger": self.ledger, "aggregator": self.aggregators}
        named = [f"--{role}={','.join(one.name for one in own)}" for role, own in roles.items() if own]
        await self.command("certs", self.certs, *named, "--public-name=fl.example.com,127.0.9.1,127.0.9.2")
        self.install(*self.nodes)
        await asyncio.gather(*(one.start() for one in self.nodes))
        await asyncio.gather(*(one.ready() for one in self.storage + self.ledger))
        return self

    async def begin(self, models, layers=1):
        for name, key in self.maker_keys.items():
            await self.command("makers", "add", name, rig.public(key))
        for name, settings in models.items():
            await self.load(settings, name, layers)
        await self.command("keys", "endorse", self.root)

    async def __aexit__(self, *_):
        await asyncio.gather(*(one.kill() for one in filter(None, [*self.nodes, self.nginx])))
        for node in self.nodes if self.disk_mb else ():
            run("umount", "-l", node.data_dir)

    def phone(self, maker, name=None, urls=None, masked=False, **more):
        name = name or f"p{next(self._numbers)}"
        token = tokens.sign(self.maker_keys[maker], "phone", maker=maker, subject=name, valid_s=rig.YEAR_S)
        return Client(urls or self.urls, token, root_key=self.root_key, **more)

    async def turn(self, maker="a", limit_s=30, **more):
        """One phone's check-in, download and upload. Gives its receipt or its error."""
        try:
            async with asyncio.timeout(limit_s), self.phone(maker, **more) as client:
                while not isinstance(answer := await client.check_in(rig.Profile(budget=1)), rig.Invitation):
                    await asyncio.sleep(1)
                await client.download(answer)
                return await client.submit(answer, {0: rig.delta(next(self._numbers), 0)}, 50)
        except (rig.LayerfoldError, TimeoutError) as error:
            return error

    @contextlib.contextmanager
    def cut(self, callers, callees):
        """Silently drops what those hosts send on the connections that they make to these."""
        table, groups = f"cut{next(self._numbers)}", ",".join(str(self.groups[n.name]) for n in callers)
        rule = f"meta skgid {{{groups}}} ip daddr {{{','.join(n.name for n in callees)}}} drop;"
        run("nft", f"table ip {table} {{ chain c {{ type filter hook output priority 0; {rule} }}; }}")
        try:
            yield
        finally:
            run("nft", f"delete table ip {table}")
