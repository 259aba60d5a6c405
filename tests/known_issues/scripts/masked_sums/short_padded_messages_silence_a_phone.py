"""An app pads short messages, each of which ends in a full stop and an end token. All its text is new.

Its first messages have eight words, and later ones two to five. Needs `make phone` and the `kit` extra. Both
clients must go on training. `--control` leaves out both tokens.
"""

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, brief, gpt2, main, need, running, say

try:
    from layerfold.client.used_text import unused
except ImportError:  # Release 0.5.0 uses any text.
    unused = None


def batches(rng, turn):
    made = np.zeros((4, 1, 32), int)
    for row in made.reshape(-1, 32):
        words = [*rng.integers(3, 512, rng.integers(2, 6) if turn else 8), *([] if CONTROL else [1, 2])]
        row[: len(words)] = words
    return made


async def case(folder):
    gpt2(folder / "model")
    rng, turns, kept = np.random.default_rng(0), [], []
    async with running(folder, holders=1) as rig:
        await rig.init(folder / "model", "masks.bits=16", "goal=10", "quorum=10")
        await rig.for_native_phones()
        await rig.run("kit")
        for turn in range(3):
            await rig.run("end-round")
            async with rig.client("python", masking={"turns_file": folder / "turns"}) as client:
                invitation = await rig.invited(client)
                kept.append(len(unused(client.masking, invitation, batches(rng, turn))) if unused else 4)
            (folder / "native" / "notes").unlink(missing_ok=True)  # It would wait for its next check-in.
            turns.append((got := await rig.native("native", batches=batches(rng, turn).tolist()))["status"])
            say(brief(got), kept)
    need(turns[0] == "ok", turns)
    if "no_text" in turns or sum(kept[1:]) < 6:
        return f"with only new text, the library's turns were {turns}, and Python kept {kept} of 4 batches"


main(case)
