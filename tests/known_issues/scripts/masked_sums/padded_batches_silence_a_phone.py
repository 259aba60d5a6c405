"""A Python app pads its batches, and passes them through `unused`, as docs/masks.md asks.

Every round it has only new messages, of 20 tokens padded to 32. With `--control` they have 32 tokens.
"""

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, main, need, plain_model, running, say

from layerfold.client.used_text import unused


async def case(folder):
    rng, kept = np.random.default_rng(0), []
    async with running(folder, holders=3) as rig:
        await rig.init(plain_model(folder / "model.safetensors"), "masks.bits=16", "goal=10", "quorum=10")
        for number in 1, 2, 3:
            counts = []
            for n in range(10):
                batches = rng.integers(1, 512, (4, 2, 32))
                batches[..., 32 if CONTROL else 20 :] = 0
                async with rig.client(f"p{n}", masking={"turns_file": folder / f"p{n}"}) as client:
                    invitation = await rig.invited(client)
                    counts.append(len(new := unused(client.masking, invitation, batches)))
                    if new:
                        await client.submit(invitation, {0: rng.normal(0, 1e-3, 4096).astype("f4")}, len(new))
            say(f"round {invitation.round}: of 4 new batches, each phone may use", counts)
            kept.append(sum(counts))
            if not await rig.published(number, 10):
                need(number > 1, "the first round did not close")
                return f"of 40 new batches a round, phones may use {kept}. Round {number} stays open"


main(case)
