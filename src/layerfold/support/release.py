"""Which release of Layerfold this process runs."""

import functools
from importlib import metadata


@functools.cache
def own() -> str:
    """A server asks as it starts, so this stays true if another release is installed under it."""
    return metadata.version("layerfold")
