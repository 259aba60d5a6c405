"""`evaluate` counts the letters before an apostrophe as a whole word, and never scores the rest.

Needs: unshare, ip, torch and transformers. It downloads nothing. About half a minute. Scores.md: Word 1 and
Word 3 are "for whole words, as a keyboard suggests them". Trigger: every word of the text is "l'" and one of
200 nouns, drawn evenly at random, as in French. No model can suggest the right word more than once in 200
times. `--control` has the letter "z" in place of the apostrophe.
"""

import itertools
import random

from tests.known_issues.rigs.learning import CONTROL, MAKERS, QUICK, SetupFailed, finish, pairs, running

JOINT = "z" if CONTROL else "'"
NOUNS = ["".join(each) for each in itertools.product("aeiou", "bcdfgmnp", "aeiou")]


def write_model(folder):
    """A tiny GPT-2 that has learnt all that there is to learn: " l", then the joint, then any noun."""
    import torch
    import transformers
    from tokenizers import Tokenizer, decoders, models, pre_tokenizers

    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    pieces = ["<unk>", "</s>", "▁l", JOINT, *NOUNS, "▁"]
    core = Tokenizer(models.Unigram([(piece, -1.0) for piece in pieces], 0))
    core.pre_tokenizer, core.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=core, unk_token="<unk>", eos_token="</s>"
    ).save_pretrained(folder)
    torch.manual_seed(0)
    sizes = {"n_positions": 48, "n_embd": 32, "n_layer": 2, "n_head": 2, "bos_token_id": 1, "eos_token_id": 1}
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=len(pieces), **sizes))
    optimiser = torch.optim.Adam(model.parameters(), 5e-3)
    for step in range(150):
        tokens = torch.tensor([core.encode(words(17)).ids[row % 3 :][:48] for row in range(6)])
        optimiser.zero_grad()
        model(tokens, labels=tokens).loss.backward()
        optimiser.step()
    model.save_pretrained(folder)


def words(count):
    return " ".join(f"l{JOINT}{random.choice(NOUNS)}" for _ in range(count))


async def case():
    random.seed(1)
    async with running() as rig:
        write_model(rig.folder / "model")
        (rig.folder / "text").mkdir()
        for maker in MAKERS:
            (rig.folder / "text" / f"{maker}.txt").write_text(words(1000))
        await rig.command("init", "model", *pairs(QUICK | {"goal": 18, "quorum": 4}))
        await rig.cluster.ready()
        overall = (await rig.json("evaluate", "--text", "text", "--once"))["overall"]
        if overall["top1"] < 0.6:
            raise SetupFailed(f"the model did not learn the text: {overall}")
        one, three = overall.get("word_top1") or 0, overall.get("word_top3") or 0
        # A fix may take "l'" and the noun for two words, as some keyboards do. Half of those can be foreseen.
        return one > 0.6, (
            f"`evaluate` gives Word 1 {one:.1%} and Word 3 {three:.1%}, where chance allows 0.5% and 1.5% "
            "(or 50.3% and 50.8%, if each half were a word)"
        )


finish(case)
