"""What a server agrees on with phones that offer different things."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from layerfold.aggregator.server import require_safe
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import LayerfoldError
from layerfold.support import tls
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from layerfold.trust.authority import Authority


@pytest.fixture
def identity(tmp_path):
    return Authority.open_or_create(tmp_path).issue("aggregator", ["localhost"])


def agreed_cipher(identity, phone_context):
    near, far = socket.socketpair()
    with (
        Stream(far, Credentials.server(tls.Identity(identity.cert, identity.key))) as server,
        ThreadPoolExecutor() as thread,
    ):
        server.settimeout(30)
        heard = thread.submit(server.recv, 5)
        with phone_context.wrap_socket(near, server_hostname="localhost") as phone:
            phone.sendall(b"hello")
            assert heard.result() == b"hello"
            return phone.cipher()[0]


@pytest.mark.parametrize(
    ("curve", "version"), [("X25519", "TLSv1_3"), ("prime256v1", "TLSv1_3"), ("prime256v1", "TLSv1_2")]
)
def test_a_phone_with_one_key_exchange_is_served(identity, curve, version):
    context = ssl.create_default_context(cafile=identity.ca)
    context.set_ecdh_curve(curve)
    context.maximum_version = ssl.TLSVersion[version]
    assert agreed_cipher(identity, context).startswith("TLS_") == (version == "TLSv1_3")


@pytest.mark.parametrize("first", ["ECDHE-ECDSA-AES128-GCM-SHA256", "ECDHE-ECDSA-CHACHA20-POLY1305"])
def test_the_phones_first_choice_is_taken(identity, first):
    context = ssl.create_default_context(cafile=identity.ca)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers(f"{first}:ECDHE-ECDSA-AES256-GCM-SHA384")
    assert agreed_cipher(identity, context) == first


def test_a_peer_port_off_loopback_needs_tls():
    settings = AggregatorSettings(storage=["http://127.0.0.1:7400"], peer_address="aggregator.test:9443")
    with pytest.raises(LayerfoldError, match="peer_address"):
        require_safe(settings)
    require_safe(replace(settings, private_network=True))
    require_safe(replace(settings, peer_address="127.0.0.1:9443"))
