"""A private network in which every node is a host of its own, and any packet between two can be dropped.

The run happens inside new user, network, mount and process namespaces. So it needs no privileges, cannot
touch the host's network or collide with another run, and leaves no process behind.
"""

import ipaddress
import itertools
import os
import shutil
import subprocess
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import psutil

from layerfold.errors import LayerfoldError

CLIENTS = "10.88.0.1"
"""The address of the router that joins the nodes, which is also where the load runs."""
ENTER = ("unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--fork", "--kill-child")

Packets = Literal["all", "requests", "replies"]
# Servers listen below the ports that Linux gives to outgoing connections.
_SELECTORS: dict[Packets, str] = {
    "all": "",
    "requests": "ipproto tcp dport 1-32767",
    "replies": "ipproto tcp sport 1-32767",
}
_PATH = os.pathsep.join([os.environ.get("PATH", os.defpath), "/usr/sbin", "/sbin"])


def run(*command: str, script: str = "") -> str:
    try:
        done = subprocess.run(command, input=script, capture_output=True, text=True, env={"PATH": _PATH})
    except OSError as error:
        raise LayerfoldError(f"cannot run {command[0]}: {error.strerror}") from None
    if done.returncode:
        raise LayerfoldError(f"`{' '.join(command)}` failed: {done.stderr.strip()}")
    return done.stdout


def _ip(*lines: str, prefix: Sequence[str] = ()) -> None:
    run(*prefix, "ip", "-batch", "-", script="\n".join(lines) + "\n")


def why_unavailable() -> str | None:
    if missing := [name for name in ("unshare", "nsenter", "ip") if not shutil.which(name, path=_PATH)]:
        return f"{missing[0]} is not installed"
    try:
        _ip(
            "link add near type veth peer name far", f"rule add {_SELECTORS['replies']} table 1", prefix=ENTER
        )
    except LayerfoldError as error:
        return str(error)
    return None


class Network:
    """Only for a process that was started under `ENTER`."""

    def __init__(self, directory: Path) -> None:
        if run("ip", "-brief", "address", "show", "up").strip():
            raise LayerfoldError("refusing to set up a test network where an interface is already up")
        directory.mkdir()
        self._directory = directory
        self._addresses = {"clients": CLIENTS}
        self._tables = itertools.count(1000)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # Otherwise a packet for one of the load's sockets is dropped before it can be counted.
        Path("/proc/sys/net/ipv4/ip_early_demux").write_text("0")
        if (ipv6 := Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")).exists():
            ipv6.write_text("1")  # Its chatter would count as dropped packets.
        # Cuts must come before the rule for the router's own address, or nothing sent to it could be lost.
        _ip(
            "link set lo up",
            f"address add {CLIENTS} dev lo",
            "rule add priority 2 table local",
            "rule del priority 0",
        )

    def add_host(self, name: str) -> tuple[str, Sequence[str]]:
        """Return its address, and the command that runs a program on it."""
        link = f"host{len(self._addresses)}"
        address = self._addresses[name] = str(ipaddress.ip_address(CLIENTS) + len(self._addresses))
        handle = self._directory / name
        handle.touch()
        run("unshare", f"--net={handle}", "true")
        # With one hardware address at both ends there is no need for ARP, which cuts would hit too.
        same = ("address", "02:00:00:00:00:01")
        peer = ("peer", "name", "eth0", *same, "netns", str(handle))
        run("ip", "link", "add", link, "up", "arp", "off", *same, "type", "veth", *peer)
        _ip(f"route add {address} dev {link}")
        _ip(
            "link set lo up",
            "link set eth0 up arp off",
            f"address add {address} peer {CLIENTS} dev eth0",
            f"route add default via {CLIENTS}",
            prefix=self._on(name),
        )
        return address, self._on(name)

    @contextmanager
    def cut(self, pairs: Iterable[tuple[str, str]], packets: Packets = "all") -> Iterator[Callable[[], int]]:
        """Silently drop what the first host of each pair sends to the second. Gives a count of the drops."""
        table = next(self._tables)
        sink = f"sink{table}"
        rules = [
            f"priority 1 from {self._addresses[source]} to {self._addresses[target]} "
            f"{_SELECTORS[packets]} table {table}"
            for source, target in pairs
        ]
        # A blackhole route would drop as well, but a link that leads nowhere also counts.
        _ip(
            f"link add void{table} up type veth peer name {sink}",
            f"link set {sink} up arp off",
            f"route add default dev {sink} table {table}",
            *(f"rule add {rule}" for rule in rules),
        )
        try:
            yield lambda: psutil.net_io_counters(pernic=True)[sink].packets_sent
        finally:
            _ip(*(f"rule del {rule}" for rule in rules), f"link del {sink}")

    def _on(self, name: str) -> Sequence[str]:
        return "nsenter", f"--net={self._directory / name}"
