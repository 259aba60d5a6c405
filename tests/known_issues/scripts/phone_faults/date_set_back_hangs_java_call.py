"""A call of the Java binding waits on a server that has fallen silent. The phone's date is then set back by a
day. The call must end within its time limits, and `cancel()` must end it. `--control` leaves the date alone.

Needs `make phone`, a JDK, libokhttp-java and libfaketime.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        await rig.add()
        date, asked = Date(folder), asyncio.Event()

        async def silent(request, forward):
            date.move(0 if CONTROL else -86_400)
            asked.set()
            await asyncio.sleep(600)

        front.hook = silent
        phone = Phone(rig, java=True, urls=[front.url], patience_s=20)
        call = asyncio.create_task(phone.release(env=date.env))
        await asyncio.wait_for(asked.wait(), 100)
        began = time.monotonic()
        await asyncio.wait([call], timeout=45)
        if call.done():
            return f"the call ended as `{call.result().status}` after {time.monotonic() - began:.0f} s"
        phone.process.terminate()  # App.java calls cancel().
        await asyncio.wait([call], timeout=15)
        then = "cancel() ended it" if call.done() else "cancel() did not end it in 15 s more"
        call.cancel()
        raise Bug(f"with a patience of 2 s, the call still hung 45 s after the date went back, and {then}")


run(case)
