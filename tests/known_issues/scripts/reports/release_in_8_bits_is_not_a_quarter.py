"""The manual and `release --help` say that a release in 8 bits has about a quarter of the bytes.

Only the layers shrink. This model has distilgpt2's share of embeddings. The control's has almost none. Words
that name the layers, or what is frozen, also pass. Needs `make phone` and transformers.
"""

import os
import re
from pathlib import Path

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, tiny


def claims():
    lines = [
        *Path("docs/models.md").read_text().splitlines(),
        *Path("docs/reference/commands.md").read_text().splitlines(),
    ]
    said = [line for line in lines if re.search(r"int8.*(quarter|27%) of (the|its) bytes", line)]
    return [line for line in said if not re.search(r"layers|blocks|frozen|embedding", line)]


async def case(folder):
    model, sizes = tiny(16 if CONTROL else 6500, "gpt2", hidden_size=256, max_position_embeddings=32), []
    async with Rig(folder) as rig:
        await rig.init(saved(folder / "model", model))
        for precision in ("average", "int8"):
            await rig.cli("release", 0, "--precision", precision, "--yes")
            sizes.append(sum(map(os.path.getsize, (await rig.native("release"))["files"].values())))
    told = f"a phone fetched {sizes[1] / 1e6:.1f} MB in 8 bits, {sizes[1] / sizes[0]:.0%} of the {sizes[0] / 1e6:.1f} in float32"
    if sizes[1] / sizes[0] > 0.4 and claims():
        raise Bug(f"{told}, and {len(claims())} lines of the manual promise a quarter")
    return told


run(case)
