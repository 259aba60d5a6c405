"""A model with LongRoPE, as Phi-3.5 and Phi-4-mini have, gets no kit: `kit` shows an assertion inside
PyTorch.

benchmarks/results/phone_architectures.json lists `phi3` as right. The control has plain RoPE. A refusal that
names the cause passes. Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, tiny, word_tokenizer

ROPE = {"rope_type": "longrope", "rope_theta": 1e4, "short_factor": [1.0] * 8, "long_factor": [4.0] * 8}
LONG = {"max_position_embeddings": 131_072, "original_max_position_embeddings": 4096, "rope_parameters": ROPE}


async def case(folder):
    tokenizer, _ = word_tokenizer()
    async with Rig(folder) as rig:
        await rig.init(
            saved(folder / "model", tiny(len(tokenizer), "phi3", **{} if CONTROL else LONG), tokenizer)
        )
        made = await rig.cli("kit", check=CONTROL)
        if made.refused and "rope" in made.err.lower() and "INTERNAL ASSERT" not in made.err:
            return f"refused: {made.why}"
        if made.status:
            raise Bug(f"at a window of 128, far below where LongRoPE changes: {made.why[:230]}")
        turn = await rig.native(batches=[[[*range(2, 40)]]])
    assert turn["status"] == "ok", turn
    return "a phone trained from the kit"


run(case)
