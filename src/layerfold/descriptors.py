"""A server's limit on open files, which is often only 1,024 until it asks for more."""

import contextlib
import os
import resource
from collections.abc import Iterator


def raise_limit() -> int:
    """Go as high as this process may, and return the limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


@contextlib.contextmanager
def duplicate(descriptor: int) -> Iterator[int | None]:
    """A copy that stays open whatever the owner does. None if it would be one of the last sixteenth."""
    copy = os.dup(descriptor)
    is_spare = copy < resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 15 // 16
    if not is_spare:
        os.close(copy)
    try:
        yield copy if is_spare else None
    finally:
        if is_spare:
            os.close(copy)
