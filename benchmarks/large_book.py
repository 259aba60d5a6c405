"""What a large round's records cost: their bytes, a restart, each pass of the close, and the sweep.

The receipts are made up and written straight into a real etcd, as 16 aggregators would have committed them.
Two switches write them as ledger format 4 did, to show what each half of format 5 gains alone.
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
from layerfold.aggregator.closing import listing, summarise
from layerfold.aggregator.counting import claims, sealed_scores
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import archive
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol import records, scores
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.receipts import list_hashes
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect
from layerfold.storage.interfaces import Ledger, Transaction
from layerfold.support.tasks import each
from layerfold.trust.seal import SealKey, sealed_bytes

OWNERS, UPDATES_A_COMMIT = 16, 50
KEY = SealKey(bytes(32))
SEAL = KEY.for_round(1)


def receipt() -> Receipt:
    chosen = sorted(random.sample(range(24), 4))
    layers = [
        CountedLayer(i, random.random(), 384, float(np.float32(1e6 * random.random())), 9, 57) for i in chosen
    ]
    report = scores.pack({scores.BASE: scores.Score(3 + random.random(), 0, 0)})
    names = f"maker-{random.randrange(9)}", f"phone-{random.getrandbits(48):012x}", random.randbytes(16).hex()
    return Receipt(1, *names, 24, Profile(4), tuple(layers), scores=report)


def as_json(receipts: list[Receipt]) -> bytes:
    def sealed(one: Receipt) -> Receipt:
        SEAL.close(one.scores, memoryview(into := bytearray(sealed_bytes(len(one.scores)))))
        return msgspec.structs.replace(one, scores=bytes(into))

    return msgspec.json.encode(list(map(sealed, receipts)))


async def fill(ledger: Ledger, phones: int, options: argparse.Namespace) -> None:
    opened = (await ledger.read(records.ROUND)).required(records.ROUND, records.Round)
    opened, sizes = msgspec.structs.replace(opened, opened_in=4 * options.plain_claims), []

    async def commit_all(owner: str) -> None:
        for sequence in range(1, phones // UPDATES_A_COMMIT // OWNERS + 1):
            listed = [receipt() for _ in range(UPDATES_A_COMMIT)]
            table = Table.of(listed, sealed_scores.of(listed, SEAL))
            sizes.append(len(data := as_json(listed) if options.json_receipts else table.encode()))
            puts = dict.fromkeys(map(opened.claim_key, table.phones), msgspec.json.encode((owner, sequence)))
            puts |= {records.commit_key(1, owner, sequence): data, records.SEQUENCE + owner: b"%d" % sequence}
            await ledger.write(Transaction("commit", {}, puts))

    await each([f"{number:016x}" for number in range(OWNERS)], commit_all, OWNERS)
    print(f"  {'bytes of a commit, for each receipt':44} {np.mean(sizes) / UPDATES_A_COMMIT:6.0f}")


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


async def restart(cluster: LocalCluster) -> None:
    await asyncio.gather(*(node.start(wait=False) for node in cluster.storage))
    await asyncio.gather(*(node.ready(600) for node in cluster.storage))


async def measure(phones: int, folder: str, options: argparse.Namespace) -> None:
    async with (
        LocalCluster(folder, 3, 0, ledger="etcd") as cluster,
        connect(cluster.storage_urls, cluster.identity) as (ledger, blobs, _),
    ):
        tensors = {layer.tensors[0].name: np.zeros((64, 64), np.float32) for layer in LAYOUT.layers}
        privacy = BudgetSettings(epsilon=8, rounds=1500) if options.private else "off"
        await cluster.init(
            Checkpoint(LAYOUT, tensors), RoundSettings(goal=phones, privacy=privacy, fleet=10**8)
        )
        await fill(ledger, phones, options)
        await asyncio.gather(*(node.kill() for node in cluster.storage))
        await timed("every storage node starts again", restart(cluster))
        server = aggregator(AggregatorSettings(storage=cluster.storage_urls), ledger, blobs, KEY)

        async def catch_up() -> None:
            while not (await server.tracker.fresh()).view.is_booked:
                pass

        await timed("a new bookkeeper reads every commit", catch_up())
        view, book = booked = server.tracker.state.booked()
        view.round, on_thread = msgspec.structs.replace(view.round, phase="sealed"), asyncio.to_thread
        await timed("a full collection of garbage", on_loop(gc.collect))
        await timed("the layers' rules", book.scheme.finalise(booked.sealed(), on_thread))
        table, nothing = book.receipts.whole(), scores.RoundScores()
        await timed(
            "all that the leader lists, while reducing",
            on_thread(
                lambda: listing.summed_up(booked, KEY, nothing, listing.in_shards(booked, listing.Noted())[1])
            ),
        )
        await timed("  the receipts' files", on_thread(archive.encode_shards, table))
        await timed("  the makers' hashes", on_thread(lambda: list_hashes(table.statements().values())))
        await timed("  the scores", on_thread(summarise.summarise, booked, KEY, nothing))
        await timed("  the learning state", on_thread(book.scheme.advance, table))
        await timed("the account and the turns", on_thread(book.scheme.spending, booked.sealed()))
        later = msgspec.structs.replace(view.round, base=msgspec.structs.replace(view.round.base, version=1))
        await timed("sweeping the claims, with no rests", claims.sweep(ledger, later, 0))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phones", type=int, nargs="*", default=[50_000, 200_000])
    parser.add_argument("--private", action="store_true")
    parser.add_argument("--json-receipts", action="store_true", help="commits as lists in JSON")
    parser.add_argument("--plain-claims", action="store_true", help="claims without buckets")
    gc.freeze()  # as the server does
    gc.set_threshold(30_000, 1, 1)
    for count in (given := parser.parse_args()).phones:
        print(f"{count:,} phones")
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(measure(count, scratch, given))
