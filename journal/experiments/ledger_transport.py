"""The caller's cost of a ledger call through aiohttp, and through a thread of the blobs' native link."""

import asyncio
import tempfile
import time
from collections import Counter
from types import SimpleNamespace

import httptools
import msgspec

from layerfold.local import LocalCluster
from layerfold.storage import connect, gateway
from layerfold.storage.client.transfer import Link
from layerfold.storage.interfaces import Transaction, under

CALLS, TURNS, GAP_S = 10, 5, 0.2


async def main(folder):
    async with (
        LocalCluster(folder, 1, 0, ledger="etcd", tls=True) as cluster,
        connect(cluster.storage_urls, cluster.identity) as storage,
    ):
        await storage.ledger.write(Transaction("", {}, {f"y/{i}": b"x" * 400 for i in range(15)}))
        peers, request = storage.peers, gateway.read_request(under("y/"))
        url = (await peers.info(cluster.storage_urls[0])).ledger_url
        link = Link(url, peers._credentials, peers._vouch, peers._headers)

        def exchange(channel):
            body, pieces, ended = msgspec.json.encode(request), [], []
            link._ask(channel, f"POST {gateway.TXN}", {"Content-Length": len(body)}, body)
            heard = SimpleNamespace(on_body=pieces.append, on_message_complete=lambda: ended.append(True))
            parser = httptools.HttpResponseParser(heard)
            while not ended:
                parser.feed_data(channel.stream.recv(1 << 15))
            return msgspec.json.decode(b"".join(pieces), type=gateway.Reply, strict=False)

        ways = {
            "idle": lambda: asyncio.sleep(0),
            "aiohttp": lambda: peers.call(url + gateway.TXN, request, gateway.Reply, 5),
            "thread": lambda: asyncio.wait_for(link._run(exchange), 5),
        }
        spent = Counter()
        for _ in range(TURNS):
            for name, call in ways.items():
                await call()
                spent[name] -= time.process_time()
                for _ in range(CALLS):
                    await asyncio.sleep(GAP_S)
                    await call()
                spent[name] += time.process_time()
        link.close()
        print({name: round(1000 * (spent[name] - spent["idle"]) / CALLS / TURNS, 2) for name in ways})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(scratch))
