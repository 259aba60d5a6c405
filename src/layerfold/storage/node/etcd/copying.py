"""Copies a stopped member's files to another voter, where there is no quorum that could send them.

`suspension.py` says when.
"""

import asyncio
import contextlib
import os
import shutil
from pathlib import Path

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import LedgerFile
from layerfold.storage.node.etcd import roll, wal
from layerfold.storage.node.state import NodeState
from layerfold.support import files

CHUNK_BYTES = 1 << 20
CALL_S = 30.0
_FOLDERS = "member/wal", "member/snap"


def offer(state: NodeState) -> list[LedgerFile]:
    if not (state.report and state.report.phase == "waiting"):
        raise Unavailable(f"the etcd member of {state.settings.name} is not at rest")
    found = []
    for name, path in _files_of(state.data.etcd).items():
        status = path.stat()
        size_bytes = wal.whole_bytes(path) if path.suffix == ".wal" else status.st_size
        found.append(LedgerFile(name, size_bytes, f"{state.life} {status.st_ino} {status.st_mtime_ns}"))
    return found


def read(state: NodeState, name: str, offset: int) -> bytes:
    if not (path := _files_of(state.data.etcd).get(name)) or offset < 0:
        raise LayerfoldError(f"its ledger has no {name!r} at {offset}")
    with path.open("rb") as file:
        return os.pread(file.fileno(), CHUNK_BYTES, offset)


def _files_of(folder: Path) -> dict[str, Path]:
    paths = [*wal.log_files(folder), *folder.glob("member/snap/*.snap"), *folder.glob("member/snap/*db")]
    return {str(path.relative_to(folder)): path for path in sorted(paths)}


async def fetch(state: NodeState, peers: Peers, url: str) -> None:
    """Into `DataDir.etcd_arriving`, under this node's own identity."""
    folder = state.data.etcd_arriving
    await asyncio.to_thread(_begin, folder)
    try:
        offered = await peers.call(url + messages.LEDGER_FILES, None, list[LedgerFile], CALL_S)
        for one in offered:
            await _fetch_file(peers, url, one, folder)
        if offered != await peers.call(url + messages.LEDGER_FILES, None, list[LedgerFile], CALL_S):
            raise Unavailable(f"the ledger at {url} changed while it was copied")
        await asyncio.to_thread(_adopt, folder, state.settings.etcd_peer_url)
    except BaseException:
        shutil.rmtree(folder, ignore_errors=True)
        raise


def _begin(folder: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(folder)
    for name in "", "member", *_FOLDERS:
        (folder / name).mkdir(0o700)


async def _fetch_file(peers: Peers, url: str, wanted: LedgerFile, folder: Path) -> None:
    if os.path.dirname(wanted.path) not in _FOLDERS:
        raise Unavailable(f"{url} offered {wanted.path!r}, which is no file of a ledger")
    with (folder / wanted.path).open("xb") as file:
        while left_bytes := wanted.size_bytes - file.tell():
            chunk = await peers.call(url + messages.LEDGER_BYTES, (wanted.path, file.tell()), bytes, CALL_S)
            if not chunk:
                raise Unavailable(f"the ledger at {url} changed while it was copied")
            await asyncio.to_thread(file.write, chunk[:left_bytes])
        file.flush()
        await asyncio.to_thread(os.fsync, file.fileno())


def _adopt(folder: Path, peer_url: str) -> None:
    try:
        wal.adopt(folder, roll.replay(folder).ids[peer_url])
    except (LookupError, ValueError) as error:
        raise Unavailable(f"the ledger that it copied is damaged, or lacks this node: {error}") from None
    for name in *_FOLDERS, "member", "":
        files.sync_directory(folder / name)
