"""A door of commits on real servers, with TLS and phones that come by chance. It needs root and nft.

    python -m journal.experiments.doors.real CASE [SEED]

A proxy holds the aggregators' writes of blobs. For a rival, revert the window's commit and apply its patch.
"""

import asyncio, contextlib, math, os, random, subprocess, sys

from tests.known_issues.rigs import overload as rig

RATE, SECONDS, UPDATE_BYTES = 8, 100, 5000
CASES = {  # The link is a share of what the updates' bodies need.
    "uneven": dict(aggregators=1, layers=24, delay_s=lambda rng: rng.uniform(1, 7)),
    "half": dict(aggregators=2, layers=1000, link=1 / 2),
    "third": dict(aggregators=3, layers=1000, link=1 / 3),
    "quarter": dict(aggregators=1, layers=1000, link=1 / 4),
    "bodies": dict(aggregators=2, layers=1000, link=1 / 2, body_s=6),
    "shared": dict(aggregators=1, layers=4, link=1 / 4, models=5),
    "32": dict(aggregators=1, layers=24, models=32, delay_s=lambda rng: rng.lognormvariate(0.3, 0.5)),
}


async def hold_writes(cluster, case, rng, is_on):
    target, link = rig.port_of(cluster.storage_urls[0]), asyncio.Lock()

    async def relay(reader, writer):
        is_write = False
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(8192):
                if data[:4] in (b"POST", b"GET ", b"PUT "):
                    is_write = data.startswith(b"POST /v1/blobs") and b"Layerfold-Blobs" in data and is_on()
                    if is_write and "delay_s" in case:
                        await asyncio.sleep(case["delay_s"](rng))
                if is_write and "link" in case:
                    async with link:
                        await asyncio.sleep(len(data) / (case["link"] * RATE * UPDATE_BYTES))
                writer.write(data)
                await writer.drain()

    async def serve(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            there = await asyncio.open_connection("127.0.0.1", target)
            await asyncio.gather(relay(reader, there[1]), relay(there[0], writer))

    proxy = await asyncio.start_server(serve, "127.0.0.1", 0)
    groups = ",".join(str(cluster.groups[node.name]) for node in cluster.aggregators)
    way = f"meta skgid {{{groups}}} tcp dport {target} redirect to :{proxy.sockets[0].getsockname()[1]}"
    subprocess.run(
        ["nft", f"table ip slow {{ chain c {{ type nat hook output priority -100; {way}; }}; }}"], check=True
    )
    for node in cluster.aggregators:
        await node.stop()
        await node.start()


async def play(folder, _):
    case, began = CASES[sys.argv[1]], math.inf
    models = [f"m{at}" for at in range(1, case.get("models", 1))]
    async with rig.Cluster(folder, case["aggregators"]) as cluster:
        await hold_writes(cluster, case, random.Random(sys.argv[-1]), lambda: rig.now() > began)
        sets = {"goal": 10 * 360, "deadline_s": 600, "invite_s": 360, "phone_s": 180, "return_rate": 1}
        for model in [None, *models]:
            await cluster.load(model, layers=case["layers"], **sets)
        how, models = rig.options(["--generators=1"]), ["default", *models] if models else [""]
        async with rig.Fleet(cluster, folder, how, models) as fleet:
            await asyncio.sleep(10 * (len(models) > 1))
            uneven = [model for at, model in enumerate(models) for _ in range(math.ceil(16 / (at + 1)))]
            began = rig.now()
            fleet.order(rate=RATE, models=uneven)
            await asyncio.sleep(SECONDS)
            counts = fleet.between(began + 30, rig.now())[0]
            waits, receipts = (fleet.between(began, rig.now(), timed)[1] for timed in ("waits", "receipts"))
    refused = sum(
        n for name, n in counts.items() if name.startswith("setback upload") and "overloaded" in name
    )
    return False, (
        f"counted {counts['counted']:.1f}/s of {counts['came']:.1f}, invited {counts['invited']:.1f}, refusals {refused:.1f}; "
        f"p99 of receipts {receipts[len(receipts) * 99 // 100]} s, from the first try {waits[len(waits) * 99 // 100]} s"
    )


def generate():
    case, update, pieces = CASES[os.environ["DOOR_CASE"]], rig.update, rig.Body.pieces

    async def slowly(self, offset):
        seconds = random.lognormvariate(math.log(case["body_s"]), 0.6)
        async for piece in pieces(self, offset):
            for at in range(0, len(piece.data), 500):
                await asyncio.sleep(seconds * 500 / self.size_bytes)
                yield piece.cut(at, at + 500)

    rig.Body.pieces = slowly if "body_s" in case else pieces
    rig.update = lambda seed, width: update(seed, [random.randrange(case["layers"])])
    asyncio.run(rig.generate(rig.Path(sys.argv[2]), int(sys.argv[3])))


if __name__ == "__main__":
    if sys.argv[1] == "--generate":
        generate()
    os.environ["DOOR_CASE"], rig.__file__ = sys.argv[1], __file__
    rig.main(play, 500)
