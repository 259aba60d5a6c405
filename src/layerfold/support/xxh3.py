"""XXH3-128 from the xxhash package's library, for native code that hashes bytes while it has them cached."""

import ctypes
import functools
import importlib
import platform
from typing import Self

DIGITS = 32
_UPDATE = "_update" + "_dispatch" * (platform.machine() == "x86_64")
"""On x86 the plain function has only SSE2."""


_UpdateFunction = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_size_t)


class _Digest(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


@functools.cache
def _library() -> ctypes.PyDLL:
    """The library's calls from here are too short to give up the GIL for."""
    library = ctypes.PyDLL(importlib.import_module("xxhash._xxhash").__file__)
    library.XXH3_createState.restype = ctypes.c_void_p
    library.XXH3_128bits_digest.restype = _Digest
    library.XXH3_64bits_digest.restype = ctypes.c_uint64
    digests = library.XXH3_128bits_digest, library.XXH3_64bits_digest
    for function in *digests, library.XXH3_128bits_reset, library.XXH3_64bits_reset, library.XXH3_freeState:
        function.argtypes = (ctypes.c_void_p,)
    return library


@functools.cache
def update_address(kind: str = "XXH3_128bits") -> int:
    return ctypes.cast(_library()[kind + _UPDATE], ctypes.c_void_p).value or 0


class Hashing:
    """The hash of one body, for the length of a `with` block."""

    _KIND = "XXH3_128bits"

    def __init__(self, body: bytes | bytearray | memoryview = b"") -> None:
        self._body = body
        self._state = 0

    def __enter__(self) -> Self:
        if not (state := _library().XXH3_createState()):
            raise MemoryError
        self._state = state
        getattr(_library(), f"{self._KIND}_reset")(state)
        return self

    def __exit__(self, *_: object) -> None:
        _library().XXH3_freeState(self._state)
        self._state = 0

    @property
    def native(self) -> tuple[int, int, bytes | bytearray | memoryview]:
        """The addresses of the update function and of its state, and the bytes that it must be given."""
        assert self._state
        return update_address(self._KIND), self._state, self._body

    def update(self, data: bytes) -> None:
        """For a few bytes that native code does not read."""
        assert self._state
        _UpdateFunction(update_address(self._KIND))(self._state, data, len(data))

    def hexdigest(self) -> str:
        assert self._state
        digest = _library().XXH3_128bits_digest(self._state)
        return f"{digest.high:016x}{digest.low:016x}"


class ShortHashing(Hashing):
    """XXH3-64."""

    _KIND = "XXH3_64bits"

    def intdigest(self) -> int:
        assert self._state
        return int(_library().XXH3_64bits_digest(self._state))
