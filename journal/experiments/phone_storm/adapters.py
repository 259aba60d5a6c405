"""Trains adapters with the phone library on a real cluster, and holds each version against plain PyTorch.

Run it from the checkout with PYTHONPATH=. and any names from KINDS.
"""

import sys

import numpy as np
import peft
import torch
import transformers

from tests.known_issues.rigs.public import EXACT, Bug, Rig, run, saved, say, tiny, word_tokenizer

QV = {"target_modules": ["q_proj", "v_proj"], "task_type": "CAUSAL_LM"}
KINDS = {
    "lora": lambda: peft.LoraConfig(r=4, lora_alpha=32, lora_dropout=0.3, use_rslora=True, **QV),
    "dora": lambda: peft.LoraConfig(r=4, use_dora=True, **QV),
    "head": lambda: peft.LoraConfig(r=4, modules_to_save=["lm_head", "norm"], **QV),
    "bias": lambda: peft.LoraConfig(r=4, lora_bias=True, rank_pattern={"v_proj": 2}, **QV),
    "embedding": lambda: peft.LoraConfig(
        r=4, target_modules=["embed_tokens", "lm_head", "q_proj"], task_type="CAUSAL_LM"
    ),
    "tokens": lambda: peft.LoraConfig(r=4, trainable_token_indices=[5, 6, 7], **QV),
    "pissa": lambda: peft.LoraConfig(r=4, init_lora_weights="pissa", **QV),
    "olora": lambda: peft.LoraConfig(r=4, init_lora_weights="olora", **QV),
    "alora": lambda: peft.LoraConfig(r=4, alora_invocation_tokens=[5, 6, 7], **QV),
    "replicas": lambda: peft.LoraConfig(r=4, layer_replication=[[0, 2], [1, 2]], **QV),
    "vera": lambda: peft.VeraConfig(r=8, **QV),
    "ia3": lambda: peft.IA3Config(task_type="CAUSAL_LM"),
    "loha": lambda: peft.LoHaConfig(r=4, **QV),
    "prompt": lambda: peft.PromptTuningConfig(num_virtual_tokens=4, task_type="CAUSAL_LM"),
    "prefix": lambda: peft.PrefixTuningConfig(num_virtual_tokens=4, task_type="CAUSAL_LM"),
}


async def one(folder, kind):
    tokenizer, _ = word_tokenizer()
    base = saved(folder / "base", tiny(62), tokenizer)

    def plain():
        return transformers.AutoModelForCausalLM.from_pretrained(base)

    saved(folder / "v0", peft.get_peft_model(plain(), KINDS[kind]()))
    rng, worst = np.random.default_rng(0), 0
    async with Rig(folder) as rig:
        settings = *EXACT, "recipe.steps=3", "recipe.window=24", "recipe.importance=false"
        if (
            await rig.init(
                folder / "v0",
                *settings,
                options=("--layers", "prompt_embeddings") * (kind[:2] == "pr"),
                check=False,
            )
        ).status:
            return "refused by init"
        if (done := await rig.cli("kit", check=False)).status:
            return "CRASH" if done.crashed else "refused by kit"
        for version in 1, 2:
            batches = [rng.integers(62, size=(1, length)) for length in (24, 9, 2)]
            batches[0][0, 3:6] = 5, 6, 7
            got = await rig.native(batches=[each.tolist() for each in batches])
            if got["status"] != "ok":
                return f"FAILED {got['message']}"
            await rig.published(version)
            await rig.cli("export", folder / f"v{version}")
            old, new = (
                peft.PeftModel.from_pretrained(
                    plain(), folder / f"v{n}", is_trainable=kind[:2] != "pr"
                ).eval()
                for n in (version - 1, version)
            )
            old.prompt_encoder.requires_grad_() if kind[:2] == "pr" else None
            moving = {
                name: each
                for name, each in old.named_parameters()
                if each.requires_grad and not any(frozen in name for frozen in (".norm.", "embed_tokens"))
            }
            starts = {name: each.detach().clone() for name, each in moving.items()}
            optimiser = torch.optim.SGD(moving.values(), 0.01)
            for ids in map(torch.from_numpy, batches):
                optimiser.zero_grad()
                logits = old(input_ids=ids[:, :-1]).logits[0, 1 - ids.shape[1] :]
                if (loss := torch.nn.functional.cross_entropy(logits, ids[0, 1:])).requires_grad:
                    loss.backward()
                optimiser.step()
            ends = dict(new.named_parameters())
            wanted, found = (
                torch.cat([(each[name] - starts[name]).flatten() for name in moving])
                for each in (moving, ends)
            )
            worst = max(worst, error := float((wanted - found).norm() / wanted.norm()))
            say(kind, version, error, [name for name in moving if ends[name].equal(starts[name])][:4])
    return f"{'WRONG' if worst > 0.01 else 'right'} {worst:.1e}"


async def case(folder):
    found = {}
    for kind in sys.argv[1:] or KINDS:
        (folder / kind).mkdir()
        try:
            found[kind] = await one(folder / kind, kind)
        except Exception as error:
            found[kind] = f"no setup: {error!r:.300}"
        say("==", kind, found[kind])
    if any(each[0].isupper() for each in found.values()):
        raise Bug(found)
    return found


run(case)
