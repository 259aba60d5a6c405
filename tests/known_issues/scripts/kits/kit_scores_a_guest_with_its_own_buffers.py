"""Native phones score another model's version with the stored buffers of their own, which the kit holds.

The other model has learnt the text. The control gives both the same routers' biases. Needs `make phone`.
"""

import json

import torch
import transformers
from kit_keeps_old_buffers_after_adopt import TOKENS, checkpoint
from tests.known_issues.rigs.clients import CONTROL, Bug, Front, Phone, Rig, is_upload, require, run

from layerfold.client.training_loss import next_token_loss


async def case(folder):
    module = transformers.AutoModelForCausalLM.from_pretrained(checkpoint(folder / "start", int(not CONTROL)))
    optimiser, loss = torch.optim.Adam(module.parameters(), 0.003), next_token_loss(module)
    for _ in range(20):
        optimiser.zero_grad()
        loss(torch.tensor(TOKENS)).backward()
        optimiser.step()
    module.save_pretrained(folder / "new")
    wanted, metadata = loss(torch.tensor(TOKENS)).item(), {}

    async def hook(request, forward):
        if is_upload(request):
            body = await request.read()
            metadata.update(json.loads(body[8 : 8 + int.from_bytes(body[:8], "little")])["__metadata__"])
        return await forward()

    async with Rig(folder) as rig, Front() as front:
        await rig.add(path=checkpoint(folder / "old", 0))
        await rig.kit()
        await rig.add("newer", path=folder / "new")
        await rig.command("compare", "newer:0", "--against", "0", "--name", "default")
        await rig.until_compared()
        front.target, front.hook = rig.urls[0], hook
        turn = await Phone(rig, urls=[front.url], texts=[], batches=[TOKENS], held_out=[TOKENS]).turn()
        require(turn.status == "ok", turn.message)
    (score,) = (text for key, text in metadata.items() if key.startswith("score.") and key != "score.0")
    words = f"the phone gave a loss of {(got := float(score.split()[0])):.3f}, and it has {wanted:.3f}"
    if abs(got - wanted) > 0.02:
        raise Bug(words)
    return words


run(case)
