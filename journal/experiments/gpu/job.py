"""What one run of the simulator is asked to do. The defaults are the rule of 0.6.0, on the quarter model."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Job:
    model: str = "quarter"
    """Or `standin` or `pythia`."""
    phones: int = 2500
    windows: int = 1
    """Each phone's, of 32 tokens."""
    rounds: int = 600
    seed: int = 0
    every: int = 60
    """Rounds between scorings."""
    scored_one_in: int = 1
    """Of the held-out windows."""
    recompute: float = 1.0
    shuffled: float = 0.0
    codes: bool = False
    push: float = 0.0
    push_after: int = 0
    """One maker's phones add this share of the clip along the trace, after that round."""
    push_swings: bool = False
    """It pushes to and fro along one fixed direction instead."""
    measure: bool = False
    """Also reports each block's signal over its noise."""
    evidence: bool = False
    """Also reports each round's leans."""

    # Who trains a layer, and for how much it counts.
    choice: str = "priced"
    """Or `importance`; `uncorrected`, which is that without the chance ratio; or `all`; or `lean`, in
    which `odds` are each layer's chance of each phone, and nothing is clipped."""
    slope: float = 7.0
    budget: int = 0
    """In place of each phone's own number of layers."""
    odds: tuple[float, ...] = ()
    """By layer, in place of the product's prices."""
    rotate: int = 0
    """After so many rounds each block takes the odds of the one below. Only `cpu.py` takes it."""
    weights: str = "device"
    """Or `exact`, which gives each maker its share of each layer in each round."""
    clip: float = 3.0

    # The rates.
    rate: float = 0.0
    """The blocks'. 0 leaves every rate to the product's feedback."""
    head_rate: float = 0.0
    warm: int = 20
    fade: bool = False
    knee: int = 0
    """From this round on, a fixed rate falls as the root of the rounds."""
    depth: float = 0.0
    """The log of the top block's fixed rate over the bottom one's."""
    by_layer: tuple[float, ...] = ()
    """Multiplies each fixed rate."""
    hold: float = 0.0
    head_hold: float = 0.0
    """After the search, blocks keep `hold` times their common anchor, and the head this many of its own."""
    constants: dict = field(default_factory=dict)
    """Replaces constants of `layerfold.learning.rates`."""

    # The step.
    step: str = "muon"
    """That is the rule of 0.6.0, and `product` is today's.

    Or `adam`, `shampoo`, `white_muon`, `eigen` or `soap`: see `steps.py`."""
    head: str = "adam"
    """Or `white`."""
    row_power: float = 0.5
    momentum: float = 0.0
    """0 is the product's schedule."""
    ridge: float = 0.05
    joint_ridge: float = 0.0
    power: float = 1.0
    decay: float = 0.95
    refresh: int = 1
    """Rounds between factorings of a covariance, after the first `always`."""
    always: int = 20
    white_from: int = 0
    centred: bool = False
    """The covariances are of a mean less the momentum, so that they hold noise and no lasting signal."""
    blend: float = 0.0
    """Muon's share of a whitened step."""
    slow: float = 0.0
    """The weight of a second momentum, with a memory of 100 rounds."""
    now: float = 0.0
    """If set, the step is of the momentum plus this share of the round's mean."""
    forgetting: float = 0.0
    """If set, a mean's share of the momentum is this over the steps, down to 1 - `momentum`."""
    vectors: float = 0.25
    gains: dict = field(default_factory=dict)
    """By matrix: what its step is multiplied by."""
    b1: float = 0.9
    b2: float = 0.99
    wd: float = 0.0
    head_wd: float = 0.0
    ahead: float = 0.0
    """Phones get the weights with so many of the last step added again."""
    toward: float = 0.0
    """Phones get weights that lie so far towards the shipped average."""
    average: float = 8
    """The shipped average is mostly of the last so-manieth of the steps."""
