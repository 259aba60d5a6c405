"""0.0.0.0 is not loopback, and yet is this machine: a fence that fails sends nothing elsewhere."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from tests.kit.loopback import fenced_in


async def test_only_loopback_is_dialled():
    with socket.create_server(("127.0.0.1", 0)) as listener, fenced_in() as refused:
        port = listener.getsockname()[1]
        socket.create_connection(("127.0.0.1", port)).close()
        with pytest.raises(OSError, match="may not reach"):
            socket.create_connection(("0.0.0.0", port))
        with pytest.raises(OSError, match="may not reach"):
            await asyncio.open_connection("0.0.0.0", port)
    assert refused == ["0.0.0.0"] * 2


def test_no_name_is_looked_up(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", resolver := Mock())
    with fenced_in() as refused, pytest.raises(OSError, match="may not reach"):
        socket.getaddrinfo("s2", 7400)
    assert refused == ["s2"] and not resolver.called
