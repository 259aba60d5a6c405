"""A model so small that rounds cost next to nothing, and so uneven that mixing up layers shows."""

import numpy as np
from msgspec.structs import replace

from layerfold.models import Checkpoint
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import RoundSettings

_SHAPES = ((3, 2), (61, 17), (1, 1), (9, 31), (5, 5), (33, 8))
"""The second is just large enough to be packed, and ends in part of a group."""
OPTIMISERS = ("mean", "muon", "mean", "adam", "mean", "momentum")
"""Taken in turn by seed. Half are `mean`, whose versions the checker can recompute to the bit."""
LEAST_PHONES = 4
"""In a bucket. A round has only a dozen phones of its largest maker."""
_BUDGET = BudgetSettings(epsilon=8, rounds=3000, turns=1000, layers=6)
"""A phone may count every third round, and the smallest makers' phones often ask sooner."""


def checkpoint(seed: int) -> Checkpoint:
    blocks = [
        Layer(
            f"blocks.{i}",
            (TensorSpec(f"blocks.{i}.weight", shape), TensorSpec(f"blocks.{i}.bias", shape[:1])),
        )
        for i, shape in enumerate(_SHAPES)
    ]
    head = Layer("head", (TensorSpec("head.weight", (11, 8)),), "head")
    layout = Layout((*blocks, head), frozen=(TensorSpec("embedding", (11, 3)),))
    rng = np.random.default_rng(seed)
    specs = [*layout.frozen, *(spec for layer in layout.layers for spec in layer.tensors)]
    tensors = {spec.name: rng.standard_normal(spec.shape, np.float32) for spec in specs}
    return Checkpoint(layout, tensors, {"config.json": b"{}"})


def settings(seed: int, private: bool = False, masked: bool = False) -> RoundSettings:
    """Rounds of about a second, some closed by the goal and some by the deadline, with layers below Q."""
    quick = RoundSettings(
        goal=50,
        deadline_s=1.2,
        quorum=6,
        quorum_wait_s=0.1,
        invite_s=0,
        phone_s=0.5,
        return_rate=0.4,
        max_layers=4,
        privacy=_BUDGET if private else "off",
        masks=MaskSettings(bits=(8, 8, 10, 13)[seed // 2 % 4], least_phones=LEAST_PHONES, most_phones=12)
        if masked
        else "off",
        simulated_phones=True,
        max_maker_share=(0.5, 0.2, 1.0, 0.3)[seed % 4],
        learning=LearningSettings(optimiser=OPTIMISERS[seed % len(OPTIMISERS)]),  # type: ignore[arg-type]
    )
    if masked and seed % 12 == 1:  # The default optimiser and buckets, with rounds that can fill those.
        return replace(quick, masks=MaskSettings(), goal=400, deadline_s=10, max_maker_share=0.5)
    return quick
