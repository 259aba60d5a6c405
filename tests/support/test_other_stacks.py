"""Our own TLS records against those of Java, GnuTLS, BoringSSL and Go, with keys that last only a few."""

import os
import random
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from layerfold.storage import gateway
from layerfold.storage.interfaces import Transaction
from layerfold.support.tls import Identity
from layerfold.support.wire import cipher
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from tests.kit.forger import SUITES, keys_lasting
from tests.kit.wire import issue
from tests.storage.rig import Rig

pytestmark = pytest.mark.skipif(not cipher.LIBRARY, reason="OpenSSL makes all records here")

GNUTLS = (
    "gnutls-cli --logfile /dev/null --x509cafile {ca} -p {port} 127.0.0.1 --priority NORMAL:-CIPHER-ALL:+AES-"
)
CALLERS = {
    "Java, AES-128": f"java {Path(__file__).with_name('Echo.java')} {{port}} {{ca}} {SUITES[0]}",
    "Java, AES-256": f"java {Path(__file__).with_name('Echo.java')} {{port}} {{ca}} {SUITES[1]}",
    "GnuTLS, AES-128": GNUTLS + "128-GCM",
    "GnuTLS, AES-256": GNUTLS + "256-GCM",
    "BoringSSL": "bssl-tool client -connect 127.0.0.1:{port} -root-certs {ca}",
    "Short records": "openssl s_client -quiet -nocommands -maxfraglen 1024 -connect 127.0.0.1:{port}",
}
"""Each writes what it hears, and sends what it reads."""


@pytest.mark.parametrize("caller", CALLERS)
def test_a_caller_echoes_what_it_is_sent(tmp_path, caller):
    if not shutil.which(program := CALLERS[caller].split()[0]):
        pytest.skip(f"{program} is not installed")
    identity, rng, (heard, said) = issue(tmp_path), random.Random(0), os.pipe()
    with socket.create_server(("127.0.0.1", 0)) as listener, keys_lasting(40):
        listener.settimeout(120)
        command = CALLERS[caller].format(port=listener.getsockname()[1], ca=identity.ca).split()
        with subprocess.Popen(command, stdin=heard, stdout=said) as process:
            try:
                with Stream(
                    listener.accept()[0], Credentials.server(Identity(identity.cert, identity.key))
                ) as stream:
                    stream.settimeout(120)
                    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    for size in 30 * [1, 16_384, 40_000]:
                        stream.sendall(data := rng.randbytes(size // 2 + 1).hex().encode()[:size])
                        stream.fill(view := memoryview(bytearray(size)))
                        assert view == data
                    assert not stream._link.tls
            finally:
                process.kill()
                os.close(heard)
                os.close(said)


async def test_etcd_gives_back_what_it_is_sent(tmp_path):
    """It is Go's, and the one server of another stack that we call."""
    with keys_lasting(12):
        async with Rig(tmp_path, 1, issue(tmp_path / "tls"), ledger="etcd") as rig:
            url = (await rig.nodes[0].info()).ledger_url
            for number, size in enumerate(3 * [1, 16_384, 700_000]):
                key, value = f"key {number}", random.Random(number).randbytes(size)
                await rig.peers.transact(
                    url, gateway.write_request(Transaction("", {key: 0}, {key: value})), 60
                )
                found = (await rig.peers.transact(url, gateway.read_request(key), 60)).snapshot()
                assert found.entries[key].value == value
