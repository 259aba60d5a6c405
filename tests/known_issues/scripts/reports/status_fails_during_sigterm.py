"""Six callers poll an aggregator's status while it is stopped with SIGTERM, eight times. None should hear
that the server has failed. The cluster has key holders. With --control it is not stopped.

About 40 s.
"""

from tests.known_issues.rigs.pressure import *


async def case(folder):
    async with running(folder, {"goal": 9, "quorum": 1}, makers=("a", "b", "c"), holders=3) as rig:
        node, failed = rig.cluster.aggregators[0], []

        async def poll():
            while True:
                with contextlib.suppress(*BROKEN):
                    reader, writer = await rig.connect()
                    while True:  # On one connection, as a browser does.
                        writer.write(head("GET", "/v1/admin/status", rig.cluster.operator_token))
                        got = await asyncio.wait_for(read_answer(reader), 20)
                        failed.extend([got] * (got.status == 500 or b"see its log" in got.data))
                await asyncio.sleep(0.1)

        for _ in range(6):
            rig.spawn(poll())
        for _ in range(8):
            await asyncio.sleep(1.5)
            if not CONTROL:
                await node.stop()
                await node.start()
                await node.ready()
        say([line[-90:] for line in rig.errors()[:1]])
        return (
            failed,
            f"{len(failed)} requests heard that the server failed, and {len(rig.errors())} errors were logged {failed[:1]}",
        )


main(case)
