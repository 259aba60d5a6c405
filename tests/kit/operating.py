"""Steps that the tests of the operator's commands share."""

import asyncio
import collections
import io

import numpy as np

from layerfold.client import Client
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect
from layerfold.storage.interfaces import under
from tests.storage.rig import until


class Terminal(io.StringIO):
    def isatty(self):
        return True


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


async def let_aggregators_work(cluster, least_s):
    """By their own beats: each has gone round its loop, and read the others', for at least that long."""
    dates = collections.defaultdict(set)

    async def all_have():
        seen = await storage.ledger.read(under(records.BEAT))
        for key in seen.entries:
            dates[key] |= {seen.required(key, records.Beat).date} - {None}
        done = [one for one in dates.values() if len(one) > 2 and max(one) - sorted(one)[1] >= least_s]
        return len(done) >= len(cluster.aggregators)

    async with connect(cluster.storage_urls) as storage:
        await until(all_have)
