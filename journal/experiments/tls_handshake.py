"""A server's processor time for one TLS 1.3 handshake, by the type of its key. No sockets."""

import contextlib
import ssl
import subprocess
import tempfile
import time

KEYS = {
    "RSA 2048": "rsa:2048",
    "ECDSA P-256": "ec -pkeyopt ec_paramgen_curve:P-256",
    "Ed25519": "ed25519",
}
HANDSHAKES = 1000


def server_ms(key: str, tickets: int) -> float:
    server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server.num_tickets = tickets
    with tempfile.TemporaryDirectory() as folder:
        command = f"openssl req -x509 -nodes -subj /CN=a -keyout key -out cert -newkey {key}"
        subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
        server.load_cert_chain(f"{folder}/cert", f"{folder}/key")
        client = ssl.create_default_context(cafile=f"{folder}/cert")
    spent_s = 0.0
    for _ in range(HANDSHAKES):
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        phone, aggregator = client.wrap_bio(down, up, server_hostname="a"), server.wrap_bio(up, down, True)
        for end in (phone, aggregator) * 2:
            started_s = time.process_time()
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
            spent_s += (time.process_time() - started_s) * (end is aggregator)
        assert aggregator.version() == "TLSv1.3"
    return 1000 * spent_s / HANDSHAKES


print(ssl.OPENSSL_VERSION)
for name, key in KEYS.items():
    for tickets in (2, 0):
        print(f"{name}, {tickets} session tickets:", *(f"{server_ms(key, tickets):.2f} ms" for _ in range(3)))
