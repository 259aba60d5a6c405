"""An app that gives the library only its texts, as the manual's Android job does, scores unknown words as
right.

Its text has no word that the vocabulary knows. The control also passes the tokens' kinds, which docs/phone.md
never mentions. A kit that brings them passes. So does sending no score, or a manual that asks for them. Needs
`make phone` and the `kit` extra.
"""

import random
from pathlib import Path

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, teach, tiny, word_tokenizer

PHONES = 4


async def case(folder):
    random.seed(0)
    tokenizer, words = word_tokenizer()

    def foreign(count):
        return " ".join("".join(random.choices("абвгдежзик", k=5)) for _ in range(count))

    mixed = " ".join(f"{' '.join(random.choices(words, k=80))} {foreign(20)}" for _ in range(50))
    module = teach(tiny(len(tokenizer)), tokenizer(mixed).input_ids, 100)
    is_in_manual = "tokenKinds" in Path("docs/phone.md").read_text()
    told = {"vocabulary": {"kinds": [0, 1]}} if CONTROL or is_in_manual else {}
    async with Rig(folder) as rig:
        await rig.init(saved(folder / "model", module, tokenizer), phones=PHONES)
        await rig.cli("kit")
        central = (await rig.evaluate(foreign(500))).json["overall"]
        for _ in range(PHONES):
            texts = [{"name": str(n), "tokens": [*tokenizer(foreign(20)).input_ids, 0]} for n in range(200)]
            turn = await rig.native(texts=texts, **told)
            if turn["status"] == "bad_argument" and not CONTROL:
                return f"refused: {turn['message']}"
            assert turn["status"] == "ok", turn
        await rig.published(1)
        shown = await rig.cli("scores", "--maker", "acme", "--json", check=CONTROL)
    if shown.refused or not shown.json:
        return "the phones sent no score"
    loss, top1 = (shown.json[0]["figures"][name]["mean"] for name in ("loss", "top1"))
    line = (
        f"on unknown words, phones give a loss of {loss:.2f} and Top 1 of {top1:.0%}, and `evaluate` "
        f"{central['loss']:.2f} and {central['top1']:.0%}"
    )
    if top1 > 0.3:
        raise Bug(line)
    return line


run(case)
