"""The server's directions, for all blocks at once. `check.py` compares three of them with the CPU's.

With M the momentum ahead, and L and R the covariances of the means' rows and columns, each with a ridge:

    shampoo      L^-1 M R^-1, as in `journal/experiments/shampoo.py`
    white_muon   L^-1/2 orthogonal(L^-1/2 M R^-1/2) R^-1/2
    eigen        in the eigenbases of L and R: M / (the eigenvalues' product + joint_ridge)^power
    soap         that, with each value's own running square in place of the product
"""

import torch
from model import DEVICE, MATRICES, new

SEARCH_STEPS, LONGEST_MEMORY, ADAM_FLOOR, LENGTH = 50, 4, 0.03, 0.9


def length(x):
    return torch.linalg.vector_norm(x, dim=(-2, -1), keepdim=True).clamp(min=1e-30)


def orthogonal(x):
    is_tall = x.shape[1] > x.shape[2]
    x = x.mT if is_tall else x
    x = x / length(x)
    for _ in range(5):
        a = x @ x.mT
        x = torch.baddbmm(x, torch.baddbmm(a, a, a, beta=-4.7750, alpha=2.0315), x, beta=3.4445)
    return x.mT if is_tall else x


def evenly(x):
    squares = (x / length(x)).square().sum(2 if x.shape[1] > x.shape[2] else 1, True)
    gains = (squares / squares.mean((1, 2), True).clamp(min=1e-30) + 0.01).rsqrt()
    x = orthogonal(x * gains)
    return x * gains * (length(x) / length(x * gains))


class Side:
    """One side's running covariance, with a mean eigenvalue of 1. `w' w` is its inverse, with the ridge."""

    def __init__(self, count, size, ridge):
        self.covariance = new(count, size, size)
        self.ridge = ridge
        self.eye = self.w = torch.eye(size, device=DEVICE).expand(count, size, size)

    def observe(self, samples, fresh, is_due):
        samples = samples / length(samples)
        blended = torch.baddbmm(
            self.covariance, samples, samples.mT, beta=1 - fresh, alpha=fresh * samples.shape[1]
        )
        self.covariance = torch.where(
            length(samples) > 0.5, blended, self.covariance
        )  # A resting block has none.
        self.follow(is_due)

    def follow(self, is_due):
        if is_due:
            factor, failed = torch.linalg.cholesky_ex(self.covariance + self.ridge * self.eye)
            found = torch.linalg.solve_triangular(factor, self.eye, upper=False)
            self.w = torch.where(failed[:, None, None] > 0, self.w, found)


class EigenSide(Side):
    """Follows the eigenvectors `q` by one step of subspace iteration at a time."""

    q = None

    def follow(self, is_due):
        self.q = self.eye if self.q is None else self.q
        if is_due:
            q = self.q.double()
            y = torch.baddbmm(q, self.covariance.double(), q, beta=0.005)
            y = y / torch.linalg.vector_norm(y, dim=1, keepdim=True)
            factor, failed = torch.linalg.cholesky_ex(y.mT @ y)
            found = torch.linalg.solve_triangular(factor, y.mT, upper=False).mT.float()
            self.q = torch.where(failed[:, None, None] > 0, self.q, found)
        self.values = (self.q * (self.covariance @ self.q)).sum(1).clamp(min=0) + self.ridge
        self.w = self.q.mT * self.values.rsqrt()[:, :, None]


class Directions:
    def __init__(self, job, shape):
        self.job = job
        self.shape = shape
        self.t = 0
        self.sides = {}
        self.squares = {}
        self.m = shape.zeros()
        self.v = shape.zeros()
        self.recent = shape.zeros() if job.step == "product" else self.m
        self.shares = [0.0] * shape.blocks

    @property
    def fresh(self):
        if self.job.step == "product":
            return 0.05 / (1 - 0.95**self.t)
        return max(1 - self.job.decay, 2 / (self.t + 1))

    @property
    def is_due(self):
        return self.t <= self.job.always or self.t % self.job.refresh == 0

    def __call__(self, g):
        self.t += 1
        blocks = self.adam(0, g[0]) if self.job.step == "adam" else self.blocks(g[0])
        head = self.adam(1, g[1])
        self.recent[1] = self.m[1]
        if self.job.head != "adam":
            mean, m, d = (self.shape.parts(1, each)["words"] for each in (g[1], self.m[1], head))
            d[:] = self.whitened_head(mean, m, d)
        return [blocks, head]

    def adam(self, group, g):
        job = self.job
        m = self.m[group].lerp_(g, 1 - job.b1)
        spread = (self.v[group].lerp_(g * g, 1 - job.b2) / (1 - job.b2**self.t)).sqrt()
        return (m / (1 - job.b1**self.t) / (spread + ADAM_FLOOR * spread.mean(1, True) + 1e-15)).clamp(-3, 3)

    def blocks(self, g):
        job, sizes = self.job, self.shape.vectors[0]
        keep = job.momentum or min(0.95, 1 - 0.2 * min(1, SEARCH_STEPS / self.t))
        if job.forgetting:
            keep = min(keep, 1 - job.forgetting / (self.t + 2 * job.forgetting))
        means, old = self.shape.parts(0, g), self.shape.parts(0, self.m[0])
        pairs = [(old[name], means[name]) for name in MATRICES]
        pairs += zip(*(each["vec"][:, None].split(sizes, 2) for each in (old, means)), strict=True)
        for momentum, mean in pairs:
            momentum *= (LONGEST_MEMORY * length(mean) / length(momentum)).clamp(max=1)
        if job.step == "product":
            return self.as_the_product(g, keep)
        samples = self.shape.parts(0, g - self.m[0]) if job.centred else means
        ahead = self.m[0].lerp_(g, 1 - keep).lerp(g, 1 - keep)
        if job.now:
            ahead = self.m[0] + job.now * g
        if job.slow and self.t > SEARCH_STEPS:
            ahead += job.slow * self.v[0].lerp_(g, 0.01)
        parts = self.shape.parts(0, ahead)
        for vector in parts["vec"].split(sizes, 1):
            vector *= job.vectors / length(vector[:, None])[:, 0]
        for name in MATRICES:
            parts[name][:] = self.matrix(name, parts[name], samples[name]) * job.gains.get(name, 1)
        return ahead

    def as_the_product(self, g, plain):
        w, noises = torch.tensor(self.shares).to(DEVICE)[:, None], self.shape.parts(0, g - self.m[0])
        self.recent[0].lerp_(g, 1 - plain)
        self.m[0].lerp_(g, (1 - w) * (1 - plain) + w * min(0.2, max(0.01, 5 / self.t)))
        ahead = self.m[0].lerp(g, (1 - w) * (1 - plain) + w * 0.25)
        parts = self.shape.parts(0, ahead)
        for vector in parts["vec"].split(self.shape.vectors[0], 1):
            vector *= (0.25 + 0.5 * w) / length(vector[:, None])[:, 0]
        for name in MATRICES:
            x, step = parts[name], 0
            if min(self.shares) < 1:
                step = (1 - w[:, None]) * (evenly(x) if self.t > SEARCH_STEPS else orthogonal(x))
            if any(self.shares):
                step = step + 3 * w[:, None] * self.matrix(name, x, noises[name])
            x[:] = step
        return ahead

    def observe(self, name, mean):
        if name not in self.sides:
            kind = EigenSide if self.job.step in ("eigen", "soap") else Side
            self.sides[name] = [kind(len(mean), size, self.job.ridge) for size in mean.shape[1:]]
        left, right = self.sides[name]
        # Each side is measured after whitening the other, the longer one first.
        (short, long), wide = (
            ((left, right), mean) if mean.shape[1] <= mean.shape[2] else ((right, left), mean.mT)
        )
        long.observe((short.w @ wide).mT, self.fresh, self.is_due)
        short.observe(wide @ long.w.mT, self.fresh, self.is_due)

    def matrix(self, name, x, mean):
        job = self.job
        if job.step != "muon" or job.measure:
            self.observe(name, mean)
        if job.step == "muon" or self.t <= job.white_from:
            return evenly(x) if self.t > SEARCH_STEPS else orthogonal(x)
        (left, right), x = self.sides[name], x / length(x)
        if job.step in ("eigen", "soap"):
            spread = left.values[:, :, None] * right.values[:, None]
            if job.step == "soap":
                seen = (left.q.mT @ (mean / length(mean)) @ right.q).square() * x[0].numel()
                spread = self.squares.setdefault(name, spread).lerp_(seen, max(1 - job.b2, 1 / (self.t + 3)))
            d = left.q @ (left.q.mT @ x @ right.q / (spread + job.joint_ridge) ** job.power) @ right.q.mT
        else:
            d = left.w @ x @ right.w.mT
            d = left.w.mT @ (orthogonal(d) if job.step == "white_muon" else d) @ right.w
        if job.blend:
            plain = orthogonal(x)
            d = torch.lerp(d / length(d), plain / length(plain), job.blend)
        return d * (LENGTH * min(x.shape[1:]) ** 0.5 / length(d))

    def whitened_head(self, mean, m, adam):
        """Each word's row is scaled by its own spread, and the inputs are whitened. As long as Adam's."""
        if "words" not in self.sides:
            self.sides["words"] = Side(1, m.shape[2], self.job.ridge)
            self.squares["words"] = torch.zeros_like(m[:, :, :1])
        side = self.sides["words"]
        seen = ((mean / length(mean)) @ side.w.mT).square().mean(2, True)
        rows = self.squares["words"].lerp_(seen / seen.mean(), max(1 - self.job.b2, 1 / self.t))
        spread = rows.sqrt() + ADAM_FLOOR * rows.sqrt().mean() + 1e-30
        side.observe((mean / spread).mT, self.fresh, self.is_due)
        d = (m / length(m) / spread ** (2 * self.job.row_power)) @ side.w.mT @ side.w
        return d * (length(adam) / length(d))

    def signal_and_noise(self, one, other):
        """By block, from the means of two halves of its phones: the powers of both, plain and then whitened.

        The covariances are those of earlier rounds. Each matrix counts by its size in the whitened pair.
        """
        found = new(4, len(one))
        for name in MATRICES:
            a, b = (self.shape.parts(0, each)[name] for each in (one, other))
            left, right = self.sides[name]
            found[0] += (a * b).sum((1, 2))
            found[1] += (a - b).square().sum((1, 2)) / 4
            a, b = (left.w @ each @ right.w.mT for each in (a, b))
            noise = (a - b).square().sum((1, 2)).clamp(min=1e-30) / 4
            found[2] += a[0].numel() * (a * b).sum((1, 2)) / noise
            found[3] += a[0].numel()
        return found
