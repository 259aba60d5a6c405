"""Phones with the library never score a comparison in 8 bits, so such a release cannot be judged.

Needs `make phone`, and the `kit` extra. The control compares in bfloat16.
"""

import random

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, say, tiny, word_tokenizer

PRECISION, PHONES = "bfloat16" if CONTROL else "int8", 6


async def case(folder):
    tokenizer, _ = word_tokenizer()
    model = saved(folder / "model", tiny(len(tokenizer), hidden_size=128, intermediate_size=256), tokenizer)

    def batches():
        return [[[random.randrange(2, len(tokenizer)) for _ in range(40)]] for _ in range(2)]

    async def one_round(number):
        for _ in range(PHONES):
            turn = await rig.native(batches=batches(), held_out=batches())
            assert turn["status"] == "ok", turn
        await rig.published(number)

    async with Rig(folder) as rig:
        await rig.init(model, "quorum=2", phones=PHONES)
        await rig.cli("kit")
        await one_round(1)
        asked = await rig.cli("compare", 1, "--against", 0, "--precision", PRECISION, check=False)
        if asked.refused and not CONTROL:
            return f"`compare` refused: {asked.why}"
        for number in (2, 3):
            await one_round(number)
        say(told := (await rig.cli("compare")).out)
        makers = (await rig.cli("compare", "--json")).json["makers"]
    if "acme" not in makers:
        raise Bug(
            f"{2 * PHONES} phones with held-out text took turns, and none compared in {PRECISION}: {told}"
        )
    return f"the phones compared in {PRECISION}: {makers['acme']!s:.150}"


run(case)
