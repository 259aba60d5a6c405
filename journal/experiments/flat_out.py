"""What holds a flat-out round back. See journal/flat-out.md.

python journal/experiments/flat_out.py machine          how work and memory scale with processes
python journal/experiments/flat_out.py time OPTIONS...  `layerfold bench`, with the machine's use each second
python journal/experiments/flat_out.py perf OPTIONS...  the same, with the hottest functions
    python journal/experiments/flat_out.py waits OPTIONS... the same, with the mean ms in each stage
"""

import json
import multiprocessing
import os
import pkgutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

STEP_S = 1.0
STAGES = {
    "layerfold.sim.bench.generator": [
        "client.phone:Client.check_in",
        "client.phone:Client.upload",
        "client.upload:_Payload.write",
    ],
    "aggregator": [
        "storage.client.ledger:LedgerClient._send",
        "aggregator.admission.checkin:Desk.invite",
        "aggregator.counting.uploads:Uploads.submit",
        "aggregator.bodies.receiving:Bodies._while_prompt",
        "aggregator.bodies.receiving:Bodies._to_file",
        "aggregator.counting.uploads:Uploads._fold",
        "aggregator.counting.tally:Tally.add",
        "aggregator.counting.seats:Seats.take",
        "aggregator.counting.claims:Claims.claim",
        "aggregator.counting.tally:Tally._fold_with_others",
        "aggregator.counting.layer_sums:Sums.fold",
        "aggregator.counting.layer_sums:Sums.sealed",
        "aggregator.counting.tally:Tally._commit",
        "aggregator.counting.uploads:Uploads._outcome",
    ],
}


def time_stages(folder):
    """Runs in each of the benchmark's processes."""
    seconds, counts = Counter(), Counter()

    def timed(name, call):
        async def wrapper(*arguments, **named):
            began = time.monotonic()
            try:
                return await call(*arguments, **named)
            finally:
                seconds[name] += time.monotonic() - began
                counts[name] += 1

        return wrapper

    def save():
        while not time.sleep(0.5):
            Path(folder, f"{os.getpid()}.new").write_text(json.dumps([dict(seconds), dict(counts)]))
            Path(folder, f"{os.getpid()}.new").replace(Path(folder, f"{os.getpid()}.json"))

    for role in STAGES.keys() & sys.orig_argv:
        for stage in STAGES[role]:
            owner, _, name = stage.rpartition(".")
            owner = pkgutil.resolve_name(f"layerfold.{owner}")
            setattr(owner, name, timed(name, getattr(owner, name)))
        threading.Thread(target=save, daemon=True).start()


def say_stages(folder):
    seconds, counts = Counter(), Counter()
    for path in Path(folder).glob("*.json"):
        for total, part in zip((seconds, counts), json.loads(path.read_text()), strict=True):
            total.update(part)
    print(*(f"{name} {counts[name]}x{1000 * seconds[name] / counts[name]:.0f}" for name in sorted(counts)))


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


def watch(mode, options, folder):
    command = ["layerfold", "bench", "--lean", "--tls", "--json", "--seed", "1", *options]
    Path(folder, "sitecustomize.py").write_text(f"import flat_out; flat_out.time_stages({folder!r})")
    env = os.environ | ({"PYTHONPATH": f"{folder}:{Path(__file__).parent}"} if mode == "waits" else {})
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env)
    rows, before, perf, data = [], counters(), None, tempfile.mktemp()
    while bench.poll() is None:
        time.sleep(STEP_S)
        row, before = ((now := counters()) - before) / STEP_S, now
        if rows or row[3] > 8:
            rows.append("/".join(f"{value:.0f}" for value in row))
        if mode == "perf" and len(rows) == 4:
            record = f"perf record -a -F 299 -o {data} sleep 6"
            perf = subprocess.Popen(record.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if perf and not perf.wait():
        hottest(data, "dso", 8)
        hottest(data, "comm,sym", 30)
        os.unlink(data)
    else:
        print("cores in user/kernel/stolen, then 100 MB/s on loopback/to disk:", *rows[:32])
    say_stages(folder)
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
    with tempfile.TemporaryDirectory() as scratch:
        machine() if sys.argv[1] == "machine" else watch(sys.argv[1], sys.argv[2:], scratch)
