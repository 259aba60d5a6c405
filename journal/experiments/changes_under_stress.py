"""Changes the nodes, with TLS and phones, under bad certificates, wrong clocks and full disks.

unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc \
    python journal/experiments/changes_under_stress.py tls|clocks|disks

It needs libfaketime, which moves the clock of Python but not of etcd. It exits with 1 if a receipt or a
version is lost, if phones stall, or if a change ends otherwise than expected.
"""

import asyncio
import contextlib
import glob
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import encode_update
from layerfold.trust.keys import load_key

LAYERFOLD, AGGREGATOR = str(Path(sys.executable).parent / "layerfold"), "127.0.0.100"
servers, wrong, sent, began = {}, [], [], time.monotonic()


def say(*words):
    print(f"{time.monotonic() - began:6.1f}", *words, flush=True)


def host(number):
    return f"127.0.0.{number}"


def url(number):
    return f"https://{host(number)}:7400"


def with_clock(offset):
    if not offset:
        return None
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    # Under libfaketime, Python's own sleep fails with EINVAL.
    Path("sitecustomize.py").write_text(
        "import select, time; time.sleep = lambda s: select.select([], [], [], s)"
    )
    faked = {
        "PYTHONPATH": os.getcwd(),
        "LD_PRELOAD": library,
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    return os.environ | faked | {"NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


async def run(*words, clock="", succeeds=True):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "env": with_clock(clock)}
    process = await asyncio.create_subprocess_exec(LAYERFOLD, *map(str, words), **pipes)
    text = (await process.communicate())[0].decode()
    if words[0] == "nodes" or process.returncode:
        say(*words, "->", process.returncode, text.strip()[-500:] if process.returncode else "")
    if succeeds is not None and succeeds == bool(process.returncode):
        wrong.append(f"{words} exited with {process.returncode}")
    return text


def start(number, clock="", role="storage", folder="certs", more=()):
    with open(f"{number}.log", "a") as log:
        words = [LAYERFOLD, role, "--config", f"{folder}/hosts/{host(number)}/{role}.toml", *more]
        servers[number] = subprocess.Popen(words, stderr=log, env=with_clock(clock), start_new_session=True)


def kill(number):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(servers[number].pid, signal.SIGKILL)
    servers[number].wait()


def disk(number):
    return Path("data", f"storage-{host(number)}")


def mount(number, size_mb):
    disk(number).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "none", disk(number)], check=True)


def fill(number, left_mb=0):
    with open(disk(number) / "filler", "ab") as file:
        more_bytes = shutil.disk_usage(disk(number)).free - (left_mb << 20)
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), file.tell(), more_bytes)


def free(number):
    (disk(number) / "filler").unlink()


async def admit(number, clock="", role="--storage", starts=True):
    await run("certs", "certs", role, host(number))
    if starts:
        start(number, clock)
        await asyncio.sleep(4)


async def forget(number):
    kill(number)
    await run("certs", "certs", "--forget", host(number))


def phone(name):
    token = tokens.sign(load_key(Path("a.pem")), "phone", maker="a", subject=name)
    return Client(f"https://{AGGREGATOR}:8443", token, root_key=root_key)


async def play(prefix):
    for count in itertools.count():
        async with phone(f"{prefix}{count}") as client:
            with contextlib.suppress(Refusal):
                if isinstance(invitation := await client.check_in(Profile(2)), Invitation):
                    layout = (await client.manifest(invitation)).layout
                    body = encode_update(layout, {n: np.full(256 * 256, 1e-4, "f4") for n in (0, 1)}, 1)
                    sent.append((invitation, await client.upload(invitation, body), time.monotonic()))
        await asyncio.sleep(0.5)


async def goes_on(when):
    count, deadline_s = len(sent), time.monotonic() + 60
    while len(sent) < count + 3 and time.monotonic() < deadline_s:
        await asyncio.sleep(0.2)
    if len(sent) < count + 3:
        wrong.append(f"phones stall {when}")
        say(wrong[-1], await run("nodes", "list"))


async def tls():
    await run(
        "certs",
        "other",
        "--storage",
        ",".join(map(host, (1, 2, 3, 4))),
        "--aggregator",
        AGGREGATOR,
        "--data-dir",
        Path("foreign").resolve(),
    )
    start(4, folder="other")
    await asyncio.sleep(4)
    await run("nodes", "add", host(4), url(4), "--wait=15", succeeds=False)
    kill(4)
    await admit(4, starts=False)
    own = Path("certs/hosts", host(4))
    sound = {name: (own / name).read_bytes() for name in ("cluster.crt", "cluster.key")}
    for name in sound:  # Another host's, which lacks this address.
        shutil.copy(Path("certs/hosts", host(2), name), own)
    start(4)
    await asyncio.sleep(4)
    await run("nodes", "replace", host(3), host(4), url(4), "--wait=15", succeeds=False)
    await goes_on("beside a wrong certificate")
    for name, data in sound.items():
        (own / name).write_bytes(data)
    await asyncio.sleep(5)
    change = asyncio.create_task(run("nodes", "replace", host(3), host(4), url(4), "--wait=90"))
    half = Path("certs/hosts", host(1), "cluster.crt")
    half.write_bytes((whole := half.read_bytes())[:100])
    await change
    half.write_bytes(whole)
    await forget(3)
    await admit(5)
    kill(2)
    await run("nodes", "replace", host(2), host(5), url(5), "--wait=90")
    await forget(2)
    for number in (11, 12, 13):
        await admit(number, role="--ledger", starts=False)
    for number in (11, 12, 13):
        start(number)
    await asyncio.sleep(6)
    await run("nodes", "move-ledger", *(f"{host(n)}={url(n)}" for n in (11, 12, 13)), "--wait=120")
    return 1


async def clocks():
    for offset in ("-2d", "+3y"):  # Certificates are not valid then.
        await admit(4, offset)
        await run("nodes", "add", host(4), url(4), "--wait=15", succeeds=False)
        say("its log ends:", Path("4.log").read_text().strip()[-300:])
        await goes_on(f"beside a clock at {offset}")
        await forget(4)
    kill(1)
    start(1, "+300d")
    await admit(4, "-12h")
    await asyncio.sleep(8)
    await run("nodes", "replace", host(3), host(4), url(4), "--wait=90", clock="+2h")
    await forget(3)
    await admit(5, "+30d")
    kill(2)
    await run("nodes", "replace", host(2), host(5), url(5), "--wait=90", clock="-2h")
    await forget(2)
    say([line for line in (await run("status", succeeds=None)).splitlines() if "clock" in line])
    return 1


async def disks():
    for number in (4, 5):
        mount(number, 700)
    fill(4, 100)  # Too little for etcd.
    await admit(4)
    await run("nodes", "replace", host(3), host(4), url(4), "--wait=20", succeeds=False)
    await goes_on("beside a full newcomer")
    free(4)
    fill(4, 300)  # Enough for etcd, and then none for blobs.
    await run("nodes", "replace", host(3), host(4), url(4), "--wait=20", succeeds=False)
    await goes_on("beside a newcomer with no room for blobs")
    free(4)
    await run("nodes", "replace", host(3), host(4), url(4), "--wait=120")
    await forget(3)
    await admit(5)
    fill(1)  # One that stays, to the last byte.
    await run("nodes", "replace", host(2), host(5), url(5), "--wait=25", succeeds=None)
    await goes_on("beside a full node that stays")
    free(1)
    await run("nodes", "replace", host(2), host(5), url(5), "--wait=120")
    await forget(2)
    await admit(6)
    fill(4)  # The one that leaves.
    await run("nodes", "replace", host(4), host(6), url(6), "--wait=120")
    await forget(4)
    return 5


async def main(case):
    global root_key
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["LAYERFOLD_CONFIG"] = "certs/operator/operator.toml"
    await run(
        "certs",
        "certs",
        "--storage",
        ",".join(map(host, (1, 2, 3))),
        "--aggregator",
        AGGREGATOR,
        "--data-dir",
        Path("data").resolve(),
    )
    mount(1, 700)
    for number in (1, 2, 3):
        start(number)
    start(100, role="aggregator")
    save_file({f"blocks.{n}.weight": np.ones((256, 256), "f4") for n in (0, 1)}, "model.safetensors")
    for name in ("a.pem", "root.pem"):
        await run("keys", "generate", name)
    while not all(node["ready"] for node in json.loads(await run("nodes", "list", "--json"))):
        await asyncio.sleep(1)
    settings = ("privacy=off", "goal=10", "quorum=2", "invite_s=0", "deadline_s=20")
    await run("init", "model.safetensors", "--maker=a=a.pem.pub", *(f"--set={one}" for one in settings))
    root_key = json.loads(await run("keys", "endorse", "root.pem", "--json"))["root_key"]
    phones = [asyncio.create_task(play(prefix)) for prefix in "pqr"]
    await goes_on("at the start")
    kill(await case())  # The changes must have left a cluster that outlasts one more loss.
    await goes_on("at the end")
    wrong.extend(f"a phone failed: {task.exception()}" for task in phones if not task.cancel())
    kill(100)
    start(100, role="aggregator")
    async with phone("reader") as client:
        for invitation, receipt, _ in sent:
            if await client.receipt(invitation, receipt.digest) != receipt:
                wrong.append(f"lost {receipt}")
        for version in range(latest := (await client.latest()).version + 1):
            await client.download(await client.version(version))
    gap_s = max(later[2] - earlier[2] for earlier, later in itertools.pairwise(sent))
    say(f"{len(sent)} receipts, {latest} versions, longest gap {gap_s:.1f} s, wrong: {wrong}")


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    os.chdir(folder)
    asyncio.run(main({"tls": tls, "clocks": clocks, "disks": disks}[sys.argv[1]]))
sys.exit(bool(wrong))
