"""The learning settings of a round."""

from typing import Literal

from msgspec import Struct


class LearningSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    optimiser: Literal["mean", "momentum", "adam", "muon"] = "muon"
