"""If a module is cast after its `Trainer` was made, `load` no longer reaches its buffers, and says nothing.

The module has a batch norm, whose running statistics are frozen. The control casts it first.
"""

import torch
from tests.known_issues.rigs.clients import CONTROL, Bug, Rig, run
from safetensors.torch import save_file
from torch import nn

from layerfold.client.training import Trainer
from layerfold.protocol.messages import Profile


def network():
    blocks = [nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Tanh()) for _ in range(3)]
    return nn.ModuleDict({"layers": nn.Sequential(*blocks)}).eval()


async def case(folder):
    torch.manual_seed(0)
    trained = network().train()
    for _ in range(50):
        trained.layers(3 + 2 * torch.randn(64, 16))
    save_file(trained.state_dict(), folder / "model.safetensors")
    async with Rig(folder) as rig:
        await rig.add(path=folder / "model.safetensors")
        async with rig.client() as client:
            answer = await client.invitation(Profile(3))
            model, module = await client.download(answer), network().bfloat16() if CONTROL else network()
            trainer = Trainer(module, model.manifest.layout, lambda x: module.layers(x).square().mean())
            module.bfloat16()
            trainer.load(model.tensors)
            batch = 3 + 2 * torch.randn(64, 16)
            await client.submit(answer, trainer.follow(answer, Profile(3), [batch.bfloat16()]), 1)
    wanted = trained.eval().layers(batch).detach()
    error = (module.layers(batch.bfloat16()) - wanted).norm() / wanted.norm()
    words = f"the loaded module's outputs are {error:.1%} from the version's"
    if error > 0.05:
        raise Bug(f"{words}, and its update was counted")
    return words


run(case)
