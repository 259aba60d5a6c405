"""With masks and no budget, the length of an upload shows whether the phone has held-out text, and whether
that has whole words.

Trigger: three phones send the same layer, with no score, a score of tokens, and one of words too. `--control`
gives all the same kind.
"""

import contextlib

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, Front, LayerfoldError, main, need, plain_model, running

from layerfold.protocol.scores import BASE, Score


async def case(folder):
    kinds = [None, Score(4.0, 0.2, 0.4), Score(4.0, 0.2, 0.4, 0.1, 0.3)]
    async with running(folder) as rig, Front(rig) as front:
        await rig.init(plain_model(folder / "model.safetensors"), "masks.bits=8", "goal=20")
        for n, kind in enumerate(kinds):
            with contextlib.suppress(LayerfoldError):
                await rig.send(
                    f"p{n}",
                    np.full(4096, 0.01, "f4"),
                    scores={BASE: kinds[2] if CONTROL else kind},
                    url=front.url,
                )
    sizes = list(map(len, front.bodies))
    need(len(sizes) == 3, f"{len(sizes)} uploads")
    if len(set(sizes)) > 1:
        return f"with no held-out text, with no whole word, and with words, the uploads have {sizes} bytes"


main(case)
