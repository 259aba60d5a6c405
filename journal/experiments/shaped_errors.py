"""6 bits with errors carried along a row, so that they cancel in the momentum's largest directions.

python -m journal.experiments.shaped_errors prints how far each way to round moves SmolLM2's predictions.
"""

import numpy as np
import torch
from benchmarks.text_study import corpora, subjects

from journal.experiments.code_gap import FRAGILE
from layerfold.protocol import codes
from layerfold.protocol.tensors import DTYPES


def rounded(weights, name, momentum):
    return codes.decode_int6(codes.encode_int6(weights, 0, name, momentum), weights.shape)


def shaped(weights, name, momentum, directions=16):
    """On the product's grids. The rows must be whole groups."""
    grids = codes.encode_int6(weights, 0, name, momentum)[:, :4].copy().view(DTYPES["BF16"])
    steps, leasts = grids.astype(np.float32).T.reshape(2, len(weights), -1)
    _, sizes, right = np.linalg.svd(momentum / np.abs(momentum).max(), full_matrices=False)
    large = (sizes[:directions, None] * right[:directions]).T.astype(np.float64)
    rest = ((sizes[directions:, None] * right[directions:]) ** 2).sum(0)
    weighed = large / (rest + 0.3 * rest.mean())[:, None]
    ahead = np.eye(directions) + np.cumsum((large[:, :, None] * weighed[:, None])[::-1], 0)[::-1]
    gains = np.linalg.solve(ahead, weighed[:, :, None])[:, :, 0]
    got, owed = np.empty_like(weights), np.zeros((len(weights), directions))
    for j, column in enumerate(weights.T):
        step, least = steps[:, j // 64], leasts[:, j // 64]
        got[:, j] = least + np.rint((column - owed @ gains[j] - least) / step).clip(0, 63) * step
        owed += np.outer(got[:, j] - column, large[j])
    return got


WAYS = {
    "one grid": lambda weights, name, _: rounded(weights, name, None),
    "fitted": rounded,
    "shaped": shaped,
}

if __name__ == "__main__":
    subject, rng = subjects.load("smollm2-135m"), np.random.default_rng(0)
    texts = 2 * [subjects.tokens("smollm2-135m", each)[0] for each in corpora.TEXTS["second"]]
    trained, scored = (
        torch.from_numpy(np.concatenate([subjects.windows(text, 1, 32, rng) for text in texts]))
        for _ in range(2)
    )
    logits = subject.logits(trained[:, :-1]).flatten(0, 1)
    torch.nn.functional.cross_entropy(logits, trained[:, 1:].flatten()).backward()
    torch.set_grad_enabled(False)
    matrices = [
        (name, each, each.detach().numpy().copy())
        for name, each in subject.module.named_parameters()
        if "layers" in name and each.ndim == 2 and not any(part in name for part in FRAGILE)
    ]
    exact = subject.logits(scored[:, :-1]).log_softmax(-1)
    for label, way in WAYS.items():
        for name, parameter, weights in matrices:
            parameter.copy_(torch.from_numpy(way(weights, name, parameter.grad.numpy())))
        moved = exact - subject.logits(scored[:, :-1]).log_softmax(-1)
        print(f"{label}: {(exact.exp() * moved).sum(-1).mean():.4f} nats", flush=True)
