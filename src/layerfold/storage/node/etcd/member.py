"""Keeps this node's etcd member running, and lets clients use it only while it is sound."""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import secrets
import shutil
import time
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import listing, roles
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import majority
from layerfold.storage.node.etcd import certificates, child, database, folder, space, startup
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, is_frozen
from layerfold.storage.node.etcd.inspection import Inspection
from layerfold.storage.node.etcd.joining import (
    DamagedFolder,
    Joining,
    Launch,
    Log,
    Survey,
    generation,
    hear_the_unlisted,
    own_member,
    survey,
    twin_words,
    who_answers,
)
from layerfold.storage.node.state import NodeState
from layerfold.support import logs, tls

log = logging.getLogger(__name__)

POLL_S = 0.2
ATTACH_S = 0.5
RETIRED_S = 3.0
WATCH_S, SETTLED_WATCH_S = 0.5, 2.0
REACH_S, REACHED_ALL_S = 60.0, 600.0
"""Between looks at the others' peer ports. Each look costs two handshakes for every member."""
CATCH_UP_S = 60.0
"""A member that can call a working cluster, and takes in nothing for this long, is replaced."""
RETRY_BROKEN_S = 30.0
FAULTS_OF_A_BROKEN_FOLDER = 2
GLANCE_EVERY_S = 10.0
"""Between comparisons of the live keys with one other member's."""
RECOMPARE_S = 3.0
"""The least time between comparisons of the whole ledger that end badly or that others ask for."""
CATCHING_UP = "catching up with the ledger"
LAST_COPY = "its copy of the ledger is damaged, and no node has a sound one: take a backup, and restore it"
FULL_RESCUE = "the ledger is full, so the rescue waits: if this lasts, raise etcd_quota_mb on every node"


class _Stop(NamedTuple):
    cause: str
    replaces: bool = False
    """The folder is given up once the others have a quorum."""
    same_life: bool = False


class _Patience:
    """With a member that has not yet joined."""

    def __init__(self) -> None:
        self._progress, self._until_s = 0, time.monotonic() + CATCH_UP_S

    def has_run_out(self, is_excused: bool, progress: int) -> bool:
        if is_excused or progress != self._progress:
            self._progress, self._until_s = progress, time.monotonic() + CATCH_UP_S
        return time.monotonic() > self._until_s


class Member:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._settings, self._data = state.settings, state.data
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._inspection = Inspection(state, peers)
        self._tls = certificates.follow(state.settings.cluster_tls)
        self._bad_starts: Counter[child.Blame] = Counter()
        """Since it last served."""
        self._replaces = False
        self._is_outgrown = False
        """Its folder has a ledger that the cluster left behind, so it counts as empty."""
        self._last_failure = ""
        self._has_joined = self._was_judged = False
        """Of the running member."""
        self._unmarked = ""
        """The id of the rescue that it begins."""

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._state.life_of = lambda name: asyncio.run_coroutine_threadsafe(self._life_of(name), loop).result(
            TIMEOUT_S
        )
        while True:
            try:
                await self._require_own_url()
                if self._only_stores:
                    await self._attach()
                    continue
                child.listen_urls(self._settings)
                await asyncio.to_thread(self._require_usable_disk)
                if launch := await self._wait_for_turn():
                    await self._live(launch)
            except (LayerfoldError, OSError) as error:
                self._state.report = None
                self._state.say("member", str(error))
                await asyncio.sleep(1.0)

    async def _life_of(self, name: str) -> str:
        listed = {one: url for one, url in self._state.map.everyone.items() if one == name}
        found = await self._peers.survey(listed, strangers=True)
        return found[name].life if found else ""

    async def _require_own_url(self) -> None:
        """A second host with a node's settings, which may be the only voter or none. See `who_answers`."""
        url = self._settings.url
        with contextlib.suppress(Unavailable):
            if (await self._peers.info(url, strangers=True)).life != self._state.life:
                raise LayerfoldError(twin_words(self._state))

    @property
    def _only_stores(self) -> bool:
        return self._state.holds_blobs and not self._state.is_voter

    async def _attach(self) -> None:
        """Find the cluster of a node that has no etcd member. Return when it is retired."""
        state, voters = self._state, self._state.map.voters
        serving = [info for info in (await survey(state, self._peers)).values() if info.serving]
        if not self._only_stores:
            return
        if len(serving) < majority(len(voters)):
            awaited = sorted(voters.keys() - {info.name for info in serving})
            state.say("member", f"no ledger majority: waiting for {', '.join(awaited)}")
            return await asyncio.sleep(ATTACH_S)
        self._data.remember(formed=True, learner=False, cluster=serving[0].cluster)
        for path in (self._data.etcd, self._data.etcd_set_aside):  # from before the ledger moved
            await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)
        state.report, state.is_attached = None, True
        state.say("member", "")
        while self._only_stores:
            await asyncio.sleep(RETIRED_S)
        state.is_attached = False

    def _require_usable_disk(self) -> None:
        try:
            room_bytes = folder.make_room(self._data)
            if self._state.disk.free_bytes() < room_bytes:
                raise LayerfoldError(f"the disk is full: etcd needs {room_bytes >> 20} MiB to start")
            folder.require_writable(self._data)
        except OSError as error:
            raise LayerfoldError(f"cannot write in {self._data.path}: {error.strerror}") from None

    async def _wait_for_turn(self) -> Launch | None:
        joining, found, began_s = Joining(self._state, self._peers), await self._read_log(), time.monotonic()
        while not self._only_stores:
            faults = self._bad_starts["folder"]
            is_trusted = found.is_trusted and not (
                self._replaces or faults or self._bad_starts["unknown"] > 1
            )
            # Without the others, a log is given up only when it has failed twice, and then only for a while.
            is_broken = faults >= FAULTS_OF_A_BROKEN_FOLDER and time.monotonic() - began_s < RETRY_BROKEN_S
            found_now = found._replace(is_trusted=is_trusted, is_broken=is_broken or self._is_outgrown)
            try:
                launch = await joining.attempt(found_now)
                if joining.is_outdated:
                    self._state.tree, self._is_outgrown = database.Watch(), False
                return launch
            except Unavailable as error:
                self._state.say("member", f"{error}{self._last_failure}")
            except DamagedFolder as error:
                self._bad_starts["folder"] += FAULTS_OF_A_BROKEN_FOLDER
                self._last_failure, began_s = f" ({error})", time.monotonic()
            if joining.is_outdated or found.unreadable:
                found = await self._read_log()
            await asyncio.sleep(POLL_S * random.uniform(0.5, 1.5))
        return None

    async def _read_log(self) -> Log:
        try:
            position = await asyncio.to_thread(folder.read, self._data)
        except OSError as error:
            return Log(None, unreadable=str(error))
        # etcd may run on a damaged tree for a while, and fail only when this copy is needed.
        self._is_outgrown &= bool(position)
        self._state.tree = database.Watch(
            bool(position) and (self._state.tree.is_damaged or await self._has_damaged_database())
        )
        return Log(position, is_trusted=not self._state.tree.is_damaged)

    async def _has_damaged_database(self) -> bool:
        with contextlib.suppress(OSError):  # A disk that cannot be read is down, and not empty.
            return await asyncio.to_thread(folder.has_damaged_database, self._data)
        return False

    async def _live(self, launch: Launch) -> None:
        """Run etcd until it exits or must not go on."""
        state, self._has_joined, self._was_judged = self._state, False, False
        self._unmarked = secrets.token_hex(8) if launch.begins_rescue else ""
        state.metrics.etcd_starts.inc()
        state.say("member", CATCHING_UP)
        self._inspection.before_start(is_founder=bool(launch.founding_token))
        try:
            stop = await self._run_etcd(launch)
        except BaseException:
            state.life = secrets.token_hex(8)
            raise
        finally:
            state.report = None
        if not stop.same_life:
            state.life = secrets.token_hex(8)
        logs.event(log, "etcd_stopped", logging.WARNING, node=self._settings.name, cause=stop.cause)
        self._replaces |= stop.replaces
        self._last_failure = f" ({stop.cause})" if self._replaces or self._bad_starts else ""
        await asyncio.sleep(POLL_S * min(self._bad_starts.total(), 10))

    async def _run_etcd(self, launch: Launch) -> _Stop:
        state = self._state
        tuning = child.BESIDE_BLOBS if state.holds_blobs else child.ON_ITS_OWN_MACHINE
        async with contextlib.AsyncExitStack() as stack:
            copies = stack.enter_context(certificates.copies_of(self._tls.current())) if self._tls else None
            identity = copies.identity if copies else None
            command = child.command(
                self._settings, self._data.etcd, launch.peer_urls, launch.founding_token, identity
            )
            command += [child.AS_THE_ONLY_VOTER] if launch.begins_rescue else []
            descriptors = copies.descriptors if copies else ()
            process = await stack.enter_async_context(child.running(command, tuning, descriptors))
            watches = [asyncio.create_task(one) for one in (self._watch(), self._follow_tls(copies))]
            try:
                await asyncio.wait([process.exited, *watches], return_when=asyncio.FIRST_COMPLETED)
            finally:
                ended, state.serving = [watch for watch in watches if not watch.cancel()], False
            if process.exited.done():
                stop = _Stop(f"etcd exited with {process.exited.result()}: {process.last_words}")
                state.report = None
                if not self._was_judged:
                    self._bad_starts[await self._blame(process)] += 1
            else:
                stop = ended[0].result()
            state.say("member", stop.cause)
        has_failed = not self._was_judged and (stop.replaces or self._bad_starts)
        if has_failed and await self._has_damaged_database():
            self._bad_starts["folder"] += FAULTS_OF_A_BROKEN_FOLDER
            return stop._replace(cause=f"etcd's database is damaged. {stop.cause}")
        return stop

    async def _blame(self, process: child.Etcd) -> child.Blame:
        try:
            await asyncio.to_thread(self._require_usable_disk)
        except (LayerfoldError, OSError):
            return "machine"
        return child.blame(process.exited.result(), process.last_words)

    async def _follow_tls(self, copies: certificates.Copies | None) -> _Stop:
        """etcd reads its certificate and key for each connection, and the authority only when it starts."""
        if not (self._tls and copies):
            return await asyncio.Future()
        while (contents := self._tls.current()).ca == copies.contents.ca:
            copies.fill(contents)
            await asyncio.sleep(tls.LOOK_EVERY_S)
        return _Stop("the cluster has a new certificate authority")

    async def _watch(self) -> _Stop:
        state, tidied_epoch, space_due_at, reach_due_at = self._state, 0, 0.0, 0.0
        compared_at, glanced_at, patience = -math.inf, time.monotonic(), _Patience()
        while state.life_to_end != state.life:
            # A retired voter runs on until etcd drops it, since that may need its vote.
            if not state.is_voter and not state.serving:
                return _Stop("this node was retired")
            await hear_the_unlisted(state, self._peers)
            with contextlib.suppress(Unavailable):
                if self._has_joined and await self._was_left_behind():
                    self._is_outgrown = True
                    return _Stop(listing.OUTGROWN, replaces=True)
            with contextlib.suppress(Unavailable, OSError):
                if state.serving and state.tree.is_due:
                    await asyncio.to_thread(state.has_sound_tree)
                is_wanted = not state.serving or state.is_doubted or self._inspection.has_new_database
                rest_s = RECOMPARE_S if is_wanted else self._settings.scrub_interval_s
                if time.monotonic() - compared_at > rest_s:
                    others = await survey(state, self._peers)
                    if not self._has_joined and (stop := await self._join(others, patience)):
                        return stop
                    if stop := await self._compare(others):
                        return stop
                    compared_at = time.monotonic()
                if tidied_epoch != (epoch := state.epoch) and state.serving:
                    await self._remove_retired()
                    tidied_epoch = epoch
            if time.monotonic() - glanced_at > GLANCE_EVERY_S:
                glanced_at = time.monotonic()
                with contextlib.suppress(Unavailable):
                    if stop := await self._glance():
                        return stop
            if state.serving and time.monotonic() >= space_due_at:
                with contextlib.suppress(Unavailable):
                    space_due_at = await space.make_room(state, self._own) + time.monotonic()
            if state.serving and time.monotonic() >= reach_due_at:
                reach_due_at = await self._look_at_peer_ports() + time.monotonic()
            await asyncio.sleep(
                SETTLED_WATCH_S if state.is_settled else WATCH_S if state.serving else POLL_S / 2
            )
        return _Stop("the ledger lost its majority, and every member starts again")

    async def _was_left_behind(self) -> bool:
        """Whether its ledger is of old disks that make a quorum among themselves."""
        heard, memory = self._state.listing, self._data.memory
        if memory.in_rescue or not heard.outgrows(memory.listing):
            return False
        snapshot = await self._own.barrier()
        has_lists = records.STORAGE in snapshot.entries and not listing.may_be_old(snapshot)
        return has_lists and heard.outgrows(listing.Listing.read(snapshot))

    async def _join(self, others: Survey, patience: _Patience) -> _Stop | None:
        """Raise `Unavailable` until the member has a vote and can read the ledger."""
        state, voters = self._state, self._state.map.voters
        if self._data.memory.in_rescue and self._is_needless(others):
            return _Stop("enough disks have come back, so there is no rescue")
        if self._founding_failed(others):
            return _Stop("another founder restarted", same_life=True)
        running = [
            info for info in others.values() if info.running and not info.follows < self._data.memory.follows
        ]
        voting = [info for info in running if not info.learner]
        closed = await self._closed_peer_ports(others)
        if len(voting) + 1 < majority(len(voters)) and not self._data.memory.in_rescue:
            awaited = sorted(voters.keys() - {self._settings.name, *(info.name for info in voting)})
            state.say("member", f"no ledger majority: waiting for {', '.join(awaited)}")
        elif closed:
            state.say("member", f"it cannot call the etcd peer port of {', '.join(closed)}")
        is_excused = bool(closed) or await self._is_only_waiting(others)
        if patience.has_run_out(is_excused, folder.last_change_ns(self._data)):
            return _Stop("its etcd member did not join the others", replaces=True)
        if self._data.memory.learner and voting:
            if not state.is_guest and await is_frozen(self._peers, self._settings.etcd_peer_url):
                state.become_guest(is_learner=True)  # It waits for a member that froze just as it started.
            guide = max(voting, key=lambda info: (info.serving, random.random()))
            admin = EtcdAdmin(self._peers, guide.ledger_url)
            me = own_member(await admin.members(), self._settings.etcd_peer_url)
            if me and me.is_learner:
                await admin.promote(me)
        await self._own.ping()  # A learner fails this. The guide's list may be old, and proves nothing.
        self._data.remember(learner=False)
        state.amend_report(learner=False, is_spared=False)
        if self._unmarked and (stop := await self._mark_rescue(others)):
            return stop
        if self._data.memory.in_rescue:
            await self._require_rescuers()
        self._has_joined = True
        return None

    def _is_needless(self, others: Survey) -> bool:
        own = self._data.memory.follows
        left = [
            one.report for one in others.values() if one.report and (self._unmarked or one.follows != own)
        ]
        return not startup.may_go_back(len(self._state.map.voters), left)

    async def _mark_rescue(self, others: Survey) -> _Stop | None:
        """The others then give up their logs."""
        has_rival = any(info.report and info.report.position and not info.learner for info in others.values())
        if has_rival and await self._inspection.finds_damage():
            self._bad_starts["folder"] += FAULTS_OF_A_BROKEN_FOLDER
            return _Stop("its copy of the ledger is damaged, so another must begin the rescue")
        if (await self._own.status()).is_out_of_space:
            self._state.say("member", FULL_RESCUE)
            await asyncio.sleep(await space.make_room(self._state, self._own))
        await self._own.mark_rescue(self._unmarked)
        self._state.say("member", CATCHING_UP)
        self._data.remember(follows=await self._own.marked_rescues())
        self._state.report = self._state.report and replace(self._state.report, phase="running")
        self._unmarked = ""
        return None

    async def _require_rescuers(self) -> None:
        listed = self._state.map.voters
        joined = {member.name for member in await self._own.members() if not member.is_learner}
        if len(joined) < startup.rescuers_needed(len(listed)):
            awaited = f"waiting for {', '.join(sorted(listed.keys() - joined))} to join the rescue"
            self._state.say("member", awaited)
            raise Unavailable(awaited)

    async def _compare(self, others: Survey) -> _Stop | None:
        """Serve if this member's copy is sound. If not it votes on, since its log has checksums."""
        state, was_doubted, self._state.is_doubted = self._state, self._state.is_doubted, False
        try:
            await asyncio.to_thread(state.has_sound_tree)
            verdict, differing = await self._inspection.of_everything(others)
            if verdict == "unconfirmed":
                raise Unavailable("no other member confirms this one's ledger")
        except BaseException:
            state.is_doubted |= was_doubted
            raise
        self._was_judged = True
        # Where no node has a better copy, its records are served for as long as they can be read.
        is_best = sum(info.damaged for info in others.values()) + 1 == len(state.map.voters)
        if self._state.tree.is_damaged and not (is_best and verdict == "sound"):
            verdict = "damaged"
        state.amend_report(damaged=verdict == "damaged" or self._state.tree.is_damaged)
        if verdict == "sound":
            await self._serve(others)
            return None
        state.serving = False
        if verdict == "disputed":
            names = ", ".join(differing)
            state.say("member", f"its ledger differs from that of {names}, and no other node's can decide")
            return None
        damage = "its copy of the ledger is damaged, or differs from the other nodes'"
        state.say("member", f"{damage}: it is replaced once they have a majority without it")
        return _Stop(damage, replaces=True) if await self._steps_back() else None

    async def _steps_back(self) -> bool:
        """Hand on the lead, which spreads damage. Return whether the others can spare this member."""
        others, status = await survey(self._state, self._peers), await self._own.status()
        sound = [name for name, info in others.items() if info.serving and not info.damaged]
        heirs = [one for one in await self._own.members() if one.name in sound]
        if heirs and status.leader == status.header.member_id:
            await self._own.hand_lead_to(random.choice(heirs))
        # One that has yet to be judged may be about to fail on this member's database.
        voting = [info for info in others.values() if info.running and (info.serving or info.damaged)]
        is_first = not any(info.damaged and info.name < self._settings.name for info in voting)
        return bool(heirs) and is_first and len(voting) >= majority(len(self._state.map.voters))

    async def _glance(self) -> _Stop | None:
        """Ask one other member whether it holds the same live keys, and finds this node at its URL."""
        state = self._state
        others = [(name, url) for name, url in state.map.voters.items() if name != self._settings.name]
        found = await self._peers.survey(dict(random.sample(others, min(1, len(others)))))
        if await who_answers(state, self._peers, found) not in (state.life, ""):
            return _Stop(twin_words(state))
        for witness in found.values():
            # One that has no quorum may still say that it serves.
            if witness.follows - self._data.memory.follows and not (
                witness.in_rescue or await self._has_quorum()
            ):
                return _Stop("the others have rescued the ledger without it")
            if state.serving and witness.serving and not await self._inspection.agrees_on_live_keys(witness):
                state.is_doubted = True
        if state.serving and await self._inspection.may_become_original():
            state.is_doubted = True
        return None

    async def _look_at_peer_ports(self) -> float:
        """Return how long to wait before the next look.

        Raft works while all reach the leader, so a closed port would show only when the leader is lost.
        """
        others = {name: url for name, url in self._state.map.voters.items() if name != self._settings.name}
        found = await self._peers.survey(others, 1.0)
        self._state.cut_off_from = await self._closed_peer_ports(found)
        if self._state.cut_off_from:
            return space.CHECK_S
        return REACH_S if sum(info.serving for info in found.values()) < len(others) else REACHED_ALL_S

    async def _closed_peer_ports(self, others: Survey) -> list[str]:
        async def is_closed(peer_url: str) -> bool:
            with contextlib.suppress(Unavailable):
                await self._peers.call(f"{peer_url}/version", None, dict, 1.0)
                return False
            return True

        serving = [info for info in others.values() if info.serving]
        closed = await asyncio.gather(*(is_closed(info.peer_url) for info in serving))
        return [info.name for info in itertools.compress(serving, closed)]

    async def _has_quorum(self) -> bool:
        try:
            await self._own.ping()
        except Unavailable:
            return False
        return True

    async def _is_only_waiting(self, others: Survey) -> bool:
        if self._data.memory.in_rescue:  # If it has lost its quorum, it must begin anew.
            return await self._has_quorum()
        if sum(info.serving for info in others.values()) >= majority(len(self._state.map.voters)):
            return False
        return not await is_frozen(self._peers, self._settings.etcd_peer_url)

    def _founding_failed(self, others: Survey) -> bool:
        memory = self._data.memory
        if memory.formed or not memory.cluster:
            return False
        if formed := {info.cluster for info in others.values() if info.formed}:
            return memory.cluster not in formed
        everyone = len(others) + 1 == len(self._state.map.voters)
        return everyone and generation(self._state, others) != memory.cluster

    async def _serve(self, others: Survey) -> None:
        cluster = next((info.cluster for info in others.values() if info.formed and info.cluster), "")
        cluster = cluster or self._data.memory.cluster
        marked = self._data.memory.follows | await self._own.marked_rescues()
        self._data.remember(formed=True, learner=False, cluster=cluster, in_rescue=False, follows=marked)
        self._state.amend_report(formed=True, learner=False, in_rescue=False)
        self._bad_starts, self._replaces, self._last_failure = Counter(), False, ""
        self._state.serving, self._state.is_guest = True, False
        self._state.say("member", LAST_COPY if self._state.tree.is_damaged else "")
        await asyncio.to_thread(shutil.rmtree, self._data.etcd_set_aside, ignore_errors=True)

    async def _remove_retired(self) -> None:
        members = await self._own.members()
        # Read second: a member that was added after an older list was read would seem retired.
        nodes = await self._own.voters()
        for member in members:
            if member.name and not roles.is_listed(member.name, nodes):
                await self._own.remove(member)
