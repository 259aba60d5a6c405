"""Real `layerfold holder` processes on loopback, with TLS."""

import asyncio
import contextlib
import os
import re
import shutil
import ssl
import sys

import aiohttp
import tomli_w
from cryptography.hazmat.primitives import serialization

from layerfold.holder import client
from layerfold.local.ports import Ports
from layerfold.local.process import ProcessGroup
from layerfold.masks.opening import Shut
from layerfold.trust.authority import Authority
from tests.kit.masked import LAYOUT, Operator, Parties


def write_key(path, key):
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    path.write_bytes(key.private_bytes(*form))


class Committee:
    def __init__(self, folder, parties):
        self.folder, self.parties, self.names = folder, parties, list(parties.identities)
        self.authority, self.ports, self.processes = Authority.open_or_create(folder / "ca"), Ports(), {}
        self.identity = self.authority.issue("aggregator", [])
        self.listen = {name: f"127.0.0.1:{self.ports.reserve()}" for name in self.names}
        for name in self.names:
            self.authority.issue("tls", [], folder=folder / name, for_phones=True)
            write_key(folder / name / "identity.key", parties.identities[name])
            self.configure(name)

    def configure(self, name, **changes):
        settings = {
            "name": name,
            "data_dir": "data",
            "listen": self.listen[name],
            "tls": {"cert": "tls.crt", "key": "tls.key", "ca": "ca.crt"},
            "identity_keys": ["identity.key"],
            "clusters": ["one"],
            "holders": self.parties.pins,
            "makers": {maker: list(keys.values()) for maker, keys in self.parties.makers.items()},
        }
        (draft := self.folder / name / "draft").write_text(tomli_w.dumps(settings | changes))
        draft.replace(self.folder / name / "holder.toml")

    def command(self, name):
        return [
            sys.executable,
            "-m",
            "layerfold",
            "holder",
            "--config",
            str(self.folder / name / "holder.toml"),
        ]

    async def get(self, name, path, **how):
        """As its maker's monitoring would: without a certificate."""
        how = {"ssl": ssl.create_default_context(cafile=self.authority.ca), "method": "GET"} | how
        async with (
            aiohttp.ClientSession() as session,
            session.request(url=f"https://{self.listen[name]}{path}", **how) as answer,
        ):
            return answer.status, await answer.text()

    async def taken(self, name):
        """How many envelopes it has taken since it started."""
        text = (await self.get(name, "/metrics"))[1]
        return sum(map(float, re.findall(r'envelopes_total.outcome="taken". (.*)', text)))

    def log(self, name):
        return (self.folder / name / "log").read_text()

    async def start(self, *names):
        for name in names:
            self.processes[name] = ProcessGroup(self.command(name), os.environ, self.folder / name / "log")
        async with asyncio.timeout(120):
            for name in names:
                while True:
                    assert self.processes[name].running, self.log(name)
                    with contextlib.suppress(aiohttp.ClientError):
                        if (await self.get(name, "/readyz"))[0] == 200:
                            break
                    await asyncio.sleep(0.05)

    async def kill(self, *names):
        for name in names:
            await self.processes[name].kill()

    def snapshot(self, *names):
        for name in names:
            shutil.copytree(self.folder / name / "data", self.folder / name / "old", dirs_exist_ok=True)

    async def restart(self, *names, disk="own"):
        """`disk` may also be "empty", or "old" for the last snapshot."""
        await self.kill(*names)
        for name in names if disk != "own" else ():
            shutil.rmtree(self.folder / name / "data")
            if disk == "old":
                shutil.copytree(self.folder / name / "old", self.folder / name / "data")
        await self.start(*names)

    def connect(self, names=None):
        """With fewer `names`, it is an operator that keeps the others in the dark."""
        pins = self.parties.pins
        seats = {
            name: client.Seat(f"https://{self.listen[name]}", pins[name]) for name in names or self.names
        }
        return client.connect(seats, self.identity)

    async def operator(self, layout=LAYOUT, **terms):
        async with self.connect() as holders:
            while len(greetings := await holders.greetings("one")) < len(self.names):
                assert all(self.processes[name].running for name in self.names), holders.troubles
        offers = [greetings[name].offer for name in self.names]
        return Operator(self.parties, self.parties.round(offers, layout, **terms), layout)


async def open_layer(holders, operator, index, votes, within_s=60):
    """As a reducer does. Returns the shares, and what they opened by maker."""
    given = operator.round, operator.plan(), index, votes, operator.fetch
    shares = await holders.shares(*given, within_s=within_s)
    while True:
        try:
            return shares, operator.open(index, shares)
        except Shut as shut:
            shares = await holders.shares(*given, shut, within_s)


@contextlib.asynccontextmanager
async def running(folder, holders=9, **parties):
    committee = Committee(folder, Parties(holders, **parties))
    try:
        await committee.start(*committee.names)
        yield committee
    finally:
        await committee.kill(*committee.processes)
        committee.ports.release()
