"""Works out whether a model trains. `status`, the table of models, makers and the metrics all ask here."""

import time
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.reports import diagnosis
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.view import View
from layerfold.privacy import across_models
from layerfold.protocol import records
from layerfold.protocol.operator import AggregatorHealth, ModelState, NodeHealth
from layerfold.storage import outage
from layerfold.support.sharing import SharedRead

_LIVE_BEAT_S = 30.0
_JOINING_S = 60.0


class Footing(NamedTuple):
    """What every model needs of the servers, as one aggregator has just found it."""

    nodes: list[NodeHealth]
    obstacle: str | None
    """Why no model can train, and what helps."""
    is_cut_off: bool
    """Only this aggregator is known to miss most nodes, so the others may be training."""
    members: Sequence[AggregatorHealth] = ()


class Standing(NamedTuple):
    state: ModelState
    needs_an_operator: bool
    """True of a model that is waiting or stalled, and of one that a recovery has left paused."""
    obstacle: str | None
    """Set if the servers are the cause. Otherwise the round says what it waits for."""


def members_of(view: View, date_s: float) -> list[AggregatorHealth]:
    """The view must have every beat."""
    found = []
    for key, member in sorted(view.members.items(), key=lambda item: item[1].name):
        beat = view.beats[key]
        leads = key == view.leader
        failing = view.traffic.get(key, records.Traffic()).failing
        ahead_s = beat.date and beat.date - date_s
        state = beat.open_uploads, beat.trouble, ahead_s, member.address, beat.cut_off_from, failing
        kind = member.release, member.newest_format, member.in_pool
        found.append(AggregatorHealth(member.name, key, leads, *state, *kind))
    return found


async def look(watcher: Aggregator) -> Footing:
    """`watcher` is the server's oldest model. An idle younger one is slow to notice an outage."""
    nodes = await watcher.tracker.blobs.health()
    members = []
    if state := watcher.tracker.state:
        members = members_of((await watcher.tracker.with_every_beat(state)).view, time.time())
    return _footing(nodes, members, watcher.me.id if watcher.me else None)


class Lookout:
    """Any number of requests share one look at the servers, which began after they came."""

    def __init__(self) -> None:
        self._shared: SharedRead[Footing] | None = None

    async def look(self, host: Host) -> Footing:
        self._shared = self._shared or SharedRead(lambda: look(host.spokesman), 0.0)
        return await self._shared()


def _footing(nodes: list[NodeHealth], members: Sequence[AggregatorHealth], my_id: str | None) -> Footing:
    if _is_cut_off([one for one in members if one.incarnation != my_id], nodes):
        return Footing(nodes, None, is_cut_off=True, members=members)
    return Footing(
        nodes, outage.cannot_store(nodes) or _none_ready(members), is_cut_off=False, members=members
    )


def of_served(
    state: State, footing: Footing, now_s: float, members: Sequence[AggregatorHealth] = ()
) -> Standing:
    """`members` are the model's own, where the caller has read every beat."""
    obstacle = footing.obstacle or (None if footing.is_cut_off else _none_ready(members))
    if not obstacle and diagnosis.lacks_quorum(*state, now_s):
        obstacle = outage.cannot_commit(footing.nodes)
    return _standing(state.view.config, state.view.round, obstacle, diagnosis.is_stalled(*state, now_s))


def of_listed(
    config: records.Config, opened: records.Round, own: Aggregator | None, footing: Footing, now_s: float
) -> Standing:
    """From records that were just read, and this server's last poll of the model, so that none is woken."""
    if own and is_deserted(own):
        is_stalled = True
    elif own and (state := own.tracker.state) and state.view.members:
        is_stalled = diagnosis.is_stalled(*state, now_s)
    else:
        is_stalled = time.time() - opened.opened_at > _JOINING_S
    return _standing(config, opened, footing.obstacle, is_stalled)


def is_deserted(model: Aggregator) -> bool:
    """A server that cannot join fences nobody, so it believes only the members that have beaten of late."""
    if not (model.fitness.of(Ailment.BARRED) and (state := model.tracker.state)):
        return False
    return all(time.time() - (beat.date or 0.0) > _JOINING_S for beat in state.view.beats.values())


def _standing(
    config: records.Config, opened: records.Round, obstacle: str | None, is_stalled: bool
) -> Standing:
    if across_models.unpaid(config, opened.number):
        return Standing("waiting", True, obstacle)
    if obstacle:
        return Standing("stalled", True, obstacle)
    return Standing("paused" if config.paused else "stalled" if is_stalled else "training", is_stalled, None)


def _none_ready(members: Sequence[AggregatorHealth]) -> str | None:
    if members and all(member.trouble for member in members):
        return f"No aggregator is ready. On {members[0].name}, {members[0].trouble}."
    return None


def _is_cut_off(others: Sequence[AggregatorHealth], nodes: Sequence[NodeHealth]) -> bool:
    """This aggregator cannot store for want of nodes, while another that beats has no trouble so far."""
    ages_s = (one.clock_ahead_s for one in others if not one.trouble)
    answering = [replace(node, fault=None) if node.fault == "down" else node for node in nodes]
    is_for_want_of_nodes = bool(outage.cannot_store(nodes)) and not outage.cannot_store(answering)
    return is_for_want_of_nodes and any(age_s is not None and abs(age_s) < _LIVE_BEAT_S for age_s in ages_s)
