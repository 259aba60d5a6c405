"""Notes on this node's disk how far each member has come, for `silence.py`."""

import asyncio
import contextlib
import fcntl

import msgspec

from layerfold.errors import Unavailable
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import Reached
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.state import NodeState
from layerfold.support import files
from layerfold.support.sharing import tick

FILE_NAME = "reached.json"
ORIGIN_FILE = "origin"
"""Empty, and never written again. A copy of it is another inode."""
_FS_IOC_GETVERSION = 0x80087601
EVERY_S = 1.0


class _Note(msgspec.Struct):
    follows: frozenset[str]
    """Entries are numbered anew after a rescue."""
    reached: Reached
    origin: str = ""
    """Releases up to 0.5.0 did not note it."""


def recall(state: NodeState) -> None:
    """Call before the node answers. Without a note it vouches for nobody."""
    path = state.data.path / FILE_NAME
    with contextlib.suppress(OSError, ValueError):
        if not state.settings.start_without_silent_s:
            return path.unlink()  # It would be stale by the time that the setting came back.
        if (note := msgspec.json.decode(path.read_bytes(), type=_Note)).follows == state.data.memory.follows:
            state.is_copy = bool(note.origin) and note.origin != _origin(state)
            state.reached = note.reached


def _origin(state: NodeState) -> str:
    """The inode's number, and its generation where the file system has those: it uses numbers again."""
    if not (path := state.data.path / ORIGIN_FILE).exists():
        files.write(path, b"")
    generation = b""
    with path.open("rb") as file, contextlib.suppress(OSError):
        generation = fcntl.ioctl(file, _FS_IOC_GETVERSION, bytes(8))
    return f"{path.stat().st_ino} {generation.hex()}"


def _write(state: NodeState, follows: frozenset[str], reached: Reached) -> None:
    files.write(state.data.path / FILE_NAME, msgspec.json.encode(_Note(follows, reached, _origin(state))))


async def keep_noted(state: NodeState, peers: Peers) -> None:
    """Each look is noted a tick later, when a sound member that was a moment behind has caught up."""
    last = _Note(state.data.memory.follows, {})
    while True:
        await tick(EVERY_S)
        if last.follows != (follows := state.data.memory.follows):
            last, state.reached = _Note(follows, {}), None
        if not state.serving:
            continue
        urls = list(state.map.voters.values())
        known = {**(state.reached or {}), **last.reached}
        reached = {url: known[url] for url in urls if url in known}
        if last.reached and (reached != state.reached or state.is_copy):
            state.reached, state.is_copy = reached, False
            try:
                await asyncio.to_thread(_write, state, follows, reached)
            except OSError as error:
                state.disk_failed(error)
        applied = await asyncio.gather(*(_applied(peers, url, follows) for url in urls))
        last = _Note(follows, {url: entry for url, entry in zip(urls, applied, strict=True) if entry})


async def _applied(peers: Peers, url: str, follows: frozenset[str]) -> int:
    """0 unless it serves: only then has an old disk caught up."""
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(0.9 * EVERY_S):
            if (info := await peers.info(url)).serving and info.follows == follows:
                return (await EtcdAdmin(peers, info.ledger_url).status()).applied
    return 0
