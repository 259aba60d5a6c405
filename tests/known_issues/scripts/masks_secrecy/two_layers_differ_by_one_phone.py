"""Holders judge each layer's bucket alone. Two buckets of one round that differ by one phone give that
phone's update.

Needs: PyTorch and transformers. Every server is unchanged, there is no proxy, and each phone trains once.
Trigger: the operator's model has three blocks that get the same gradient. Ten honest phones train all three.
One more, which reaches only the upper two, trains those. `--control` lets it reach all three.
"""

from tests.known_issues.rigs.secrecy import (
    CONTROL,
    MEAN,
    LayerfoldError,
    Profile,
    batches_of,
    cosine,
    gpt2,
    loss_of,
    main,
    refused,
    running,
    say,
)

from layerfold.client.training import Trainer


def alike(module):
    first, *others = module.transformer.h
    first.attn.c_proj.weight.zero_(), first.mlp.c_proj.weight.zero_()
    for block in others:
        block.load_state_dict(first.state_dict())


async def case(folder):
    module, updates = gpt2(folder / "model", 3, alike), []
    async with running(folder) as rig:
        await rig.init(
            folder / "model",
            *MEAN,
            "goal=11",
            "quorum=10",
            "learning.first_clip=1e-6",
            "learning.reach_power=0",
        )
        for n in range(11):
            profile = Profile(budget=3, reach=int(n == 0 and not CONTROL))
            try:
                async with rig.client(f"p{n}") as client:
                    model = await client.download(invitation := await rig.invited(client, profile))
                    (trainer := Trainer(module, model.manifest.layout, loss_of(module))).load(model.tensors)
                    await client.submit(
                        invitation, deltas := trainer.follow(invitation, profile, batches_of(n, 1)), 1
                    )
            except LayerfoldError as error:
                return refused(error)
            updates.append(deltas[2])
        if not await rig.published(1):
            return refused("the round did not close")
        steps = await rig.step(1)
    # Ten phones' sum is taken from eleven's. In the control both are of eleven.
    left = 11 * steps[1] - 10 * steps[0]
    say(
        "cosine of what is left with each phone's update:", likeness := [cosine(left, one) for one in updates]
    )
    if likeness[0] > 0.9:
        return f"one block's step less the other's is one phone's update (cosine {likeness[0]})"


main(case)
