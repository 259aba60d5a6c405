"""`layerfold check-tls`."""

import os
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

import typer

from layerfold.errors import LayerfoldError, describe
from layerfold.support import drafts

if TYPE_CHECKING:
    from layerfold.support.tls import Identity

_SILENCE_S = 20.0


def _carries(identity: "Identity", host: str) -> bool:
    from layerfold.support.wire.credentials import Credentials
    from layerfold.support.wire.stream import Stream

    sent, received = os.urandom(1 << 20), bytearray(1 << 20)
    near, far = socket.socketpair()
    near.settimeout(_SILENCE_S)
    far.settimeout(_SILENCE_S)
    with (
        Stream(far, Credentials.server(identity)) as server,
        Stream(near, Credentials.client(identity), host) as caller,
        ThreadPoolExecutor(1) as thread,
    ):
        receiving = thread.submit(server.fill, memoryview(received))
        try:
            caller.sendall(sent)
        except ssl.SSLError:
            return False
        receiving.result()
        return received == sent and server.has_peer_certificate


def check_tls() -> None:
    """Check that servers can use the TLS that is installed. Run it after an upgrade, before any restart."""
    try:
        from layerfold.support.wire import cipher, openssl
        from layerfold.trust.authority import Authority

        with drafts.folder() as folder:
            identity = Authority.open_or_create(folder).issue("check", ["localhost"])
            if not _carries(identity, "localhost") or _carries(identity, "another.invalid"):
                raise LayerfoldError("it refuses a sound certificate, or takes one for another host")
    except Exception as error:  # A pair of packages that do not match can fail in any way.
        raise LayerfoldError(
            f"do not restart a server: its TLS does not work ({describe(error)}). "
            "Install Layerfold again, together with cryptography and pyopenssl"
        ) from None
    records = ", with AES-GCM by ipp-crypto" if cipher.LIBRARY else ""
    print(f"Servers can start here. Their TLS is {openssl.VERSION}{records}.")


def register(app: typer.Typer) -> None:
    app.command("check-tls")(check_tls)
