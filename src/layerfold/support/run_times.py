"""What the kernel's scheduler says of a thread."""

from pathlib import Path


def of_this_thread_s() -> tuple[float, float]:
    """Its time on a core, and its wait for one, which includes what a container's limit withheld.

    Both are 0 in a sandbox that keeps no such count.
    """
    try:
        ran_ns, waited_ns, _ = Path("/proc/thread-self/schedstat").read_bytes().split()
    except OSError:
        return 0.0, 0.0
    return int(ran_ns) / 1e9, int(waited_ns) / 1e9
