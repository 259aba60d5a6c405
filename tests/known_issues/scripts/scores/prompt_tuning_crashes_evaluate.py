"""`init` takes a prompt-tuning adapter, and `evaluate` then ends in a traceback.

The control is a prefix-tuning adapter, whose logits have no extra places. Needs transformers and peft.
"""

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, tiny, word_tokenizer


async def case(folder):
    import peft
    import torch
    import transformers

    tokenizer, words = word_tokenizer()
    saved(folder / "base", tiny(len(tokenizer), initializer_range=0.15), tokenizer)
    kind = peft.PrefixTuningConfig if CONTROL else peft.PromptTuningConfig
    base = transformers.AutoModelForCausalLM.from_pretrained(folder / "base")
    module = peft.get_peft_model(base, kind(task_type="CAUSAL_LM", num_virtual_tokens=8)).eval()
    adapter, text = saved(folder / "adapter", module, tokenizer), " ".join(words)
    ids = torch.tensor([*tokenizer(text).input_ids, 0])
    wanted = float(
        torch.nn.functional.cross_entropy(module(input_ids=ids[None]).logits[0, -len(ids) : -1], ids[1:])
    )
    async with Rig(folder) as rig:
        done = await rig.init(adapter, check=False)
        if "--layers" in done.why:  # As the refusal advises.
            done = await rig.init(adapter, options=("--layers", "prompt_embeddings"), check=False)
        if not done.status:
            done = await rig.evaluate(text, check=False)
    if done.crashed:
        raise Bug(f"`init` took the adapter, and `evaluate` crashed: {done.why}")
    if done.refused:
        return f"refused: {done.why}"
    if abs((loss := done.json["overall"]["loss"]) - wanted) > 1e-3:
        raise Bug(f"`evaluate` gives {loss:.4f}, and PEFT {wanted:.4f}")
    return f"`evaluate` and PEFT both give {loss:.4f}"


run(case)
