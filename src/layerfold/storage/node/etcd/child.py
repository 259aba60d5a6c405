"""Runs one etcd member as a child that cannot outlive this process."""

import asyncio
import contextlib
import ctypes
import errno
import functools
import logging
import os
import platform
import re
import shutil
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.storage.etcd_releases import ADVICE, Release
from layerfold.storage.node.datadir import DataDir, read_memory
from layerfold.storage.node.etcd import database
from layerfold.storage.settings import StorageSettings, address, origin
from layerfold.support import logs, tls

log = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1
_PR_SET_TIMERSLACK = 29
STOP_TIMEOUT_S = 1.0
AS_THE_ONLY_VOTER = "--force-new-cluster"
"""etcd removes the other members for good, and drops the entries that it does not know to be committed."""


class Tuning(NamedTuple):
    threads: int
    timer_slack_ns: int
    """Go's monitor thread naps 20 µs at a time, and etcd has many timers. Late ones share a wake-up.

    The monitor also hands a thread's turn on when it blocks in `fsync`, so that may take twice this long.
    """


BESIDE_BLOBS = Tuning(1, 100_000_000)
"""More threads than one would only spin, and more slack would lose ticks. See journal/idle-cluster.md."""
ON_ITS_OWN_MACHINE = Tuning(2, 2_000_000)
"""With one thread, a large read holds up Raft's heartbeats and every commit."""


def find_etcd() -> str | None:
    """On PATH, or beside this Python, where `make setup` puts it."""
    return shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)


def _environment(threads: int = 1) -> dict[str, str]:
    """etcd refuses a flag that is also in the environment, and would call its peers through a web proxy."""
    ours = {"GOMAXPROCS": str(threads)}
    if platform.machine() in ("aarch64", "arm64"):
        ours["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # 3.4 does not start there without it
    return ours | {
        name: value
        for name, value in os.environ.items()
        if name == "ETCD_UNSUPPORTED_ARCH"
        or not (name.startswith("ETCD_") or name.lower().endswith("_proxy"))
    }


@functools.cache
def installed() -> Release:
    """As it was when this process began. The flags for one line also suit the next."""
    if (path := find_etcd()) is None:
        raise LayerfoldError(f'etcd is not on PATH. {ADVICE}, or on one node set ledger = "sqlite"')
    try:
        done = subprocess.run(
            [path, "--version"], env=_environment(), capture_output=True, errors="replace", timeout=30
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise LayerfoldError(f"cannot run {path}: {error}") from None
    found = re.search(r"etcd Version: (\d+\.\d+\.\d+)", done.stdout)
    if found is None:
        raise LayerfoldError(f"{path} does not say its version: {(done.stderr or done.stdout).strip()[:300]}")
    return Release.of(found[1])


def require_safe_etcd(settings: StorageSettings) -> None:
    """The wrong line would exit at each start, and a sound folder could be given up for that."""
    stored, data = None, DataDir(settings)
    with contextlib.suppress(OSError, ValueError):  # The member names what is wrong with the disk.
        if not (memory := read_memory(data.path)) or memory.etcd_line != installed()[:2]:
            stored = Release.of(database.cluster_version(data.etcd / "member/snap/db"))
    if objection := installed().objection(settings.untested_etcd, stored):
        raise LayerfoldError(f"{find_etcd()} is etcd {installed()}, which {objection}")


def listen_urls(settings: StorageSettings) -> list[str]:
    """For clients and for peers. etcd binds only to addresses, not to names."""
    host = settings.listen_address[0]
    urls = []
    for url in (settings.etcd_client_url, settings.etcd_peer_url):
        port = address(url)[1]
        try:
            family, *_, bound = min(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
            socket.create_server(bound[:2], family=family).close()
        except OSError as error:
            raise LayerfoldError(f"etcd cannot listen on {host}:{port}: {error.strerror}") from None
        urls.append(origin(settings.scheme, str(bound[0]), port))
    return urls


def command(
    settings: StorageSettings,
    folder: Path,
    peer_urls: Mapping[str, str],
    token: str | None,
    identity: tls.Identity | None = None,
) -> list[str]:
    """`peer_urls` and `token` matter only to an empty folder. With a token it founds a cluster.

    `identity` takes the place of the files in the settings.
    """
    clients, peers = listen_urls(settings)
    flags: dict[str, object] = {
        "name": settings.name,
        "data-dir": folder,
        "listen-client-urls": clients,
        "advertise-client-urls": settings.etcd_client_url,
        "listen-peer-urls": peers,
        "initial-advertise-peer-urls": settings.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if token else "existing",
        "initial-cluster-token": token or "layerfold",
        "heartbeat-interval": 200,
        "election-timeout": 1000,
        # The log makes a write durable. The database need not also be synced ten times a second.
        "backend-batch-interval": "2s",
        "pre-vote": "true",
        # It would refuse to add a member while another is dead, which is when one is needed.
        "strict-reconfig-check": "false",
        "snapshot-count": 5000,
        "auto-compaction-retention": "30s",
        "max-wals": 2,
        "quota-backend-bytes": settings.etcd_quota_mb << 20,
        "logger": "zap",
        "log-level": "error",
    }
    if identity := identity or settings.cluster_tls:
        for side in ("", "peer-"):
            flags[f"{side}cert-file"] = identity.cert
            flags[f"{side}key-file"] = identity.key
            flags[f"{side}trusted-ca-file"] = identity.ca
            flags[f"{side}client-cert-auth"] = "true"
        # The cluster's authority vouches for a peer. Behind NAT its calls come from an address that it lacks.
        prefix = "experimental-" if installed() < (3, 6) else ""
        flags[f"{prefix}peer-skip-client-san-verification"] = "true"
    return [find_etcd() or "etcd", *(f"--{flag}={value}" for flag, value in flags.items())]


Blame = Literal["machine", "folder", "unknown"]


def _words_for(*numbers: int) -> list[str]:
    return [os.strerror(number).lower() for number in numbers]


_OF_THE_MACHINE = [
    *_words_for(errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM),
    *_words_for(errno.EAGAIN, errno.EADDRINUSE),
    *("disk quota", "out of memory", "os thread", "pthread_create", "downgrade"),
]
_OF_NO_ACCESS = _words_for(errno.EIO, errno.EACCES, errno.EPERM)
_OF_THE_FOLDER = re.compile(
    r"panic|\bfault|\bwal|snap|crc|proto:|unmarshal|database|backend|corrupt|bootstrapped"
)


def blame(status: int, last_words: str) -> Blame:
    """Only the folder's own fault makes it count as empty. So does that of a member that was removed."""
    words = last_words.lower()
    if status < 0 or any(cause in words for cause in _OF_THE_MACHINE):
        return "machine"
    if any(cause in words for cause in _OF_NO_ACCESS):
        return "unknown"
    # It stops by itself, and etcd's main thread sees either that or the listeners' end first.
    was_removed = status == 0 or "server is stopping" in words
    return "folder" if was_removed or _OF_THE_FOLDER.search(words) else "unknown"


class Written(NamedTuple):
    """How far a member has written a file of its log, by the kernel's word and not the disk's."""

    path: Path
    inode: os.stat_result
    size_bytes: int


class Etcd:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self._last_lines: deque[str] = deque(maxlen=2)
        self._cause = ""
        """The first line of Go's dump, which may have thousands."""
        self.exited = asyncio.create_task(self._watch())

    async def _watch(self) -> int:
        assert self._process.stdout
        while line := await self._process.stdout.readline():
            self._last_lines.append(words := line.decode(errors="replace").strip()[:500])
            if not self._cause and ("panic" in words[:20] or "fatal" in words[:20]):
                self._cause = words
        return await self._process.wait()

    @property
    def last_words(self) -> str:
        return self._cause or " ".join(self._last_lines)

    def written(self) -> Written | None:
        """Of the newest file. None if that is unknown, as it is without Linux."""
        own, logs_open = Path(f"/proc/{self._process.pid}"), dict[Path, Path]()
        try:
            for descriptor in list((own / "fd").iterdir()):
                with contextlib.suppress(FileNotFoundError):  # A connection has just ended.
                    if ".wal" in (path := descriptor.readlink()).name:  # " (deleted)" may follow.
                        logs_open[path] = descriptor
            descriptor = logs_open[path := max(logs_open, key=lambda path: path.name)]
            offset = (own / "fdinfo" / descriptor.name).read_text().split()[1]
            return Written(path, descriptor.stat(), int(offset))
        except (OSError, ValueError) as error:
            logs.event(log, "ledger_unread", logging.WARNING, reason=str(error))
            return None

    async def stop(self) -> None:
        """SIGTERM first, so that a leader hands over."""
        try:
            with contextlib.suppress(ProcessLookupError):
                self._process.terminate()
            await asyncio.wait([self.exited], timeout=STOP_TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
        await self.exited


@contextlib.asynccontextmanager
async def running(
    arguments: list[str], tuning: Tuning, descriptors: Sequence[int] = ()
) -> AsyncIterator[Etcd]:
    prctl = ctypes.CDLL(None).prctl if sys.platform == "linux" else None
    parent = os.getpid()

    def prepare() -> None:
        if prctl:
            prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(tuning.timer_slack_ns))
        if os.getppid() != parent:
            os._exit(1)

    process = await asyncio.create_subprocess_exec(
        *arguments,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=_environment(tuning.threads),
        preexec_fn=prepare,
        pass_fds=descriptors,
        limit=16 << 20,
    )
    logs.event(log, "etcd_started", pid=process.pid)
    etcd = Etcd(process)
    try:
        yield etcd
    finally:
        await etcd.stop()
