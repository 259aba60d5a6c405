"""The one place that reaches into `cryptography`'s bindings and pyOpenSSL's insides. Both are pinned.

Their OpenSSL is used because it is recent on every system. One as old as 3.0, which Python often links, has a
quarter of the speed.
"""

import errno
import ipaddress
import os
import ssl
import struct
from typing import Any

import cryptography
from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

from layerfold.errors import LayerfoldError
from layerfold.support.wire import cipher
from layerfold.support.wire._wire import Link, secrets_callback, use_openssl

FUNCTIONS = (
    "SSL_new",
    "SSL_free",
    "SSL_set_accept_state",
    "SSL_set_connect_state",
    "SSL_do_handshake",
    "SSL_pending",
    "SSL_read",
    "SSL_write",
    "SSL_shutdown",
    "SSL_get_error",
    "SSL_set_mode",
    "SSL_clear_mode",
    "SSL_set_bio",
    "BIO_s_mem",
    "BIO_new",
    "BIO_read",
    "BIO_new_mem_buf",
    "BIO_get_mem_data",
    "BIO_set_mem_eof_return",
    "ERR_get_error",
    "ERR_clear_error",
    "SSL_get_peer_certificate",
    "X509_free",
    "SSL_get_current_cipher",
    "SSL_CIPHER_get_name",
)
"""For link.c, in its order."""
_CALLED_HERE = (
    "SSL_get0_param",
    "SSL_set_tlsext_host_name",
    "SSL_set_alpn_protos",
    "SSL_CTX_set_keylog_callback",
    "SSL_get_verify_result",
    "X509_VERIFY_PARAM_set1_ip",
    "X509_VERIFY_PARAM_set1_host",
    "X509_verify_cert_error_string",
    "ERR_reason_error_string",
)
VERSION = SSL.OpenSSL_version(SSL.OPENSSL_VERSION).decode()
_ALERTS = (20 << 23) + 1000
"""OpenSSL's error for a peer's alert is this and its number: `ERR_LIB_SSL` and `SSL_AD_REASON_OFFSET`."""

_ffi: Any = Binding.ffi
_lib: Any = Binding.lib


def _address(pointer: object) -> int:
    return int(_ffi.cast("uintptr_t", pointer))


def _functions() -> bytes:
    from cryptography.hazmat.bindings._rust import _openssl

    if missing := [name for name in FUNCTIONS + _CALLED_HERE if not hasattr(_lib, name)]:
        raise LayerfoldError(
            f"cryptography {cryptography.__version__} lacks {', '.join(missing)}, which Layerfold needs. "
            "Install Layerfold again, which brings back a version that has them"
        )
    addresses = [_address(_ffi.addressof(_openssl.lib, name)) for name in FUNCTIONS]
    return struct.pack(f"{len(addresses)}P", *addresses)


use_openssl(_functions())


def address_of(context: SSL.Context) -> int:
    return _address(context._context)


def hand_records_over(context: SSL.Context) -> None:
    """After each handshake, to records.c."""
    if cipher.LIBRARY:
        callback = _ffi.cast("void (*)(const SSL *, const char *)", secrets_callback())
        _lib.SSL_CTX_set_keylog_callback(context._context, callback)


def require_peer_name(link: Link, host: str) -> None:
    """Before the handshake, which then fails unless the peer's certificate is for `host`."""
    tls = _ffi.cast("SSL *", link.tls)
    checks = _lib.SSL_get0_param(tls)
    try:
        packed = ipaddress.ip_address(host).packed
        is_set = _lib.X509_VERIFY_PARAM_set1_ip(checks, packed, len(packed))
    except ValueError:
        name = host.encode("idna")
        is_set = name and _lib.X509_VERIFY_PARAM_set1_host(checks, name, len(name))
        _lib.SSL_set_tlsext_host_name(tls, name)
    if not is_set:
        raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"no certificate can be checked against {host!r}")


def offer_protocol(link: Link, protocol: bytes) -> None:
    """By ALPN, before the handshake."""
    listed = bytes([len(protocol)]) + protocol
    _lib.SSL_set_alpn_protos(_ffi.cast("SSL *", link.tls), listed, len(listed))


def _tls_failure(*texts: object) -> ssl.SSLError:
    reason = ": ".join(_ffi.string(text).decode() for text in texts if text != _ffi.NULL)
    return ssl.SSLError(ssl.SSL_ERROR_SSL, reason or "TLS failed")


def failure(link: Link) -> OSError:
    """Why a call moved less than it was asked to."""
    if link.tls_error:
        texts = [_lib.ERR_reason_error_string(link.tls_error)]
        if verdict := _lib.SSL_get_verify_result(_ffi.cast("SSL *", link.tls)):
            texts.append(_lib.X509_verify_cert_error_string(verdict))
        return _tls_failure(*texts)
    if link.alert > 0:
        return _tls_failure(_lib.ERR_reason_error_string(_ALERTS + link.alert))
    if link.alert < 0:
        return ssl.SSLError(ssl.SSL_ERROR_SSL, f"a record from the peer was unsound (alert {-link.alert})")
    if link.error == errno.EBADMSG:
        return ssl.SSLError(ssl.SSL_ERROR_SSL, "the peer sent too many records with too little data")
    if link.error:
        return OSError(link.error, os.strerror(link.error))
    return ConnectionResetError("the connection ended early") if link.has_ended else TimeoutError("timed out")
