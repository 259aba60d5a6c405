def lend(socket: int, data: memoryview, timeout_ms: int, /) -> int:
    """Return how many bytes went. The caller sends the rest: all of it, where there is no `vmsplice`."""
