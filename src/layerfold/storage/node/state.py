"""What a node knows about itself. Its loops write this, and its HTTP threads read it."""

import contextlib
import errno
import functools
import itertools
import logging
import math
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from typing import Any

from msgspec.structs import replace
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import names, records
from layerfold.protocol.operator import Fault
from layerfold.storage import messages
from layerfold.storage.coding import pieces
from layerfold.storage.listing import Listing
from layerfold.storage.messages import Obstacle
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.disk import RESERVE_BYTES, RESERVE_FILES, Disk, Folder, folder_of
from layerfold.storage.node.earmarks import Earmarks
from layerfold.storage.node.etcd import database, folder
from layerfold.storage.node.lull import Lull
from layerfold.storage.node.turns import ReadTurns, Turns
from layerfold.storage.settings import StorageSettings, checked_url
from layerfold.support import logs, release, tls
from layerfold.trust import expiry

log = logging.getLogger(__name__)

DISK_FAILURE_SHOWN_S = 10.0
REFUSAL_SHOWN_S = 30.0
"""Longer than an aggregator or a refill waits before it tries again."""
CALLER_SHOWN_S = 15.0
REMEMBERED_CALLERS = 64
HUNG_S = 20.0
FROZEN_S = 3.0
"""A process whose timers are so late has been away."""
REMEMBERED_WRITES = 50_000


def _place_of(file: str) -> Folder:
    """Its model, with its version or the round that makes that version."""
    parsed = pieces.parse_blob(file)
    return _shared_folder(parsed[0] if parsed else -1, names.unscoped(file)[1])


_shared_folder = functools.lru_cache(256)(Folder)


class Metrics:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self.stored_bytes = self._counter("stored_bytes", "Blob bytes that clients wrote")
        self.served_bytes = self._counter("served_bytes", "Blob bytes that clients read")
        self.repaired_bytes = self._counter("repaired_bytes", "Blob bytes copied from other nodes")
        self.scrubbed_bytes = self._counter("scrubbed_bytes", "Blob bytes checked against their names")
        self.damaged_blobs = self._counter("damaged_blobs", "Blobs found damaged")
        self.swept_blobs = self._counter("swept_blobs", "Blobs deleted as garbage")
        self.disk_errors = self._counter("disk_errors", "Failed disk operations")
        self.etcd_starts = self._counter("etcd_starts", "Starts of the etcd member")
        self.write_seconds = Histogram(
            "layerfold_storage_write_seconds", "Time to receive and sync a batch", registry=self.registry
        )
        self.missing_blobs = self._gauge("missing_blobs", "Blobs that this node still has to copy")
        self.ready = self._gauge("ready", "1 if /readyz passes")
        self.free_bytes = self._gauge("free_bytes", "Free space on the data disk")
        self.certificate_expiry = self._gauge("certificate_expiry_seconds", "Unix time. Infinite without TLS")

    def _counter(self, name: str, meaning: str) -> Counter:
        return Counter(f"layerfold_storage_{name}", meaning, registry=self.registry)

    def _gauge(self, name: str, meaning: str) -> Gauge:
        return Gauge(f"layerfold_storage_{name}", meaning, registry=self.registry)


class NodeState:
    def __init__(self, settings: StorageSettings, data: DataDir, disk: Disk) -> None:
        self.settings = settings
        self.data = data
        self.disk = disk
        self.report: messages.Report | None = None
        self.life = secrets.token_hex(8)
        self.launched_in = ""
        self.life_to_end = ""
        self.is_asked_to_lead = False
        self.is_asked_to_watch = False
        self.stops_s: dict[str, float] = {}
        """When each voter last said that it is about to stop."""
        self.is_doubted = False
        """Someone has had a damaged record from its member."""
        self.life_of: Callable[[str], str] = lambda _: ""
        """For HTTP threads. It calls the node of this name."""
        self.relay: Callable[[messages.Relayed], object] = lambda _: None
        """For HTTP threads. It makes this call, and returns the answer."""
        self.copy: Callable[[messages.Copying], None] | None = None
        """For HTTP threads. It fetches those blobs and stores them."""
        self.read_rounds: Callable[[], None] = lambda: None
        """For threads. It brings `earmarks` up to date with the ledger, if that answers soon."""
        self.frozen_members: Callable[[], list[str]] = list
        """For HTTP threads. It calls every etcd member."""
        self.etcd_version = ""
        self.watch = database.Watch()
        """Whether damage has been found in its member's files."""
        self.serving = False
        """Clients may use its own share of the ledger."""
        self.served_history: frozenset[str] | None = None
        """What it followed when it last served, if it still has that log."""
        self.is_attached = False
        """It has no share of the ledger, and has found its cluster's."""
        self.cut_off_from: list[str] = []
        """Running members that its etcd member cannot call."""
        self.takes_writes = False
        self.synced_epoch = 0
        self.word = messages.Word()
        self.reached: messages.Reached | None = None
        self.is_copy = False
        """Its files are not those on which it noted `reached`."""
        self.lost_blobs = self.stranded_blobs = 0
        self.mending_blobs = 0
        """Those that it has had, and has found damaged or gone."""
        self.whole_through: dict[str, int] = {}
        """By scope: it has had every kept version up to this one."""
        self.away_s, self.whole_s = -math.inf, 0.0
        """When it was last frozen or without the ledger, and when it last had every published file."""
        self._awake_until_s = math.inf
        self.doubts_folders = False
        """All that the ledger needs is to be looked for on the disk."""
        self.probe_due_s = math.inf
        """Of the next trial write. Only one that has ended puts it off."""
        self.written_s = -math.inf
        """When a client's write last ended well, which is as good as a trial."""
        self.listing = data.memory.listing
        if not (self.map.nodes and settings.ledger == "etcd"):
            self.listing = self.listing._replace(map=settings.map)
        self.learn_nodes(data.memory.heard or self.listing)
        self.listening_since_s = time.monotonic()
        self._lock, self._life_lock = threading.Lock(), threading.Lock()
        self._touched: set[Folder] = set()
        self._written: deque[str] = deque(maxlen=REMEMBERED_WRITES)
        self._places: deque[Folder] = deque(maxlen=REMEMBERED_WRITES)
        """Beside each of those. Every model's every publication would otherwise parse all the names."""
        self._obstacles = dict.fromkeys(("member", "space", "ledger", "reach", "blobs", "loops"), Obstacle())
        self._obstacles["member"] = self._obstacles["blobs"] = Obstacle("starting")
        self._disk_failure = self._refusal = (Obstacle(), 0.0)
        self._elsewhere: dict[str, tuple[str, float]] = {}
        self.turns, self.read_turns = Turns(), ReadTurns()
        self.earmarks = Earmarks(disk.room_of_sums)
        self.lull = Lull()
        self.metrics = Metrics()
        self.metrics.ready.set_function(lambda: self.info().ready)
        self.metrics.free_bytes.set_function(disk.free_bytes)
        self.metrics.certificate_expiry.set_function(lambda: tls.expires_at(settings.cluster_tls) or math.inf)

    @property
    def map(self) -> records.StorageMap:
        return self.listing.map

    @property
    def epoch(self) -> int:
        return self.listing.newness.epoch

    @property
    def nodes(self) -> dict[str, str]:
        return self.map.nodes

    @property
    def lost(self) -> frozenset[str]:
        """Nodes that an operator has told this one not to wait for."""
        word = self.word
        return word.lost if word.life == self.life else frozenset()

    @property
    def holds_blobs(self) -> bool:
        return self.map.nodes.get(self.settings.name) == self.settings.url

    @property
    def is_voter(self) -> bool:
        return self.map.voters.get(self.settings.name) == self.settings.url

    @property
    def is_member(self) -> bool:
        return self.holds_blobs or self.is_voter

    @property
    def has_ledger(self) -> bool:
        return self.serving or self.is_attached

    @property
    def is_behind(self) -> bool:
        """Versions may have been published without it."""
        return self.holds_blobs and (self.away_s >= self.whole_s or time.monotonic() > self._awake_until_s)

    def note_awake(self, next_in_s: float) -> None:
        if (now_s := time.monotonic()) > self._awake_until_s:
            self.away_s = now_s
        self._awake_until_s = now_s + next_in_s + FROZEN_S

    @property
    def is_settled(self) -> bool:
        has_doubts = self._touched or self.disk.set_aside or (self.doubts_folders and self.holds_blobs)
        return not (has_doubts or self.is_behind or any(one.words for one in self._obstacles.values()))

    def signs(self) -> object:
        """For `Lull.note`: all of it that a loop may act on. The times of writes call for nothing."""
        if self.is_doubted or self.watch.is_damaged or not (self.is_settled and self.has_ledger):
            return None
        own = vars(self) | {"probe_due_s": None, "written_s": None, "_awake_until_s": None}
        return own, self.data.memory, folder.database_id(self.data)

    def announce(self, report: messages.Report | None, launched_in: str = "") -> None:
        self.launched_in, self.report = launched_in, report

    def set_serving(self, serving: bool) -> None:
        self.serving = serving
        if serving:
            self.served_history = self.data.memory.follows

    def ask_to_stop(self, life: str) -> None:
        with self._life_lock:
            self.life_to_end = life

    def ask_to_watch(self, stopping: str) -> None:
        if stopping in self.map.voters:
            self.stops_s[stopping] = time.monotonic()
        self.is_asked_to_watch = True

    def end_rescue(self, /, **remembered: Any) -> bool:
        """Not if it has been asked to stop. Its new life makes void any such request that is on its way."""
        with self._life_lock:
            if self.life_to_end == self.life:
                return False
            self.data.remember(**remembered, in_rescue=False)
            self.amend_report(in_rescue=False)
            self.life = secrets.token_hex(8)  # Last, since `info` reads it before the report.
        return True

    def attach(self, is_attached: bool) -> None:
        self.report, self.is_attached = None, is_attached
        self.say("member", "" if is_attached else "starting")

    def amend_report(self, /, **changes: Any) -> None:
        self.report = self.report and replace(self.report, **changes)

    def learn_nodes(self, heard: Listing) -> None:
        if heard.newness > self.listing.newness:
            self.listing = heard

    def told_of(self, heard: Listing) -> None:
        if self.data.memory.formed and self.data.memory.cluster and heard.outgrows(self.listing):
            self.learn_nodes(heard)

    def note_format(self, found: int) -> None:
        """With one that this release does not know, the node ends, and never starts on this disk again."""
        if found > self.data.memory.seen_format:
            with contextlib.suppress(OSError):  # The next read tries again.
                self.data.remember(seen_format=found)

    def require_membership(self) -> None:
        if not self.is_member:
            self.takes_writes, self.synced_epoch = False, 0
            self.say("blobs", "starting")
            name, url = self.settings.name, self.settings.url
            raise Unavailable(f"not in the cluster: it joins after `layerfold nodes add {name} {url}`")

    def has_sound_tree(self, reads_disk: bool = False) -> bool:
        return self.passes(partial(self.watch.look, folder.database_of(self.data), reads_disk))

    def passes(self, finds_damage: Callable[[], bool]) -> bool:
        """A check of its member's files. The finding stays with that folder, if another takes its place."""
        watch = self.watch
        try:
            is_damaged = finds_damage()
        except FileNotFoundError:  # etcd has just replaced or purged it.
            is_damaged = False
        except OSError as error:
            logs.event(log, "ledger_unread", logging.WARNING, node=self.settings.name, reason=str(error))
            is_damaged = error.errno == errno.EIO
        if is_damaged:
            watch.is_damaged = self.is_doubted = True
        return not watch.is_damaged

    def invited_to(self, cluster: str) -> None:
        """The operator's word, which counts where the addresses in its settings cannot decide."""
        if not self.data.memory.formed and not self.launched_in:
            self.data.remember(cluster=cluster)

    def called_by(self, name: str, url: str) -> None:
        """A node that is new or has moved keeps calling the others, who may not know where it is."""
        if name and self.map.everyone.get(name) != url:
            with contextlib.suppress(LayerfoldError):
                heard = {name: (checked_url(url), time.monotonic() + CALLER_SHOWN_S)}
                others = [one for one in self._elsewhere.items() if one[0] != name]
                self._elsewhere = dict(others[-REMEMBERED_CALLERS:]) | heard

    @property
    def unlisted_callers(self) -> dict[str, str]:
        """Of late, and under a name or a URL that its list lacks."""
        return {name: url for name, (url, end_s) in self._elsewhere.items() if time.monotonic() < end_s}

    def say(self, part: str, obstacle: Obstacle | str) -> None:
        """Record what keeps this part from being ready: "" if nothing does."""
        obstacle = Obstacle(obstacle) if isinstance(obstacle, str) else obstacle
        if self._obstacles[part] != obstacle:
            self._obstacles[part] = obstacle
            logs.event(log, f"{part}_status", node=self.settings.name, status=obstacle.words or "ready")

    def disk_failed(self, error: Exception) -> None:
        if time.monotonic() > self._disk_failure[1]:
            logs.event(log, "disk_failed", node=self.settings.name, reason=str(error))
        is_full = isinstance(error, OSError) and error.errno == errno.ENOSPC
        failure = Obstacle(f"cannot write: {error}", "full" if is_full else None)
        self._disk_failure = (failure, time.monotonic() + DISK_FAILURE_SHOWN_S)
        self.metrics.disk_errors.inc()

    def refused(self, error: OSError) -> None:
        """For lack of room. It stays ready, since it may have room for any other write."""
        if time.monotonic() > self._refusal[1]:
            logs.event(log, "write_refused", logging.WARNING, node=self.settings.name, reason=error.strerror)
        self._refusal = Obstacle(str(error.strerror), "full"), time.monotonic() + REFUSAL_SHOWN_S

    def stored(self, files: Collection[str]) -> None:
        self._disk_failure = (Obstacle(), 0.0)
        self.written_s = time.monotonic()
        self.vouch_for(files)
        for name in files:
            self._touch(name)

    def vouch_for(self, files: Collection[str]) -> None:
        places = list(map(_place_of, files))
        with self._lock:
            self._written.extend(files)
            self._places.extend(places)

    def forget_writes_before(self, latest: Mapping[str, int]) -> None:
        """Only an open round's files are asked about. One that is not vouched for is written again."""
        with self._lock:
            are_kept = [version >= latest.get(scope, 0) for version, scope in self._places]
            self._written = deque(itertools.compress(self._written, are_kept), REMEMBERED_WRITES)
            self._places = deque(itertools.compress(self._places, are_kept), REMEMBERED_WRITES)

    def vouched_for(self, blobs: Iterable[str]) -> list[str]:
        """What was on the disk before this process started may be damaged, until it has been checked."""
        files = self.disk.stored(list(filter(names.parse_stored, blobs))) if self.takes_writes else []
        with self._lock:
            return list(set(files).intersection(self._written) - self.disk.set_aside)

    def vanished(self, live: set[str], listed: set[str]) -> set[str]:
        """The live sums and logs of which a file that it vouches for is gone. `listed` may be behind."""
        with self._lock:
            unlisted = set(self._written) - listed
        if not (
            gone := {
                name for name in unlisted if (blob := pieces.blob_of(name)) in live and blob not in listed
            }
        ):
            return set()
        listed = self.disk.names(None)
        return set(map(pieces.blob_of, gone - listed)) - listed

    def missed(self, blob: str) -> None:
        """A reader has asked for a blob that is not here."""
        if (place := folder_of(blob)) and place.version <= self.whole_through.get(place.scope, -1):
            self._touch(blob)

    def _touch(self, file: str) -> None:
        """If it is a version's, have its folder compared with the ledger again."""
        if place := folder_of(file):
            with self._lock:
                self._touched.add(place)

    def take_touched(self) -> set[Folder]:
        with self._lock:
            taken, self._touched = self._touched, set()
        return taken

    def check(self, name: str) -> None:
        if self.disk.set_aside_if_damaged(name):
            self._touch(name)
            self.metrics.damaged_blobs.inc()
            logs.event(log, "blob_damaged", node=self.settings.name, blob=name)

    def _ready_detail(self) -> str:
        if self.lost_blobs:
            return f"ready, but {self.lost_blobs} blobs are on no node"
        if self.cut_off_from:
            return f"ready, but it cannot call the etcd peer port of {', '.join(self.cut_off_from)}"
        if self.map != self.settings.map:
            # With an empty disk, its settings are all that it would know of the cluster.
            return "ready, but `nodes` in its settings is out of date"
        return "ready"

    def _room_bytes(self, kept_bytes: int = RESERVE_BYTES, kept_files: int = RESERVE_FILES) -> int | None:
        """Bytes that no new file can take are no room."""
        try:
            return 0 if self._room_files(kept_files) == 0 else max(0, self.disk.free_bytes() - kept_bytes)
        except OSError:
            return None

    def _room_files(self, kept_files: int = RESERVE_FILES) -> int | None:
        try:
            return None if (free := self.disk.free_files()) is None else max(0, free - kept_files)
        except OSError:
            return None

    def _disk_trouble(self, room_bytes: int | None) -> Obstacle:
        if self.holds_blobs and room_bytes == 0:
            return Obstacle(messages.NO_INODES if self._room_files() == 0 else messages.FULL, "full")
        now_s, (failure, shown_until) = time.monotonic(), self._disk_failure
        if (late_s := now_s - self.probe_due_s) > HUNG_S:
            return Obstacle(f"cannot write: the disk has not answered for {late_s:.0f} s")
        return failure if now_s < shown_until else Obstacle()

    def _fault(self, has_disk_trouble: bool) -> Fault | None:
        if self._obstacles["space"].words:
            return "ledger_full"
        if has_disk_trouble:
            return "disk"
        is_empty = self.report and self.report.phase == "waiting" and self.report.position is None
        return "empty" if is_empty else None

    def info(self) -> messages.NodeInfo:
        settings, memory, (listed, newness) = self.settings, self.data.memory, self.listing
        mending = (
            Obstacle(f"mending {self.mending_blobs} blobs", "mending") if self.mending_blobs else Obstacle()
        )
        others = (one for part, one in self._obstacles.items() if part not in ("reach", "blobs"))
        disk_trouble = self._disk_trouble(room_bytes := self._room_bytes())
        # A disk that takes nothing is why a refill does not end.
        refill = self._obstacles["blobs"]
        if self.is_behind and not refill.words:
            refill = Obstacle("refilling: looking for what was published while it was away")
        in_order = [
            *others,
            disk_trouble,
            self._obstacles["reach"],
            refill,
            mending,
        ]
        obstacle, cause = next((one for one in in_order if one.words), Obstacle())
        detail, (refusal, shown_until_s) = obstacle or self._ready_detail(), self._refusal
        if time.monotonic() < shown_until_s and obstacle in ("", refill.words):
            detail, cause = f"{obstacle or 'ready'}, but it refuses writes: {refusal.words}", refusal.cause
        return messages.NodeInfo(
            name=settings.name,
            url=settings.url,
            ready=not obstacle,
            detail=detail,
            ledger=settings.ledger,
            ledger_url=settings.etcd_client_url if settings.ledger == "etcd" else settings.url,
            serving=self.serving,
            peer_url=settings.etcd_peer_url,
            nodes=listed.nodes,
            ledger_nodes=listed.ledger_nodes,
            elsewhere={name: url for name, url in self.unlisted_callers.items() if name in self.map.everyone},
            is_ledger_machine=settings.name in settings.ledger_nodes,
            epoch=newness.epoch,
            rescued=newness.rescued,
            reshaped=newness.reshaped,
            synced_epoch=self.synced_epoch,
            is_refilling=memory.is_refilling,
            stranded_blobs=self.stranded_blobs,
            life=self.life,
            launched_in=self.launched_in,
            cluster=memory.cluster,
            formed=memory.formed,
            report=self.report,
            certificate_expires_at=tls.expires_at(settings.cluster_tls),
            certificates=expiry.of(settings.cluster_tls),
            free_bytes=room_bytes,
            free_files=self._room_files(),
            is_out_of_reserve=not (room_bytes or self._room_bytes(folder.restart_bytes(self.data), 0)),
            fault=self._fault(bool(disk_trouble.words) or room_bytes == 0),
            cause=cause,
            date=time.time(),
            uptime_s=time.monotonic() - self.listening_since_s,
            etcd_version=self.etcd_version,
            newest_format=records.LEDGER_FORMAT,
            release=release.own(),
            seen_format=memory.seen_format,
            follows=memory.follows,
            reached=self.reached,
            is_copy=self.is_copy,
            is_hung=time.monotonic() - self.probe_due_s > HUNG_S,
            former_voters=memory.former_voters,
            has_served=self.served_history == memory.follows,
        )
