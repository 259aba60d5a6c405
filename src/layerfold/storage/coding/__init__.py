"""Erasure coding: how a blob is cut into pieces, and when enough of them are stored. No I/O."""
