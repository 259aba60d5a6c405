"""A server's processor time for one TLS 1.3 handshake, by its key and the key exchange. No sockets."""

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


def server_ms(key: str, exchange: str) -> list[float]:
    server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    with tempfile.TemporaryDirectory() as folder:
        command = f"openssl req -x509 -nodes -subj /CN=a -keyout key -out cert -newkey {key}"
        subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
        server.load_cert_chain(f"{folder}/cert", f"{folder}/key")
        client = ssl.create_default_context(cafile=f"{folder}/cert")
    for context in (client, server):
        context.set_ecdh_curve(exchange)
    times_ms = []
    for _ in range(HANDSHAKES):
        spent_s = 0.0
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        phone, aggregator = client.wrap_bio(down, up, server_hostname="a"), server.wrap_bio(up, down, True)
        for end in (phone, aggregator) * 2:
            started_s = time.process_time()
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
            spent_s += (time.process_time() - started_s) * (end is aggregator)
        assert aggregator.version() == "TLSv1.3"
        times_ms.append(1000 * spent_s)
    return sorted(times_ms)


print(ssl.OPENSSL_VERSION)
for name, key in KEYS.items():
    for exchange in ("X25519", "prime256v1", "secp384r1"):
        times_ms = server_ms(key, exchange)
        print(f"{name}, {exchange}: least {times_ms[0]:.2f} ms, median {times_ms[HANDSHAKES // 2]:.2f} ms")
