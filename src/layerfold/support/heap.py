"""Gives the gaps in the C heap back to the system."""

import asyncio
import ctypes

from layerfold.support.sharing import tick

_TRIM_EVERY_S = 60.0


async def keep_trimmed() -> None:
    """glibc frees only the top of a heap by itself, and the gaps below it grow by some kilobytes a round."""
    trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.
    while trim:
        await tick(_TRIM_EVERY_S)
        await asyncio.to_thread(trim, ctypes.c_size_t(0))
