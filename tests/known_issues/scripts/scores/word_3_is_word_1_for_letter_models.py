"""With a vocabulary of letters, Word 3 is always Word 1, however sure the model is of three words.

Each word of the text is one of three, so any strip of three holds it. The control has the same text, and a
token for each word. Needs transformers. A fix may also give no figure for words.
"""

import random
import string

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, teach, tiny

WORDS = "yes", "no", "maybe"


def tokenizer_of(pieces):
    import tokenizers
    import transformers

    core = tokenizers.Tokenizer(
        tokenizers.models.Unigram([(each, -1.0) for each in ("<end>", "<unk>", *pieces)], 1)
    )
    core.pre_tokenizer, core.decoder = tokenizers.pre_tokenizers.Metaspace(), tokenizers.decoders.Metaspace()
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<end>", unk_token="<unk>")


def chance(module, context, word):
    import torch

    logs = module(input_ids=torch.tensor([context + word])).logits[0].log_softmax(-1).detach()
    return float(sum(logs[len(context) - 1 + n, token] for n, token in enumerate(word)).exp())


async def case(folder):
    random.seed(0)
    tokenizer = tokenizer_of(["▁", *string.ascii_lowercase, *(f"▁{word}" for word in WORDS if CONTROL)])
    ids = tokenizer(" ".join(random.choices(WORDS, k=20_000))).input_ids
    module = teach(tiny(len(tokenizer)), ids)
    context = tokenizer("no yes maybe no").input_ids
    chances = [chance(module, context, tokenizer(word).input_ids) for word in WORDS]
    assert min(chances) > 1 - sum(chances), f"the three words are not the model's likeliest: {chances}"
    async with Rig(folder) as rig:
        await rig.init(saved(folder / "model", module, tokenizer))
        score = (await rig.evaluate(" ".join(random.choices(WORDS, k=1000)))).json["overall"]
    if score.get("word_top3") is None:
        return "`evaluate` gives no figure for words"
    told = (
        f"the model gives the three words {sum(chances):.0%} together, and `evaluate` gives "
        f"Word 1 {score['word_top1']:.1%} and Word 3 {score['word_top3']:.1%}"
    )
    if score["word_top3"] < 0.8:
        raise Bug(told)
    return told


run(case)
