"""A kit holds the checkpoint's buffers as constants, so after `adopt` native phones train another model.

Two checkpoints of one small mixture of experts differ in their routers' biases, which are stored buffers. The
operator adopts the second. Under `mean`, with one phone, the next version must be that phone's SGD step. The
control runs `layerfold kit` again after the adoption. Needs `make phone`.
"""

import numpy as np
import torch
import transformers
from tests.known_issues.rigs.clients import CONTROL, Bug, Phone, Rig, require, run, say

from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.protocol.weights import join

TOKENS, RATE = [[(7 * n * n + 3) % 200 for n in range(16)]], 0.001
SETTINGS = "learning.optimiser=mean", "recipe.wire=float32", "recipe.precision=float32", f"recipe.rate={RATE}"


def checkpoint(path, seed):
    torch.manual_seed(seed)
    sizes = dict(vocab_size=200, hidden_size=32, intermediate_size=32, moe_intermediate_size=16, head_dim=16)
    sizes |= dict(num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2, initializer_range=0.1)
    sizes |= dict(n_routed_experts=8, num_experts_per_tok=2, first_k_dense_replace=0)
    module = transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(**sizes))
    for name, buffer in module.named_buffers():
        if name.endswith("e_score_correction_bias"):
            buffer.normal_(0, 0.1)
    module.save_pretrained(path)
    return path


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, *SETTINGS, path=checkpoint(folder / "old", 0))
        await rig.kit()
        await rig.add("newer", *SETTINGS, path=checkpoint(folder / "new", 1))
        done = await rig.command("adopt", "newer:0", "--name", "default", "--yes")
        told = done.out + done.errors + (await rig.command("status")).out
        say("lines about the kit:", [line for line in told.splitlines() if "kit" in line.lower()])
        if CONTROL:
            await rig.kit("default")
        turn = await Phone(rig, texts=[], batches=[TOKENS], budget=3).turn()
        require(turn.status == "ok", turn.message)
        async with rig.client() as client:
            while (await client.latest()).version < (number := turn.receipt["round"]):
                pass
            before, after = [await client.download(await client.version(n)) for n in (number - 1, number)]
    module, layout = transformers.AutoModelForCausalLM.from_pretrained(folder / "new"), before.manifest.layout
    trainer = Trainer(module, layout, next_token_loss(module), rate=RATE)
    trainer.load(before.tensors)
    errors = []
    for index, wanted in trainer.train([torch.tensor(TOKENS)], range(3)).items():
        step = join(layout.layers[index], after.tensors) - join(layout.layers[index], before.tensors)
        errors.append(float(np.linalg.norm(step - wanted) / np.linalg.norm(wanted)))
    words = f"version {number}'s steps are {', '.join(f'{x:.2%}' for x in errors)} from SGD on its base"
    if max(errors) > 0.03:
        raise Bug(words)
    return words


if __name__ == "__main__":
    run(case)
