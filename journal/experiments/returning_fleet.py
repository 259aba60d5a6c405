"""A fleet that returns from an outage, and an aggregator that dies as it does.

From the root: `PYTHONPATH=. python journal/experiments/returning_fleet.py ledger`, or `crash` or `network`.
"""

import asyncio, itertools, sys, random
from collections import Counter
from layerfold.client.retry import Backoff, Setback
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.simulation.loop import watched
from tests.simulation.world import simulate, UNDECIDED

ROUND = {"goal": 1200, "deadline_s": 200, "invite_s": 120, "phone_s": 60, "return_rate": 0.85}
TRIP = 25


def run(seed, down_at, down_s, kill_after, how, servers=3):
    async def main(world):
        await world.start(servers=servers, **ROUND, aggregator={"commit_interval_s": 1.5})
        rng, invited, on_time, counted, waits = world.rng, Counter(), Counter(), Counter(), []
        offline = False

        async def persist(call, patience_s):
            backoff = Backoff(servers, patience_s)
            at = rng.randrange(servers)
            while True:
                server = world.servers[at % servers]
                answer = "unavailable" if server._crashed or offline else await call(server)
                if not (isinstance(answer, str) and answer in UNDECIDED):
                    return answer
                step = backoff.after(
                    Setback("", retry_after_s=0 if server._crashed or answer == "no_answer" else 1),
                    now_s(),
                    rng.random(),
                )
                if not step:
                    return answer
                at += 1
                await asyncio.sleep(step.wait_s)

        async def visit(phone):
            while isinstance(answer := await persist(lambda s: s.check_in(phone, patience_s=4), 60), str):
                await asyncio.sleep(rng.uniform(0, 30))
            if not isinstance(answer, Invitation):
                return
            invited[answer.round] += 1
            if rng.random() > 0.85:
                return
            trip = TRIP * rng.lognormvariate(0, 0.4)
            await asyncio.sleep(trip)
            update, began = invited_update(world, phone, answer), now_s()
            on_time[answer.round] += (ok := trip < answer.deadline_s)
            if isinstance(
                await persist(lambda s: s.upload(update, sending_s=0.5, patience_s=4.5), 600), Receipt
            ):
                counted[answer.round] += ok
                waits.append((began, now_s() - began))

        async def later(wait_s, phone):
            await asyncio.sleep(wait_s)
            await visit(phone)

        async def arrive():
            for n in itertools.count():
                await asyncio.sleep(rng.expovariate(1.75 * ROUND["goal"] / 0.85 / ROUND["invite_s"]))
                watched(visit(f"p{n}"))

        watched(arrive())
        await asyncio.sleep(down_at)
        if how == "crash":
            for s in world.servers:
                s.crash()
            await asyncio.sleep(down_s)
            world.servers[:] = [world.new_server(i) for i in range(servers)]
        elif how == "ledger":
            for s in world.servers:
                s.link.refuses = lambda label: True
            await asyncio.sleep(down_s)
            for s in world.servers:
                s.link.refuses = lambda label: False
        elif how == "network":
            offline = True
            await asyncio.sleep(down_s)
            offline = False
        back = now_s()
        for n in range(2500):
            watched(later(rng.uniform(0, 15), f"q{n}"))
        if kill_after is not None:
            await asyncio.sleep(kill_after)
            i = next((i for i, s in enumerate(world.servers) if s.is_leader == (seed % 2 == 0)), 0)
            world.servers[i].crash()
            await asyncio.sleep(5)
            world.servers[i] = world.new_server(i)
        m = await world.published(1, 400)
        took = now_s() - back
        await asyncio.sleep(70)
        w = sorted(x for b, x in waits if b > back) or [0]
        return f"invited {invited[1]} counted {m.round.phones} on time {counted[1]}/{on_time[1]} = {counted[1] / on_time[1]:.2f} published +{took:.0f} s p99 {w[len(w) * 99 // 100]:.1f}"

    return simulate(main, seed)


if __name__ == "__main__":
    ROUND |= {"goal": 400, "invite_s": 30, "deadline_s": 200, "phone_s": 90}
    TRIP = 45
    how = sys.argv[1]
    for servers, kill, seed in ((3, None, 0), (3, 1, 0), (3, 1, 1), (5, 1, 0), (5, 3, 1)):
        print(
            how, servers, kill, run(seed, 32, 200 if how != "network" else 70, kill, how, servers), flush=True
        )
