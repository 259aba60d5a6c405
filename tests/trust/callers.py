"""The people who call a cluster: phones, and anyone with an HTTP client or a shell."""

import asyncio
import os
import subprocess
import sys

import aiohttp
import numpy as np

from layerfold.client import Client
from layerfold.protocol import names, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update


async def until(probe):
    """The first true value of `await probe()`."""
    async with asyncio.timeout(90):
        while not (value := await probe()):
            await asyncio.sleep(0.05)
    return value


async def published(operator, version):
    async def probe():
        return (await operator.status()).version >= version

    await until(probe)


async def run(*command, **options):
    return await asyncio.to_thread(
        subprocess.run, list(map(str, command)), capture_output=True, text=True, timeout=180, **options
    )


async def layerfold(*arguments):
    return await run(sys.executable, "-m", "layerfold", *arguments)


async def marked(cluster, path=""):
    """The header that the next change needs."""
    url = f"{cluster.urls[0]}/v1/admin/marks"
    _, marks = await call(url, "GET", cluster.operator_token, cluster.ssl_context)
    return {"Layerfold-Command": f"{os.urandom(8).hex()} {marks['scores' if 'eval' in path else 'changes']}"}


async def call(url, method="GET", credential=None, tls=None, **options):
    """One request, with no retry. Returns the status and the JSON body."""
    headers = {"Authorization": f"Bearer {credential}"} if credential else {}
    async with (
        aiohttp.ClientSession(headers=headers) as session,
        session.request(method, url, ssl=tls or True, **options) as response,
    ):
        return response.status, await response.json(content_type=None)


class Phone:
    """Every value of its update to layer 0 is `delta`."""

    def __init__(self, urls, key, maker, name, tls=None, delta=2**-10):
        self.token = tokens.sign(key, "phone", maker=maker, subject=name)
        self._urls, self._tls, self._delta = urls, tls, delta

    async def train(self, examples=10):
        async with Client(self._urls, self.token, ca=self._tls) as client:

            async def invited():
                answer = await client.check_in(Profile(budget=1))
                return isinstance(answer, Invitation) and answer

            invitation = await until(invited)
            layout = (await client.download(invitation)).manifest.layout
        self.ticket = invitation.ticket
        self.body = encode_update(layout, {0: np.full(layout.layers[0].size, self._delta)}, examples)
        self.path = f"/v1/updates/{names.digest(self.body)}"
        return self

    async def upload(self):
        async with Client(self._urls, self.token, ca=self._tls) as client:
            return await client.upload(self.ticket, self.body)

    async def take_part(self, examples=10):
        return await (await self.train(examples)).upload()


def phone_of(cluster, maker, name, **options):
    return Phone(cluster.urls, cluster.maker_keys[maker], maker, name, cluster.ssl_context, **options)


async def model_of(cluster, version):
    async with Client(cluster.urls, cluster.operator_token, ca=cluster.ssl_context, use_cdn=False) as client:
        await published(cluster.operator, version)
        return await client.download(await client.version(version))


def sign_again(cluster, signer):
    signer.issue("operator", ["127.0.0.1"])
    for node in cluster.storage + cluster.aggregators:
        signer.issue(node.name, ["127.0.0.1"])
    for node in cluster.aggregators:
        signer.issue(f"{node.name}-phones", ["127.0.0.1"], for_phones=True)
