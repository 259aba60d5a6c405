import mmap

def watch(mapping: mmap.mmap, /) -> int:
    """If its file fails, it turns to zeros. Returns what `forget` must be given before it is unmapped."""

def forget(place: int, /) -> None: ...
def failures() -> int:
    """How many have, since the process began."""
