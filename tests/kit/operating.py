"""Steps that the tests of the operator's commands share."""

import asyncio

import numpy as np

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_manifest


async def manifest_of(cluster, version=None):
    return decode_manifest(await cluster.operator.file((await cluster.operator.version(version)).manifest))


async def upload(cluster, phone, layer):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=phone)
    async with Client(cluster.urls, token) as client, asyncio.timeout(120):
        while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
            await asyncio.sleep(0.05)
        layout = (await client.manifest(invitation)).layout
        delta = np.full(layout.layers[layer].size, 0.01, np.float32)
        return await client.upload(invitation, encode_update(layout, {layer: delta}, 1))


async def status_says(cli, words):
    async with asyncio.timeout(120):
        while words not in (await cli.run("status"))[1]:
            await asyncio.sleep(0.2)
