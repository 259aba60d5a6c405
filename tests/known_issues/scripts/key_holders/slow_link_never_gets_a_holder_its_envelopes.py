"""Each of three key holders is behind a slow but steady link. 80 phones of 8 layers upload together, so a
holder's part of their envelopes needs about 18 s of its link. The round may be late, and must be published.
--control has links a hundred times as fast.

About 2.5 minutes.
"""

import asyncio
import contextlib

from tests.known_issues.rigs.history import (
    MASKED,
    Cluster,
    Profile,
    SlowLink,
    delta,
    fate,
    main,
    need,
    now,
    say,
)

PHONES, LAYERS, LINK_S = 80, 8, 18


async def case(folder, control):
    async with Cluster(folder, holders=3) as cluster, contextlib.AsyncExitStack() as stack:
        links = {
            name: await stack.enter_async_context(SlowLink(seat.url, 1e9))
            for name, seat in cluster.seats.items()
        }
        await cluster.load(MASKED | {"goal": PHONES, "deadline_s": 600, "phone_s": 120}, layers=LAYERS)
        for name, link in links.items():
            await cluster.command("holders", "add", name, link.url, *cluster.pins[name])
        need(await cluster.invites(), "round 1 invited nobody")

        async def prepare(number):
            client = await stack.enter_async_context(cluster.phone("ab"[number % 2]))
            invitation = await asyncio.wait_for(client.invitation(Profile(budget=LAYERS)), 40)
            return (
                client,
                invitation,
                await client.encode(invitation, {at: delta(number, at) for at in range(LAYERS)}, 50),
            )

        ready = await asyncio.gather(*map(prepare, range(PHONES)))
        each = sum(len(body) - LAYERS * 64 * 64 for *_, body in ready) // len(links)
        for link in links.values():
            link.rate, link.sent = each / LINK_S * (100 if control else 1), 0
        receipts = await asyncio.gather(
            *(client.upload(invitation, body) for client, invitation, body in ready)
        )
        say(
            f"{len(receipts)} receipts. Each holder needs {each:,} bytes, and its link carries {link.rate:,.0f} a second"
        )
        began = now()
        found = await cluster.published(receipts[0].round, 120)
        sent = (
            f"The links carried {[link.sent for link in links.values()]} bytes, and each holder needs {each}"
        )
        if found:
            return not found.round.layers[0].applied, f"after {now() - began:.0f} s, {fate(found)}. {sent}"
        return (
            True,
            f"the envelopes need {LINK_S} s of a link, and the round is still not published after 120 s. {sent}. {await cluster.words()}",
        )


main(case)
