"""An adapter with `init_lora_weights="pissa_niter_4"` changes its base at random each time that it is built.

So `evaluate` gives one version another loss on each run, and so would each phone and each kit. The control
has "pissa", which draws nothing. A refusal by `init` or `evaluate` passes. Needs transformers and peft.
"""

import random

from tests.known_issues.rigs.public import CONTROL, Bug, Rig, run, saved, teach, tiny, word_tokenizer

METHOD = "pissa" if CONTROL else "pissa_niter_4"


async def case(folder):
    import peft
    import transformers

    random.seed(0)
    tokenizer, words = word_tokenizer()
    text = " ".join(random.choices(words, k=200))
    saved(folder / "base", tiny(len(tokenizer), initializer_range=0.1), tokenizer)
    config = peft.LoraConfig(task_type="CAUSAL_LM", target_modules="all-linear", init_lora_weights=METHOD)
    module = peft.get_peft_model(transformers.AutoModelForCausalLM.from_pretrained(folder / "base"), config)
    adapter, losses = saved(folder / "adapter", teach(module, tokenizer(text).input_ids, 100), tokenizer), []
    async with Rig(folder) as rig:
        for name in ("one", "two", "three"):
            done = await rig.init(adapter, options=("--name", name), check=CONTROL or name != "one")
            done = done if done.status else await rig.evaluate(text, "--name", name, check=CONTROL)
            if done.refused:
                return f"refused: {done.why}"
            losses.append(done.json["overall"]["loss"])
    told = f"the same weights and text have losses of {', '.join(f'{each:.3f}' for each in losses)}"
    if max(losses) - min(losses) > 0.002:
        raise Bug(f"{told}. The watch on the loss warns from 0.01")
    return told


run(case)
