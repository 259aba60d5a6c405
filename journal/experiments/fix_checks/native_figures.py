"""Native and Python phones report in masked rounds. Arguments: the holders, and then any settings.

Each round's figures and dropped buckets are printed. The last round closes with as few holders as it can.
"""

import asyncio
import sys

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.local import LocalCluster, Placement
from layerfold.masks import vouchers
from layerfold.masks.committee import Thresholds
from tests.known_issues.rigs import clients
from tests.known_issues.rigs.clients import Phone, require, run, say

HOLDERS, SETTINGS = int(sys.argv[1]), sys.argv[2:]
WORDED = [text | {"word_lengths": [1] * len(text["tokens"])} for text in clients.TEXTS]


class Rig(clients.Rig):
    def __init__(self, folder):
        small = {f"holder-{n}": Placement(settings={"least_phones": 3}) for n in range(HOLDERS)}
        given = folder / "cluster", 1, 1, ("acme",), "sqlite", {"commit_interval_s": 0.05, "poll_s": 0.2}
        LocalCluster.__init__(self, *given, holders=HOLDERS, placements=small)
        self.folder, self.root_key = folder, None

    def phone(self, name, texts):
        if not HOLDERS:
            return Phone(self, name, texts=texts, budget=4)
        key = Ed25519PrivateKey.generate()
        own = {"holders": [[holder, seat.keys[0]] for holder, seat in self.seats.items()], "least_phones": 3}
        own["voucher"] = vouchers.sign(self.maker_keys["acme"], "acme", name, key.public_key())
        return Phone(self, name, phone_key=key.private_bytes_raw().hex(), texts=texts, budget=4, **own)


async def case(folder):
    async with Rig(folder) as rig:
        usual = (
            "goal=7",
            "quorum=3",
            *("masks.bits=16", "masks.least_phones=3") * bool(HOLDERS),
            "return_rate=0.02",
        )
        await rig.add(
            None,
            *usual,
            "recipe.steps=2",
            "recipe.rate=0.001",
            *SETTINGS,
            blocks=1,
            words=["w0", "w1", *("a" * n for n in range(1, 199))],
        )
        await rig.kit()
        for number in 2, 3, 4:
            if number == 3:
                await rig.command("compare", 1 + bool(HOLDERS), "--against", 0)
            if number == 4:
                for node in rig.holders[Thresholds.of(HOLDERS).votes :]:
                    await node.kill()
            phones = [rig.phone(f"p{number}-{n}", WORDED if n < 4 else clients.TEXTS) for n in range(7)]
            done = await asyncio.gather(*(one.turn() for one in phones))
            require(all(one.status == "ok" for one in done), "a phone failed")
            while (await rig.operator.version()).version < done[0].receipt["round"]:
                await asyncio.sleep(0.2)
            say([(one.opened, one.dropped) for one in (await rig.operator.manifest()).round.layers])
        for words in ["scores"], ["compare"]:
            say((await rig.command(*words, "--json")).out)
    return "no bucket should be dropped, and all seven phones should count"


run(case)
