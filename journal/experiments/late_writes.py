"""When should a write give up on a node? The real writer, on a virtual clock and links shared like fluid.

    python -m journal.experiments.late_writes [NAME=VALUE ...]

The settings replace constants of `storage/client/spread.py`. Sixteen writers commit all that waits, at most
once a second. Each connection draws a share of its links at random, as TCP's are unequal. Cells are the MB/s
carried, the p99 of an upload's wait in seconds, and the bytes sent for a byte.
"""

import asyncio
import random
import sys
from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from layerfold.storage.client import peer, spread
from tests.simulation.world import simulate

WRITERS, WRITER_MB_S, UPLOAD_MB, MOST_UPLOADS, SECONDS, STEP_S = 16, 110, 4.2, 24, 90, 0.02
UNEVEN = [47, 122, 60, 100, 85, 110, 70, 95, 90, 105, 80, 115, 90, 100, 95]
CASES = {
    "even": lambda count: [90] * count,
    "uneven": lambda count: UNEVEN[:count],
    "one at 1/3": lambda count: [30] + [90] * (count - 1),
    "one at 1/20": lambda count: [4.5] + [90] * (count - 1),
    "third at 1/5": lambda count: [18] * (count // 3) + [90] * (count - count // 3),
}


def now_s():
    return asyncio.get_running_loop().time()


class Sized:
    def __init__(self, size_bytes):
        self.size_bytes = int(size_bytes)

    def __len__(self):
        return self.size_bytes


def cut(name, data, k, numbers):
    return [(name if k == 1 else f"{name}~{number}", Sized(len(data) / k)) for number in numbers]


async def measure(speeds, offered_mb_s):
    flows, waits_s, totals = [], [], Counter()

    async def carry():
        while True:
            await asyncio.sleep(STEP_S)
            flows[:] = [flow for flow in flows if not flow.done.done()]
            for flow in flows:
                flow.rate = 0.0
            moving, room = list(flows), {**dict(enumerate(speeds))}
            for _ in range(3):  # What one flow cannot use goes to the others.
                weights = Counter()
                for flow in moving:
                    weights.update(dict.fromkeys(flow.links, flow.weight))
                share = {link: room.setdefault(link, WRITER_MB_S) / weights[link] for link in weights}
                for flow in moving:
                    flow.rate += (more := flow.weight * min(map(share.get, flow.links)))
                    for link in flow.links:
                        room[link] -= more
                moving = [flow for flow in moving if min(map(room.get, flow.links)) > 0.5]
            for flow in flows:
                totals["sent"] += min(flow.left_mb, flow.rate * STEP_S)
                flow.left_mb -= flow.rate * STEP_S
                if flow.left_mb <= 0:
                    flow.done.set_result(None)

    def link(*links):
        async def put(files, _):
            flow = SimpleNamespace(links=links, left_mb=sum(map(len, files.values())) / 1e6)
            flow.weight, flow.done = random.lognormvariate(0, 0.4), asyncio.Future()
            flows.append(flow)
            await flow.done

        return SimpleNamespace(put=put)

    async def write(me):
        peers = [peer.Peer(str(node), link(node, me)) for node in range(len(speeds))]
        gaps_s = [random.expovariate(offered_mb_s / WRITERS / UPLOAD_MB) for _ in range(5000)]
        paces = spread.Paces()
        waiting = list(start_s + np.cumsum(gaps_s))
        await asyncio.sleep(random.random())
        while (began_s := now_s()) < start_s + SECONDS:
            if taken := [at_s for at_s in waiting[:MOST_UPLOADS] if at_s < began_s]:
                del waiting[: len(taken)]
                await spread.spread({"log": Sized(len(taken) * UPLOAD_MB * 1e6)}, peers, True, paces)
                waits_s.extend(now_s() - at_s for at_s in taken)
            await asyncio.sleep(began_s + 1 - now_s())

    start_s, carrying = now_s(), asyncio.create_task(carry())
    await asyncio.gather(*(write(f"writer {me}") for me in range(WRITERS)))
    carrying.cancel()
    stored_mb = len(waits_s) * UPLOAD_MB
    mb_per_s, p99_s = stored_mb / (now_s() - start_s), np.percentile(waits_s, 99)
    return f"{mb_per_s:4.0f} {p99_s:5.1f} {totals['sent'] / stored_mb:4.2f}"


async def at_once(work, *arguments):
    return work(*arguments)


def main():
    for name, value in (setting.split("=") for setting in sys.argv[1:]):
        setattr(spread, name, int(value))
    peer.time = spread.time = SimpleNamespace(monotonic=now_s)
    spread.pieces, spread.names = SimpleNamespace(cut=cut), SimpleNamespace(matches=lambda *_: True)
    print("nodes, offered ", *(f"{case:>15}" for case in CASES), sep=" | ")
    with patch.object(asyncio, "to_thread", at_once):
        for count, offered in ((5, 120), (5, 400), (15, 300), (15, 450), (15, 800)):
            random.seed(1)
            runs = (lambda _, s=speeds(count), o=offered: measure(s, o) for speeds in CASES.values())  # noqa: B008
            print(f"{count:2}, {offered:11}", *map(simulate, runs), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
