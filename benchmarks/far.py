"""Runs a command whose loopback has delay and loss, as if each of its processes were in another site.

    python -m benchmarks.far --round-trip-ms 40 -- layerfold bench --models 32 --dark --timeline

Every packet is delayed alike, even between a node and its own etcd. So 40 ms here costs a write to the
ledger about what 50 ms between real sites does. It needs Linux, iproute2 and /dev/net/tun.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from benchmarks.hosts import delaying_device, enter_namespaces
from layerfold.sim.chaos import network

_DEVICE, _TABLE = "far", 100
_THROUGH_THE_DEVICE = f"""
link set lo up
route add default dev {_DEVICE} src 127.0.0.1 table {_TABLE}
rule add priority 10 iif lo ipproto tcp table {_TABLE}
rule add priority 20 table local
rule del priority 0
"""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--packet-bytes", type=int, default=60_000)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    enter_namespaces()
    delaying_device(_DEVICE, options.round_trip_ms / 2000, options.packet_bytes)
    for interfaces in "all", _DEVICE:
        for name, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
            Path(f"/proc/sys/net/ipv4/conf/{interfaces}/{name}").write_text(str(value))
    network.run("ip", "-batch", "-", script=_THROUGH_THE_DEVICE)
    return subprocess.run(options.command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
