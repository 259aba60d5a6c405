"""AES-GCM and HKDF for records.c, from Intel's Cryptography Primitives. It runs on any maker's x86-64.

The OpenSSL in `cryptography` lets C call its records, and not its ciphers.
"""

import ctypes
import struct
from importlib import metadata
from pathlib import Path

from layerfold.support.wire import _wire

FUNCTIONS = (
    "ippsAES_GCMGetSize",
    "ippsAES_GCMInit",
    "ippsAES_GCMStart",
    "ippsAES_GCMEncrypt",
    "ippsAES_GCMDecrypt",
    "ippsAES_GCMGetTag",
    "ippsHKDF_expand",
    "ippsHashMethod_SHA256_TT",
    "ippsHashMethod_SHA384",
)
"""For records.h, in its order."""
RECORDS_A_KEY = 1 << 23
"""128 GiB at most. RFC 8446 allows AES-GCM 2^24.5 records."""
_AES = 0x400 | 0x800
_FAST_FEATURES = (_AES | 0x1000000, _AES | 0xC000000000)
"""The library's `ippCPUID_` flags: AES and CLMUL, with AVX512BW or with AVX2VAES and AVX2VCLMUL.

With neither, as on a Zen 2, OpenSSL is a fifth cheaper (journal/own-records.md).
"""


def _library() -> ctypes.CDLL | None:
    """None where records stay with OpenSSL, as on Arm."""
    for package in metadata.distributions(name="ipp-crypto"):
        for file in package.files or ():
            if file.name == "libippcp.so" and (path := Path(file.locate())).exists():
                library = ctypes.CDLL(str(path))
                library.ippcpInit()
                library.ippcpGetCpuFeatures(ctypes.byref(features := ctypes.c_uint64()))
                return library if any(features.value & fast == fast for fast in _FAST_FEATURES) else None
    return None


def use(library: ctypes.CDLL) -> None:
    """Before any link is made."""
    addresses = [ctypes.cast(library[name], ctypes.c_void_p).value for name in FUNCTIONS]
    _wire.use_cipher(struct.pack(f"{len(FUNCTIONS)}P", *addresses))
    _wire.take_records_over(RECORDS_A_KEY)


if LIBRARY := _library():
    use(LIBRARY)
