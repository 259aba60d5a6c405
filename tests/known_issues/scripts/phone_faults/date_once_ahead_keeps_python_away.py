"""A Python app checks in once while its date is a year ahead, and saves `next_check_in_at` as the manual
says. The date is then right again. The app starts on days 1, 5, 9, 13, 30 and 200, and saves the attribute
each time. No server asks for more than 8 days, so it must be back by then. `--control` leaves the first date
right.

Needs libfaketime.
"""

from tests.known_issues.rigs.clients import *

APP = """
import asyncio, contextlib, json, sys
from layerfold.client import Client
from layerfold.protocol.messages import Profile

async def main(url, token, saved):
    async with Client(url, token, next_check_in_at=float(saved)) as client:
        got = None
        with contextlib.suppress(TimeoutError):
            got = await asyncio.wait_for(client.invitation(Profile(2)), 6)
        print(json.dumps([bool(got), client.next_check_in_at]))

asyncio.run(main(*sys.argv[1:]))
"""


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=10")
        date = Date(folder)

        async def start_on(day, saved):
            date.move(day * 86_400)
            child = await spawn(
                sys.executable, "-c", APP, rig.urls[0], rig.token("phone"), saved, env=date.env
            )
            out, errors = await child.communicate()
            is_invited, saved = json.loads(require(out, errors))
            say(f"day {day}: invited {is_invited}, next check-in on day {(saved - time.time()) / 86_400:.0f}")
            return is_invited, saved

        is_invited, saved = await start_on(0 if CONTROL else 365, 0)
        require(is_invited, "no first invitation")
        for day in 1, 5, 9, 13, 30, 200:
            is_invited, saved = await start_on(day, saved)
            if is_invited:
                return f"the phone was invited again on day {day}"
        raise Bug("with its date right again, the phone did not check in on days 1, 5, 9, 13, 30 or 200")


run(case)
