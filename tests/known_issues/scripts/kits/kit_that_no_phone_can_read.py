"""`layerfold kit` checks and publishes a Mamba's kit that the library of the same release always refuses.

The window is 40 only so that the export is quick. The control has the window of 12 with which
benchmarks/phone_architectures.py lists Mamba as right. A refusal by `kit` passes. Needs `make phone` and the
`kit` extra.
"""

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, say, tiny, word_tokenizer


async def case(folder):
    tokenizer, _ = word_tokenizer()
    model = saved(
        folder / "model", tiny(len(tokenizer), "mamba", hidden_size=192, intermediate_size=384), tokenizer
    )
    async with Rig(folder) as rig:
        await rig.init(model, f"recipe.window={12 if CONTROL else 40}")
        made = await rig.cli("kit", "--json", check=CONTROL)
        if made.refused:
            return f"`kit` refused: {made.why}"
        say(made.json)
        turn = await rig.native(texts=[{"name": str(n), "tokens": [*range(2, 60), 0]} for n in range(10)])
    told = f"`kit` published {made.json['size_bytes'] / 1e6:.0f} MB, and the turn is {turn['status']}"
    if turn["status"] in ("unusable", "runtime"):
        raise Bug(f"{told}: {turn['message'].partition(' ')[2]}")
    assert turn["status"] == "ok", turn
    return told


run(case)
