"""How long each pass over a large round's receipts takes, and the longest that it stops the event loop.

The receipts are made up and written straight into a real etcd, as 64 aggregators would have committed them.
"""

import argparse
import asyncio
import gc
import random
import tempfile
import time
from collections.abc import Awaitable

import msgspec
import numpy as np

from benchmarks.ledger_load import LAYOUT, aggregator
from layerfold.aggregator.closing import listing, publish
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol import records, scores
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect, transactions
from layerfold.storage.interfaces import Ledger, Transaction
from layerfold.trust.seal import SealKey, sealed_bytes

OWNERS, UPDATES_A_COMMIT, COMMITS_A_WRITE = 64, 10, 100
KEY = SealKey(bytes(32))


def receipt(number: int) -> Receipt:
    layers = [CountedLayer(i, random.random(), 384, random.random(), 9) for i in random.sample(range(24), 4)]
    report = scores.pack({scores.BASE: scores.Score(3 + random.random(), 0, 0)})
    KEY.for_round(1).close(report, memoryview(sealed := bytearray(sealed_bytes(len(report)))))
    names = f"maker-{number % 9}", f"phone-{random.getrandbits(48)}", random.randbytes(32).hex()
    return Receipt(1, *names, 24, Profile(4), tuple(layers), scores=bytes(sealed))


async def fill(ledger: Ledger, phones: int) -> None:
    commits = phones // UPDATES_A_COMMIT // OWNERS
    for owner in (f"{number:016x}" for number in range(OWNERS)):
        for first in range(1, commits + 1, COMMITS_A_WRITE):
            sequences = range(first, min(first + COMMITS_A_WRITE, commits + 1))
            puts = {records.SEQUENCE + owner: str(sequences[-1]).encode()}
            for sequence in sequences:
                listed = [receipt(sequence + each) for each in range(UPDATES_A_COMMIT)]
                puts[records.commit_key(1, owner, sequence)] = msgspec.json.encode(listed)
            await ledger.write(Transaction("commit", {}, puts))


async def timed(name: str, work: Awaitable):
    task, began_s, longest_s = asyncio.ensure_future(work), time.monotonic(), 0.0
    while not task.done():
        before_s = time.monotonic()
        await asyncio.sleep(0.001)
        longest_s = max(longest_s, time.monotonic() - before_s)
    print(f"  {name:44} {time.monotonic() - began_s:6.2f} s, stops the loop for {1000 * longest_s:4.0f} ms")
    return task.result()


async def on_loop(work) -> None:
    work()


async def measure(phones: int, folder: str) -> None:
    async with (
        LocalCluster(folder, 3, 0, ledger="etcd") as cluster,
        connect(cluster.storage_urls, cluster.identity) as (ledger, blobs, _),
    ):
        tensors = {layer.tensors[0].name: np.zeros((64, 64), np.float32) for layer in LAYOUT.layers}
        await cluster.init(Checkpoint(LAYOUT, tensors), RoundSettings(goal=phones))
        await fill(ledger, phones)
        server = aggregator(AggregatorSettings(storage=cluster.storage_urls), ledger, blobs, KEY)

        async def catch_up() -> None:
            while not (await server.tracker.fresh()).view.is_booked:
                pass

        await timed("a new bookkeeper reads every commit", catch_up())
        view, book = server.tracker.state
        await timed("a full collection of garbage", on_loop(gc.collect))
        await timed(
            "the layers' rules", asyncio.to_thread(book.scheme.policy.rules, list(book.receipts.values()))
        )
        view.round = msgspec.structs.replace(opened := view.round, phase="sealed")
        making = asyncio.to_thread(listing.make, view, book, KEY, scores.RoundScores(), blobs)
        listed = await timed("receipts' files and scores, while reducing", making)
        await timed("storing the receipts, while reducing", listed.stored.store(view))
        results = {i: records.Reduced(0, "", files, 0.0) for i, files in enumerate(book.base.layers)}
        making = asyncio.to_thread(publish.version_files, view, book, results, None, listed)
        ref, files = await timed("the manifest and the learning state", making)
        await timed("storing those", blobs.put(files, view.storage))
        entry = records.VersionEntry(ref=ref, published_at=time.time())
        next_round = msgspec.structs.replace(opened, base=ref)
        await timed("the publishing transaction", ledger.write(transactions.publish(view, entry, next_round)))
        del book, files, making, listed
        await timed("the next round's first read, which frees them", server.tracker.fresh())
        await timed("one maker's receipts from the archive", server.archive.receipts_of(1, "maker-0"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phones", type=int, nargs="*", default=[50_000, 200_000])
    gc.freeze()  # as the server does
    gc.set_threshold(30_000, 1, 1)
    for count in parser.parse_args().phones:
        print(f"{count:,} phones")
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(measure(count, scratch))
