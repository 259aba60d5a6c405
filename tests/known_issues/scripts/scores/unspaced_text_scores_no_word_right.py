"""Chinese text is to be left out of the scores for words. One unknown emoji in it gives 0% instead.

That 0% then halves the overall figure. The control has no emoji. Needs transformers.
"""

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, say, teach, tiny

WORDS, SIGNS = ["see", "you", "at", "home"], "我们明天在家见"


async def case(folder):
    import tokenizers
    import transformers

    pieces = "<end>", "<unk>", "▁", *(f"▁{word}" for word in WORDS), *SIGNS
    core = tokenizers.Tokenizer(tokenizers.models.Unigram([(each, -1.0) for each in pieces], 1))
    core.pre_tokenizer, core.decoder = tokenizers.pre_tokenizers.Metaspace(), tokenizers.decoders.Metaspace()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=core, eos_token="<end>", unk_token="<unk>"
    )
    english, chinese = " ".join(WORDS * 250), SIGNS * 140
    module = teach(tiny(len(tokenizer)), tokenizer(f"{english} {chinese}").input_ids, steps=100)
    typed = chinese if CONTROL else f"{chinese[:490]}🙂{chinese[490:]}"
    async with Rig(folder, makers=["acme", "bolt"]) as rig:
        await rig.init(saved(folder / "model", module, tokenizer))
        say(found := (await rig.evaluate({"acme": english, "bolt": typed})).json)
    own, overall = found["makers"]["bolt"], found["overall"]
    if own.get("word_top3") is not None and own["word_top3"] < 0.5:
        raise Bug(
            f"on {len(typed)} Chinese signs with one emoji, Top 1 is {own['top1']:.1%} and Word 3 is "
            f"{own['word_top3']:.1%}. English has {found['makers']['acme']['word_top3']:.1%}, and the overall "
            f"Word 3 is {overall.get('word_top3')}"
        )
    return f"Chinese has Top 1 of {own['top1']:.1%}, and Word 3 of {own.get('word_top3')}"


run(case)
