"""What holds a flat-out round back. See journal/flat-out.md.

python journal/experiments/flat_out.py machine          how work and memory scale with processes
python journal/experiments/flat_out.py time OPTIONS...  `layerfold bench`, with the machine's use each second
python journal/experiments/flat_out.py perf OPTIONS...  the same, with where each thread's time goes
    python journal/experiments/flat_out.py waits OPTIONS... the same, with the mean ms in each stage
"""

import json
import multiprocessing
import os
import pkgutil
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

STEP_S = 1.0
ENDS = {"write": (999, 199, 9, 0), "_commit": range(20, -1, -1), "_move": (1, 0)}
"""For these calls, counted back from the last, how long before the last layer was reduced they ended."""
CAUSES = [
    "try_to_wake",
    "hrtimer",
    "_copy_",
    "alloc_frozen",
    "free_frozen",
    "__schedule",
    "page_fault",
    "tcp_",
]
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
        "aggregator.closing.closer:Closer._move",
        "aggregator.closing.reduce:Reducer.reduce",
    ],
}


def time_stages(folder):
    """Runs in each of the benchmark's processes."""
    seconds, counts, ends = Counter(), Counter(), {}

    def timed(name, call):
        async def wrapper(*arguments, **named):
            began = time.monotonic()
            try:
                return await call(*arguments, **named)
            finally:
                seconds[name] += time.monotonic() - began
                counts[name] += 1
                ends.setdefault(name, []).append(time.monotonic())

        return wrapper

    def save():
        while not time.sleep(0.5):
            late = {name: times[-400:] for name, times in dict(ends).items()}
            Path(folder, f"{os.getpid()}.new").write_text(json.dumps([dict(seconds), dict(counts), late]))
            Path(folder, f"{os.getpid()}.new").replace(Path(folder, f"{os.getpid()}.json"))

    for role in STAGES.keys() & sys.orig_argv:
        for stage in STAGES[role]:
            owner, _, name = stage.rpartition(".")
            owner = pkgutil.resolve_name(f"layerfold.{owner}")
            setattr(owner, name, timed(name, getattr(owner, name)))
        threading.Thread(target=save, daemon=True).start()


def say_stages(folder):
    seconds, counts, ends = Counter(), Counter(), {}
    for path in Path(folder).glob("*.json"):
        spent, calls, late = json.loads(path.read_text())
        seconds.update(spent), counts.update(calls)
        for name, times in late.items():
            ends.setdefault(name, []).extend(times)
    if ends:
        reduced = max(ends["reduce"])
        for name, ranks in ENDS.items():
            before = sorted(reduced - at for at in ends[name] if at <= reduced)
            print(name, *(f"{before[rank]:.2f}" for rank in ranks if rank < len(before)), end="; ")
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


def hottest(data, roles):
    """Shares of the machine by thread, and within each by library, or for the kernel by its cause."""
    command = ["perf", "script", "-i", data, "-F", "comm,pid,tid,ip,sym,dso"]
    samples = subprocess.run(command, capture_output=True, text=True).stdout.strip().split("\n\n")
    found = defaultdict(Counter)
    for head, *frames in (sample.strip().split("\n") for sample in samples):
        name, (pid, tid) = head.split()[0], head.split()[-1].split("/")
        role = roles.get(pid, name)
        thread = name if role != "aggregator" or name in ("uploads", "handshakes") else "work"
        thread = role if role != "aggregator" else "loop" if pid == tid else thread
        kernel = " ".join(frame for frame in frames if "kernel.k" in frame)
        cause = re.search("|".join(CAUSES), kernel)
        library = re.search(r"\(.*/(?:lib|_)?([a-z]+)", frames[0]) if frames else None
        found[thread][cause[0] if cause else "linux" if kernel else library[1] if library else "?"] += 1
    for thread, counts in sorted(found.items(), key=lambda item: -item[1].total())[:8]:
        shares = [(name, 100 * count / len(samples)) for name, count in counts.most_common()]
        print(thread, f"{sum(share for _, share in shares):.1f}:", end=" ")
        print(*(f"{name} {share:.1f}" for name, share in shares if share >= 0.1))


def roles_of_processes():
    words = {"aggregator": "aggregator", "storage": "storage", "layerfold.sim.bench.generator": "load"}
    children = psutil.Process().children(recursive=True)
    return {str(one.pid): words[word] for one in children for word in words.keys() & one.cmdline()}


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
            roles, record = roles_of_processes(), f"perf record -a -g -F 299 -o {data} sleep 6"
            perf = subprocess.Popen(record.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if perf and not perf.wait():
        hottest(data, roles)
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
