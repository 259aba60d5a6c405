"""A tokenizer that puts a space before every text, as the files of Llama 2 do, gets no scores for words.

The control gives the same tokens for the same text, by the newer way of writing that rule. Needs
transformers.
"""

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, say, teach, tiny

TEXT = " ".join(["see you at home after work"] * 150)


def tokenizer_of(is_newer):
    import transformers
    from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers, trainers

    core = Tokenizer(models.BPE(unk_token="<unk>", fuse_unk=True))
    core.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first")
    core.train_from_iterator(
        [TEXT], trainers.BpeTrainer(special_tokens=["</s>", "<unk>"], show_progress=False)
    )
    core.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.Fuse(), decoders.Strip(" ", 1, 0)])
    if not is_newer:
        core.pre_tokenizer = None
        core.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core, eos_token="</s>", unk_token="<unk>")


async def case(folder):
    tokenizer = tokenizer_of(CONTROL)
    assert tokenizer.tokenize(TEXT) == tokenizer_of(not CONTROL).tokenize(TEXT)
    module = teach(tiny(len(tokenizer)), tokenizer(TEXT).input_ids, steps=60)
    async with Rig(folder) as rig:
        await rig.init(saved(folder / "model", module, tokenizer))
        say(score := (await rig.evaluate(TEXT)).json["overall"])
    if score.get("word_top1") is None:
        raise Bug(f"900 English words have Top 1 of {score['top1']:.0%}, and no Word 1 or Word 3")
    return f"Word 1 is {score['word_top1']:.0%}, and Word 3 is {score['word_top3']:.0%}"


run(case)
