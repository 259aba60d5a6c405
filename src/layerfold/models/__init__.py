"""Turns a checkpoint into layers, and layers back into a checkpoint."""

from layerfold.models.checkpoint import Checkpoint

__all__ = ["Checkpoint"]
