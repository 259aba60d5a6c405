"""What both servers need from their host: addresses to listen on, names, and signals."""

import asyncio
import functools
import logging
import signal
import socket
from collections.abc import Callable
from typing import Any

from layerfold.support import logs
from layerfold.support.threads import Pool

logger = logging.getLogger(__name__)


def hosts_to_bind(host: str) -> list[str]:
    """`::` is every address: IPv4's, and last IPv6's, unless this host has IPv6 switched off."""
    if host != "::":
        return [host]
    return ["0.0.0.0", "::"] if socket.has_dualstack_ipv6() else ["0.0.0.0"]


def resolve_names_apart() -> None:
    """By default look-ups take the loop's few threads, so a silent name server would stop all other work."""
    loop, threads = asyncio.get_running_loop(), Pool(32, "names")

    async def getaddrinfo(*where: Any, **how: Any) -> Any:
        return await loop.run_in_executor(threads, functools.partial(socket.getaddrinfo, *where, **how))

    loop.getaddrinfo = getaddrinfo  # type: ignore[method-assign]


def handle_signals(stop: Callable[[], object]) -> None:
    """SIGHUP asks most servers to reload, and comes from log rotation too, so it must not stop this one."""
    loop = asyncio.get_running_loop()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop)
    why = "certificates reload by themselves, and other settings need a restart"
    loop.add_signal_handler(signal.SIGHUP, lambda: logs.event(logger, "sighup_ignored", why=why))
