"""The one rule by which a model gets away from servers that cannot serve it. No I/O.

Each member's beat says what ails it. While every member ails, a server that does not joins the model, and it
stays for as long as that lasts. From there on it is as with one model: the sick leave it their phones and the
lead. A server that is no better off does not join, so nothing bounces: journal/handing-over.md.
"""

from collections.abc import Collection, Iterable

from layerfold.aggregator.state.view import View
from layerfold.protocol.records import Beat


def ails(beat: Beat) -> bool:
    return bool(beat.trouble or beat.is_stalling)


def all_ail(members: Collection[Beat], servers: Collection[Beat]) -> bool:
    """`servers` are the whole cluster's. If most of those stall, the cause is their load."""
    are_stalls_rare = 2 * sum(beat.is_stalling for beat in servers) <= len(servers)
    return bool(members) and all(beat.trouble or (beat.is_stalling and are_stalls_rare) for beat in members)


def missed_holders(view: View) -> tuple[str, ...]:
    """The key holders that the leader waits for and does not hear."""
    return view.beats.get(view.leader or "", Beat()).silent_holders


def has_a_complaint(view: View, my_id: str) -> bool:
    """Whether this member has told the ledger something that the visitors should read."""
    said = view.beats.get(my_id, Beat())
    return all(map(ails, [said, *view.beats.values()])) or (
        view.leader == my_id and bool(said.silent_holders)
    )


def can_do_without(view: View, my_id: str, homes: Collection[str], unheard: Iterable[str]) -> bool:
    """Whether the homes would serve as well as this member, which does not hear those key holders."""
    heirs = [view.beats.get(one, Beat()) for one, member in view.members.items() if member.name in homes]
    missed = {name for beat in heirs for name in beat.silent_holders} if view.leader == my_id else set()
    stalls_too = view.beats.get(my_id, Beat()).is_stalling
    is_one_well = any(not beat.trouble and (stalls_too or not beat.is_stalling) for beat in heirs)
    return is_one_well and missed.union(missed_holders(view)).issubset(unheard)
