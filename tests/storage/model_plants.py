"""The decisions of earlier releases that lost data or stalled, each to be planted in today's `step`."""

from unittest.mock import patch

from msgspec.structs import replace

from layerfold.storage.listing import Listing
from layerfold.storage.node.etcd import hearing, joining, outgrown, running, silence, startup, votes
from layerfold.storage.node.etcd.hands import Hands


def ask_as_0_4_0(turn, nodes):
    """Only listed names count, unless none of them says that it serves. A running member asks no other."""
    found = turn.do(Hands.ask, list(nodes.values()))
    answers = {name: found[url] for name, url in nodes.items() if url in found and found[url].name == name}
    if nodes and not any(info.serving for info in answers.values()):
        hearing._learn(turn, turn.do(Hands.ask, list(turn.me.unlisted_callers.values())).values())
    return answers


def unaware_of_damage(watch):
    return watch._turn.me._replace(has_damaged_folder=False)


def noting_only(is_kept, objection=silence.objection):
    def with_fewer_notes(voters, survivors):
        urls = [url for name, url in voters.items() if is_kept(name, survivors)]
        fewer = {n: one._replace(reached={u: one.reached[u] for u in urls}) for n, one in survivors.items()}
        return objection(voters, fewer)

    return [patch.object(silence, "objection", with_fewer_notes)]


def awaiting_a_log_that_was_given_up(reports, lost, not_awaited=startup._not_awaited):
    return not_awaited({name: replace(one, formed=False) for name, one in reports.items()}, lost)


def guides_of_any_history(_, others):
    running = [info for info in others.values() if info.running and not info.learner]
    return [info for info in running if not any(info.follows < one.follows for one in running)]


def only_learners_may_outvote(voters, reports, lost, may_outvote=startup._may_outvote):
    return [name for name in may_outvote(voters, reports, lost) if reports[name].learner]


PLANTS = {
    "deaf to new names": [
        patch.object(hearing, "ask", ask_as_0_4_0),
        patch.object(running._Watch, "_glance", lambda _: None),
        patch.object(running._Watch, "_require_the_links", lambda _: None),
    ],
    "the walk is forgotten": [patch.object(running._Watch, "_me", property(unaware_of_damage))],
    "any leader": [patch.object(joining._Start, "_require_sound_leader", lambda *_: None)],
    "the disk's list wins": [patch.object(joining._Start, "_require_later_nodes", lambda *_: None)],
    "any guide": [patch.object(Listing, "outgrows", lambda *_: False)],
    "no listening": [patch.object(outgrown, "LISTEN_S", 0)],
    "terms alone rank": [patch.object(outgrown, "lacks_the_lists", lambda *_, **__: False)],
    "no log, no disk": [patch.object(startup, "_not_awaited", awaiting_a_log_that_was_given_up)],
    "any history": [patch.object(joining._Start, "_possible_guides", guides_of_any_history)],
    "any learner's word": [patch.object(votes, "believed", dict)],
    "every listed node votes": [patch.object(votes, "still_counted", lambda voters, *_: voters)],
    "a learner may run on": [patch.object(startup, "_may_outvote", lambda *_: [])],
    "a removed member may run on": [patch.object(startup, "_may_outvote", only_learners_may_outvote)],
    # No release did this. It shows that the fence is needed.
    "an idle fence": [patch.object(joining._Start, "_fence", lambda *_: True)],
    # Nor these, which are weaker forms of `start_without_silent_s`.
    "no notes": noting_only(lambda *_: False),
    "no notes of the silent": noting_only(lambda name, survivors: name in survivors),
}
