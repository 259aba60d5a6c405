"""If the phone's date is set back during a request, the Java transport has no time limit and ignores
`cancel()`.

Needs a JDK, libokhttp-java, libfaketime and `make phone`. About 2 minutes. The first of two aggregators is
frozen. While the app waits for it, its date goes back one hour. Only the date is faked, and not the monotonic
clock. --control: the date stays.
"""

import asyncio
import glob
import signal
import time

import psutil
from tests.known_issues.rigs import contracts as rig


async def case(folder):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    async with rig.java_app_in(folder, aggregators=2) as (cluster, app):
        (date := folder / "date").write_text("+0")
        fake = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={date}", "FAKETIME_NO_CACHE=1"]
        fake += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
        cluster.aggregators[0].pause()
        port, began = int(cluster.urls[0].rpartition(":")[2]), time.monotonic()
        turn = asyncio.create_task(app.turn(prefix=fake))
        async with asyncio.timeout(30):
            while not app.process or all(
                one.raddr[1:] != (port,) for one in psutil.Process(app.process.pid).net_connections()
            ):
                await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
        if not rig.CONTROL:
            (folder / "new").write_text("-3600")
            (folder / "new").rename(date)
        if not (await asyncio.wait([turn], timeout=75))[0]:
            app.process.send_signal(signal.SIGTERM)  # App.java calls `phone.cancel()`.
            ended = bool((await asyncio.wait([turn], timeout=15))[0])
            turn.cancel()
            await asyncio.wait([turn])
            await app.process.wait()
            after = "ended it" if ended else "did nothing for 15 s more"
            raise rig.Bug(f"a request with a limit of 4 s still hung after 75 s, and cancel() {after}")
        assert turn.result().status == "ok", turn.result()
        return (
            f"the app left the frozen aggregator, and had its receipt after {time.monotonic() - began:.0f} s"
        )


rig.run(case)
