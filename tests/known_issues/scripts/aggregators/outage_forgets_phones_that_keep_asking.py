"""Takes about two minutes.

A body that reached an aggregator before closing began is counted. If the server gave it up, the close waits
12 x flush_s for its phone, or 4 x flush_s once the phone stops asking.

Eight phones send whole bodies as two of three storage nodes freeze, and go on asking that aggregator, as the
client does. The nodes thaw a minute later, past the deadline. --control thaws them after 14 s, also past it.
"""

import asyncio
import itertools

from tests.known_issues.rigs import core as rig
from tests.known_issues.rigs.core import LayerfoldError, Profile, Timeouts, need, now, say, tokens

PHONES, DEADLINE_S = 8, 20


class Tap:
    """A TCP proxy that notes when a phone's bytes pass."""

    def __init__(self, url):
        self.port, self.sent, self.whole_at, self.asked_at = rig.port_of(url), 0, None, []

    async def start(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        return f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def pump(self, reader, writer, is_up):
        try:
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()
                self.sent += len(data) * is_up
                if self.sent > 4 * 128 * 128:
                    self.whole_at = self.whole_at or now()
                if data.startswith(b"GET /v1/updates/"):
                    self.asked_at.append(now())
        finally:
            writer.close()

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
        both = self.pump(reader, far_writer, True), self.pump(far_reader, writer, False)
        await asyncio.gather(*both, return_exceptions=True)


async def case(folder, control):
    async with rig.Cluster(folder, holders=0, aggregators=1, storage=3) as cluster:
        await cluster.load(
            rig.ROUNDS | {"goal": 40, "quorum": 2, "deadline_s": DEADLINE_S, "recipe.wire": "float32"}
        )
        need(len(await cluster.fill("ab", 1, masked=False)) == 2, "no quorum")
        phones = []
        for at in range(PHONES):
            tap = Tap(cluster.urls[0])
            token = tokens.sign(
                cluster.maker_keys[maker := "ab"[at % 2]], "phone", maker=maker, subject=f"q{at}"
            )
            client = rig.Client([await tap.start()], token, timeouts=Timeouts())
            invitation = await client.invitation(Profile(budget=1))
            due_at = now() + invitation.deadline_s
            phones.append(
                (tap, client, invitation, await client.encode(invitation, {0: rig.delta(at, 0)}, 50))
            )
        need(invitation.round == 1 and due_at - now() > 4, "the phones came too late")
        await asyncio.sleep(due_at - now() - 3)

        async def upload(tap, client, invitation, body):
            async with client:
                try:
                    await client.upload(invitation, body)
                except LayerfoldError as error:
                    return getattr(getattr(error, "reason", None), "value", repr(error))
                return "counted"

        for node in cluster.storage[1:]:
            node.pause()
        began, uploads = now(), asyncio.gather(*(upload(*one) for one in phones))
        await asyncio.sleep(14 if control else 60)
        for node in cluster.storage[1:]:
            node.resume()
        thawed, outcomes, left_out = now(), await uploads, 0
        manifest = need(await cluster.published(1, 90), "no version")
        for (tap, *_), outcome in zip(phones, outcomes, strict=True):
            need(tap.whole_at and tap.whole_at < began + 3, "a body was not sent")
            times = [tap.whole_at, *tap.asked_at]
            gap = max((b - a for a, b in itertools.pairwise(times)), default=0)
            say(f"{outcome}: asked {len(tap.asked_at)} times, at most {gap:.1f} s apart")
            left_out += outcome == "stale" and gap < 20
        words = f"{left_out} of {PHONES} phones whose bodies had arrived, and that kept asking, are stale."
        return (
            left_out,
            f"{words} Version 1 has {manifest.round.phones} phones, {now() - thawed:.0f} s after the thaw",
        )


rig.main(case)
