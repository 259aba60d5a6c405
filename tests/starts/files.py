"""A host's disk, in memory, in place of the bytes that `wal.py` reads and writes.

Everything above those is the product's: `folder.py`, `roll.py` and `DataDir.remember`.
"""

from typing import NamedTuple

import msgspec

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.messages import Position
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.etcd import copying, database, folder, roll, wal
from layerfold.storage.settings import address
from tests.simulation.loop import PROCESS


class Log(NamedTuple):
    """What an etcd member has synced."""

    identity: wal.Identity
    entries: tuple = ()
    term: int = 0
    vote: int = 0
    committed: int = 0

    @property
    def end(self):
        return Position(self.entries[-1].term if self.entries else 0, len(self.entries))


class Folder:
    def __init__(self, log=None):
        self.log = log

    def exists(self):
        return self.log is not None

    def glob(self, _):
        return ()


class Image(NamedTuple):
    """Of a whole disk. With no arguments it is an empty one."""

    memory: object = None
    log: Log | None = None
    set_aside: Log | None = None


class Volume:
    def __init__(self, image):
        self.memory, self.etcd, self.set_aside = image.memory, Folder(image.log), Folder(image.set_aside)

    def image(self):
        return Image(self.memory, self.etcd.log, self.set_aside.log)


class Data(DataDir):
    async def __aenter__(self):
        self._volume = volume = PROCESS.get().volume
        self.etcd, self.etcd_set_aside, self.etcd_arriving = volume.etcd, volume.set_aside, Folder()
        self._save(volume.memory or self.memory)
        return self

    async def __aexit__(self, *_):
        pass

    def _save(self, memory):
        self.memory = self._volume.memory = memory


def _last_position(place):
    return place.log.end if place.log and place.log.entries else None


def _tail_after(place, _):
    if not (log := place.log):
        return wal.Tail(Position(0, 0), 0, [])
    return wal.Tail(log.end, log.committed, list(log.entries[-1].changes) if log.entries else [])


def _identity_in(place):
    if not place.log:
        raise ValueError("there is no log")
    return place.log.identity


def _begin(place, identity):
    place.log = Log(identity)


def _move_on(place, term, committed=0):
    log = place.log
    place.log = log._replace(term=max(term, log.term + 1), vote=0, committed=committed or log.committed)


def _delete(place):
    place.log = None


def _rename(old, new):
    old.log, new.log = None, old.log


def _mentioned(data, texts, _):
    entries = data.etcd.log.entries if data.etcd.log else ()
    written = {item.value for entry in entries for item in entry.records.values()}
    written |= {msgspec.json.encode(list(entry.members.values())) for entry in entries}
    return {text for text in texts if any(text.encode() in one for one in written)}


async def _fetch(state, peers, url):
    """Only the offers travel."""
    offered = await peers.call(url + messages.LEDGER_FILES, None, list, copying.CALL_S)
    source = PROCESS.get().network.listeners.get(address(url))
    log = source and source[0].volume.etcd.log
    if not log or offered != await peers.call(url + messages.LEDGER_FILES, None, list, copying.CALL_S):
        raise Unavailable(f"the ledger at {url} changed while it was copied")
    if not (member := roll.replay(Folder(log)).ids.get(state.settings.etcd_peer_url)):
        raise Unavailable("the ledger that it copied lacks this node")
    state.data.etcd_arriving.log = log._replace(identity=log.identity._replace(member=member))


def _offer(state):
    if not (state.report and state.report.phase == "waiting"):
        raise Unavailable(f"the etcd member of {state.settings.name} is not at rest")
    return [state.life, _last_position(state.data.etcd)]


STAND_INS = {
    wal: {
        "last_position": _last_position,
        "last_snapshot": lambda _: None,
        "loadable_snapshots": lambda _: (),
        "tail_after": _tail_after,
        "identity_in": _identity_in,
        "begin": _begin,
        "_move_on": _move_on,
    },
    roll: {"replay": lambda place: roll._replayed.__wrapped__(place, None)},
    database: {"applied_entry": lambda _: 0},
    copying: {"fetch": _fetch, "offer": _offer},
    folder: {
        "_delete": _delete,
        "_rename": _rename,
        "keep_as_lost": lambda data: _delete(data.etcd_set_aside),
        "delete_set_aside": lambda data: _delete(data.etcd_set_aside),
        "database_of": lambda _: None,
        "database_id": lambda data: data.etcd.log.identity.member if data.etcd.log else 0,
        "has_damaged_database": lambda _: False,
        "last_change_ns": lambda data: _last_position(data.etcd) and data.etcd.log.end.entry,
        "has_all": lambda data, written: data.etcd.log.end >= written.end,
        "make_room": lambda _: 0,
        "require_writable": lambda _: None,
        "mentioned": _mentioned,
    },
}
