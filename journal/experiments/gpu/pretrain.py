"""Pre-trains the stand-in on the device, since its weights are too large to carry there."""

import model as nn
import torch
from model import DEVICE, MATRICES, T
from steps import orthogonal


def pretrained(width, generic, steps=(1500, 250), windows=128):
    """As `benchmarks/standin_pretrain.py` grows it from four blocks, in half the steps of twice the text."""
    torch.manual_seed(0)
    stream = torch.tensor(generic, dtype=torch.long).to(DEVICE)
    embedding = torch.cat([0.3 * torch.randn(4096, width), torch.randn(T, width)]).to(DEVICE)
    shallow = _trained(nn.Shape(width, 4), None, embedding, stream, steps[0], windows, 0.002)
    return _trained(nn.Shape(width, 24), shallow, embedding, stream, steps[1], windows, 0.00055), embedding


def _trained(shape, shallow, embedding, stream, count, windows, peak):
    model, pair = nn.StandIn(shape, windows), shape.zeros()
    p = shape.views(pair)
    for name in (*MATRICES, "words"):
        p[name].uniform_(-1, 1).mul_(
            p[name].shape[2] ** -0.5 * (0.1 if shallow and name in ("out", "down") else 1)
        )
    p["vec"].unflatten(1, (4, shape.width))[:, ::2] = p["head_vec"][:, : shape.width] = 1
    if shallow:
        pair[0][3::6], pair[1][:] = shallow
    leaves = embedding, pair[1], p["vec"]
    moments = [(torch.zeros_like(each), torch.zeros_like(each)) for each in leaves]
    momentum = shape.zeros()[0]
    for done in range(count):
        rate = peak * min((done + 1) / 50, 1 - done / count)
        starts = torch.randint(len(stream) - T - 1, (windows, 1), device=DEVICE)
        rows, g = stream[starts + torch.arange(T + 1, device=DEVICE)], shape.zeros()
        model.load(pair)
        model.embedding.copy_(embedding)
        model.run(rows)
        nn.add_all(model, g)
        words = nn.new(shape.words, shape.width).index_add_(0, rows[:, :-1].flatten(), model.total)
        downhill = torch.cat([words, model.total.view(windows, T, -1).sum(0)]), g[1], shape.views(g)["vec"]
        for w, each, (m, v), factor in zip(leaves, downhill, moments, (10, 1, 1), strict=True):
            w += rate * factor * (m.lerp_(each, 0.1) / (v.lerp_(each * each, 0.01).sqrt() + 1e-8) - 0.1 * w)
        ahead = shape.parts(0, momentum.lerp_(g[0], 0.1).lerp(g[0], 0.1))
        for name in MATRICES:
            p[name] += rate * (0.2 * max(p[name].shape[1:]) ** 0.5 * orthogonal(ahead[name]) - 0.1 * p[name])
    return pair
