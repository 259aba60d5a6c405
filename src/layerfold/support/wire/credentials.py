"""A certificate, its key and its authority, read again when their files change."""

from pathlib import Path
from typing import Self

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from OpenSSL import SSL

from layerfold.support.tls import HAS_PASSPHRASE, Following, Identity, cannot_load
from layerfold.support.wire import openssl

_TLS_1_2_CIPHERS = b"@SECLEVEL=2:ECDHE+AESGCM:ECDHE+CHACHA20"
_TLS_1_3_CIPHERS = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"
"""A server takes the caller's first choice: a phone knows which is cheapest for it."""


class Credentials:
    def __init__(self, identity: Identity, is_server: bool, verify_mode: int) -> None:
        self.is_server, self._verify_mode = is_server, verify_mode
        self.checks_callers = is_server and bool(identity.ca)
        self._files = Following(identity, self._load)

    @classmethod
    def server(cls, identity: Identity, require_peer: bool = True) -> Self:
        """With `identity.ca`, a caller's certificate is checked. `require_peer` says if it must have one."""
        mode = SSL.VERIFY_PEER | (SSL.VERIFY_FAIL_IF_NO_PEER_CERT if require_peer else 0)
        return cls(identity, True, mode if identity.ca else SSL.VERIFY_NONE)

    @classmethod
    def client(cls, identity: Identity) -> Self:
        return cls(identity, False, SSL.VERIFY_PEER)

    def context(self) -> int:
        """The address of OpenSSL's context. While the files are unsound, it is the last sound one."""
        return openssl.address_of(self._files.current())

    def context_for(self, descriptor: int) -> int:
        """The same for one connection, which ends when the authority changes."""
        return openssl.address_of(self._files.for_connection(descriptor))

    @property
    def authorities(self) -> bytes | None:
        """Those in use, in PEM."""
        return self._files.public.authorities if self._files.public else None

    def _load(self, identity: Identity) -> SSL.Context:
        context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        context.set_cipher_list(_TLS_1_2_CIPHERS)
        context.set_tls13_ciphersuites(_TLS_1_3_CIPHERS)
        # Every message says its own length, so one that is cut short is noticed anyway.
        context.set_options(SSL.OP_NO_RENEGOTIATION | SSL.OP_IGNORE_UNEXPECTED_EOF)
        # Tickets cost a sixth of a handshake, and a phone that comes back hours later has no use for one.
        context.set_options(SSL.OP_NO_TICKET)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.set_verify(self._verify_mode)
        openssl.hand_records_over(context)
        try:
            context.use_certificate_chain_file(identity.cert)
            # OpenSSL's own reader would ask for a passphrase at the terminal, and wait.
            key = serialization.load_pem_private_key(Path(identity.key).read_bytes(), None)
            context.use_privatekey(key)  # type: ignore[arg-type]
            context.check_privatekey()
            if identity.ca:
                context.load_verify_locations(identity.ca)
            elif not self.is_server:
                context.set_default_verify_paths()
        except SSL.Error as error:
            reasons = ", ".join(reason or "a file cannot be read" for *_, reason in error.args[0][:1])
            raise cannot_load(identity, reasons) from None
        except TypeError:
            raise cannot_load(identity, HAS_PASSPHRASE) from None
        except (OSError, ValueError, UnsupportedAlgorithm) as error:
            raise cannot_load(identity, f"the key cannot be read: {error}") from None
        return context
