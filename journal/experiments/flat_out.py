"""What holds a flat-out round back. See journal/flat-out.md.

python journal/experiments/flat_out.py machine          how work and memory scale with processes
python journal/experiments/flat_out.py time OPTIONS...  `layerfold bench`, with the machine's use each 2 s
python journal/experiments/flat_out.py perf OPTIONS...  the same, with the hottest functions
"""

import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time

import numpy as np
import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

STEP_S = 2.0


def gb_a_second(kind):
    cipher, record = AESGCM(bytes(16)), bytes(65536)
    source, target = np.ones(1 << 28, np.uint8), np.ones(1 << 28, np.uint8)
    time.sleep(2 - time.time() % 2)
    began, moved = time.monotonic(), 0
    while time.monotonic() < began + 1.5:
        if kind == "cipher":
            moved += len(cipher.encrypt(bytes(12), record, None))
        elif kind == "copy":
            target[:] = source
            moved += len(source)
        else:
            moved += len(b"x" * (1 << 26))
    return moved / (time.monotonic() - began) / 1e9


def machine():
    for kind in ("cipher", "copy", "fresh pages"):
        for count in (1, 8, 16, 32):
            with multiprocessing.Pool(count) as pool:
                print(kind, count, round(sum(pool.map(gb_a_second, [kind] * count, 1)), 1), "GB/s")
    with tempfile.NamedTemporaryFile() as file:
        command = f"dd if=/dev/zero of={file.name} bs=16M count=256 oflag=direct conv=fsync"
        print(subprocess.run(command.split(), capture_output=True, text=True).stderr.splitlines()[-1])


def counters():
    cpu = psutil.cpu_times()
    moved = psutil.net_io_counters(pernic=True)["lo"].bytes_sent, psutil.disk_io_counters().write_bytes
    return np.array([cpu.user + cpu.nice, cpu.system + cpu.softirq, cpu.steal, *(one / 1e8 for one in moved)])


def hottest(data, order, lines):
    command = ["perf", "report", "-i", data, "--stdio", "-q", "--sort", order]
    found = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()[:lines]
    print("; ".join(" ".join(word[:22] for word in line.split() if word[-1] != "]") for line in found))


def watch(options, profiles):
    command = ["layerfold", "bench", "--lean", "--tls", "--json", "--seed", "1", *options]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    rows, before, perf, data = [], counters(), None, tempfile.mktemp()
    while bench.poll() is None:
        time.sleep(STEP_S)
        row, before = ((now := counters()) - before) / STEP_S, now
        if rows or row[3] > 8:
            rows.append("/".join(f"{value:.0f}" for value in row))
        if profiles and len(rows) == 2:
            record = f"perf record -a -F 299 -o {data} sleep 6"
            perf = subprocess.Popen(record.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if perf and not perf.wait():
        hottest(data, "dso", 8)
        hottest(data, "comm,sym", 30)
        os.unlink(data)
    else:
        print("cores in user/kernel/stolen, then 100 MB/s on loopback/to disk:", *rows[:20])
    got = json.loads(bench.stdout.read())
    count, load = got["acknowledged"], got["generator"]
    used = (
        got["aggregator_core_seconds_by_thread"]
        | got["core_seconds_by_role"]
        | {"load": load["core_seconds"]}
    )
    print(*options, "ms each:", *(f"{name} {1000 * seconds / count:.1f}" for name, seconds in used.items()))
    names = "round_seconds", "close_seconds", "receipt_p50_seconds", "receipt_p99_seconds", "verified"
    print(*(f"{name} {got[name]}" for name in names), "load's loop", load["busiest_loop_share"], end=" ")
    print("making", load["workers_making_share"], "check-ins", got["check_ins"], "GB", got["sent_gb"])
    print(round(count / got["round_seconds"]), "a second")


if __name__ == "__main__":
    machine() if sys.argv[1] == "machine" else watch(sys.argv[2:], sys.argv[1] == "perf")
