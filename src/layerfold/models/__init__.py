"""Turns a checkpoint into layers, and layers back into a checkpoint."""
