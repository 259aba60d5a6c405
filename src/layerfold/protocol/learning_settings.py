"""The learning settings of a round."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import force_setattr

MIN_CLIP = 1e-12
MAX_CLIP = 1e12
MAX_WEIGHT = 2**20
REMOVED = ("decay_after_rounds", "settle_after_rounds", "depth_factor", "head_factor")
_EARLIER_DEFAULTS = {"first_clip": 1, "reach_power": 4, "coverage_slope": 2}


class LearningSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    optimiser: Literal["mean", "momentum", "adam", "muon"] = "muon"
    """`mean` adds `rate` times the weighted mean, so `recipe.rate` sets the size of its step. With the
    others, each layer finds its own rate."""
    rate: Annotated[float, Meta(gt=0, le=1000)] = 1.0
    """Multiplies every rate. Feedback undoes that, so except under `mean` it only moves the first rate, the
    floor and the bounds. An untrained model can start at 10. Setting it back towards 1 after round 26
    changes no step. After round 50, a value under 1 calms the weights that phones train from."""
    reach_power: Annotated[float, Meta(ge=0, le=16)] = 6.0
    """A block's rate is at most the fastest block's times the share that can reach it, to this power."""

    weights: Literal["examples", "maker", "device"] = "device"
    """`device` undoes the uneven coverage of makers and their device classes, and `maker` ignores the
    classes. `examples` has no such factor, and none of the limits on weights."""
    max_examples: Annotated[int, Meta(ge=1, le=MAX_WEIGHT)] = 4096
    """An update counts for at most this many examples."""

    first_clip: Annotated[float, Meta(ge=MIN_CLIP, le=MAX_CLIP)] | UnsetType = UNSET
    """The clip until some norm has been measured. It is `recipe.rate` unless set, or 1 under `mean` or a
    `clip_factor` of 0."""
    clip_factor: Annotated[float, Meta(ge=0, le=1e6)] = 3.0
    """The clip as a multiple of the layer's last median norm. 0 fixes it at `first_clip`."""

    steering_gain: Annotated[float, Meta(ge=0, le=2)] = 1.0
    """A multiple of the prices' step. 0 makes all prices 0, except in late invitations."""
    coverage_slope: Annotated[float, Meta(ge=0, le=10)] = 7.0
    """The log of the top layer's target odds over the bottom layer's. 0 asks for even odds, for the head
    too."""

    decay_after_rounds: float | UnsetType = UNSET
    settle_after_rounds: float | UnsetType = UNSET
    depth_factor: float | UnsetType = UNSET
    head_factor: float | UnsetType = UNSET

    def __post_init__(self) -> None:
        """Release 0.1 stored every setting, so a record with all the removed ones is one to migrate."""
        given = [name for name in REMOVED if getattr(self, name) is not UNSET]
        if len(given) == len(REMOVED):
            untouched = [name for name, value in _EARLIER_DEFAULTS.items() if getattr(self, name) == value]
            for name in given + untouched:
                force_setattr(self, name, getattr(LearningSettings(), name))
        elif given:
            raise ValueError(f"`{given[0]}` is no longer a setting, as each layer finds its rate: remove it")
