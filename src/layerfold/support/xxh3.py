"""XXH3-128 from the xxhash package's library, for native code that hashes bytes while it has them cached."""

import ctypes
import functools
import importlib
import platform

DIGITS = 32
_UPDATE = "XXH3_128bits_update" + "_dispatch" * (platform.machine() == "x86_64")
"""On x86 the plain function has only SSE2."""


class _Digest(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


@functools.cache
def _library() -> ctypes.PyDLL:
    """Its calls from here are too short to give up the GIL for."""
    library = ctypes.PyDLL(importlib.import_module("xxhash._xxhash").__file__)
    library.XXH3_createState.restype, library.XXH3_128bits_digest.restype = ctypes.c_void_p, _Digest
    for function in library.XXH3_128bits_reset, library.XXH3_128bits_digest, library.XXH3_freeState:
        function.argtypes = (ctypes.c_void_p,)
    return library


@functools.cache
def _update_address() -> int:
    return ctypes.cast(_library()[_UPDATE], ctypes.c_void_p).value or 0


class Hashing:
    """The hash of one body, for the length of a `with` block."""

    def __init__(self, body: bytes | bytearray | memoryview) -> None:
        self._body, self._state = body, 0

    def __enter__(self) -> "Hashing":
        if not (state := _library().XXH3_createState()):
            raise MemoryError
        self._state = state
        _library().XXH3_128bits_reset(state)
        return self

    def __exit__(self, *_: object) -> None:
        _library().XXH3_freeState(self._state)
        self._state = 0

    @property
    def native(self) -> tuple[int, int, bytes | bytearray | memoryview]:
        """The addresses of the update function and of its state, and the bytes that it must be given."""
        assert self._state
        return _update_address(), self._state, self._body

    def hexdigest(self) -> str:
        assert self._state
        digest = _library().XXH3_128bits_digest(self._state)
        return f"{digest.high:016x}{digest.low:016x}"
