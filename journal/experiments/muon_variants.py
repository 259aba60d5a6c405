"""Two changes to Muon that lost. Call one, then train with `benchmarks.study.run.train`."""

import numpy as np

from layerfold.learning import optimiser

plain_direction = optimiser._direction
plain_orthogonalise = optimiser._orthogonalise


def _inverse_fourth_root(covariance):
    values, vectors = np.linalg.eigh(covariance)
    values = np.maximum(values, 0)
    return (vectors * (values / (values.mean() + 1e-30) + 0.01) ** -0.25) @ vectors.T


def whiten():
    """Orthogonalise in the basis that whitens the running covariance of each matrix's mean deltas."""

    def direction(settings, layer, mean, state, steps, _share):
        if layer.kind == "head":
            return plain_direction(settings, layer, mean, state, steps, 0)
        kept = {"momentum": optimiser._blend(state.get("momentum"), mean, optimiser.MOMENTUM)}
        ahead = optimiser._blend(kept["momentum"], mean, optimiser.MOMENTUM)
        ends = np.cumsum([tensor.size for tensor in layer.tensors])[:-1]
        for tensor, x, g in zip(layer.tensors, np.split(ahead, ends), np.split(mean, ends), strict=True):
            x, g = x.reshape(tensor.shape[0], -1), g.reshape(tensor.shape[0], -1)
            if x.shape[1] == 1:
                plain_orthogonalise(x)
                continue
            sides = {f"{tensor.name} left": g @ g.T, f"{tensor.name} right": g.T @ g}
            kept |= {name: optimiser._blend(state.get(name), new, 0.95) for name, new in sides.items()}
            left, right = (_inverse_fourth_root(kept[name]) for name in sides)
            x[:] = left @ x @ right
            plain_orthogonalise(x)
            length = np.linalg.norm(x)
            x[:] = left @ x @ right
            x *= length / np.linalg.norm(x)
        return ahead, kept

    optimiser._direction = direction


def deflate(times):
    """Shorten the step along whichever singular direction dominates the momentum."""

    def orthogonalise(matrix):
        wide = matrix if matrix.shape[0] <= matrix.shape[1] else matrix.T
        unit = wide / np.linalg.norm(wide)
        plain_orthogonalise(matrix)
        for _ in range(times if len(wide) > 1 else 0):
            wide -= 0.9 * unit @ unit.T @ wide

    optimiser._orthogonalise = orthogonalise
