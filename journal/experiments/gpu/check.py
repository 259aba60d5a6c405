"""On a CPU: gradients and steps against the product's. On a GPU: the kernels against plain PyTorch."""

import model as nn
import numpy as np
import product
import torch
from job import Job
from steps import Directions


def error(a, b):
    return float((a.float() - b.float()).norm() / b.float().norm())


def kernels():
    for width, words in (64, 1024), (256, 4096):
        found = []
        for ops in nn.FAST, nn.PLAIN:
            torch.manual_seed(0)
            model = nn.StandIn(shape := nn.Shape(width, words=words), 64, ops)
            pair, sums = [0.03 * torch.randn_like(each) for each in shape.zeros()], shape.zeros()
            for name in "vec", "head_vec":
                shape.views(pair)[name] += 0.7
            model.embedding.normal_()
            model.load(pair)
            loss = model.run(torch.randint(words, (64, 33)).to(nn.DEVICE))
            nn.add_all(model, sums)
            found.append([loss, *shape.views(sums).values()])
        deltas, coded = (
            nn.deltas(model, 0, torch.arange(48, 64, device="cuda"), 16, each) for each in (False, True)
        )
        print(width, "kernels", [round(error(*each), 4) for each in zip(*found, strict=True)])
        print("sum of phones", error(deltas.float().sum(0), sums[0][3]), "code", error(coded, deltas))
        print("norms", error(nn.first_norms(model, 16, 4)[:, 3], deltas.float().norm(dim=1)), flush=True)


def gradients():
    from prepare import flat_weights

    from benchmarks.study import subjects

    theirs, batch = subjects.standin.StandIn(subjects.SHAPES["quarter"]), torch.randint(1024, (8, 33))
    model = nn.StandIn(nn.Shape(64, words=1024), 8)
    model.load(flat_weights(theirs))
    model.embedding[:] = torch.cat([theirs.embedding.weight, theirs.positions.weight]).detach()
    model.run(batch)
    (-4 * theirs.loss(batch[4:])).backward()
    ours = nn.deltas(model, 0, torch.arange(24) * 2 + 1, 2), nn.deltas(model, 1, torch.tensor([1]), 2)
    print("a phone's delta", max(map(error, ours, flat_weights(theirs, lambda each: each.grad))))


def steps(step):
    from layerfold.learning import optimiser
    from layerfold.learning.rates import Rule
    from layerfold.protocol.learning_settings import LearningSettings

    shape, states, worst = nn.Shape(64, 1, 256), [{}, {}], 0
    directions, layers = Directions(Job(step=step), shape), product.layout(shape).layers
    common = [torch.randn_like(each) * torch.rand_like(each) ** 3 for each in shape.zeros()]
    directions.shares = [share := 0.7 * (step == "product")]
    for t in range(80):
        g = [(each + torch.randn_like(each)) * (0.05 if t % 20 == 19 else 1) for each in common]
        for i, ours in enumerate(directions(g)):
            zeros = np.zeros(layers[i].size, np.float32)
            taken = optimiser.step(
                LearningSettings(),
                layers[i],
                zeros,
                g[i][0].numpy(),
                states[i],
                t,
                Rule(1.0, whitening=share),
            )
            states[i] = taken.state
            worst = max(worst, error(ours[0], torch.from_numpy(taken.weights)))
    print(step, "and Adam", worst)


if __name__ == "__main__":
    if nn.GPU:
        kernels()
    else:
        gradients()
        steps("muon")
        steps("product")
