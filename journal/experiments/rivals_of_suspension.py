"""Two rules beside the suspension of votes, in its model. Neither is in the product.

`python -m journal.experiments.rivals_of_suspension [ROW...]`. See journal/a-fourth-voter.md, and for the
survivor's rule journal/suspended-votes.md.
"""

import sys

from tests.storage import model_raft as raft
from tests.storage.model_raft import Budget, Violation, changed
from tests.storage.model_suspending import Model, outline, stopped


class Overlap(Model):
    """Two majorities of four share two voters, so a node starts at once if a majority agree on who votes."""

    def second_way(self, state, i, silent):
        yield from super().second_way(state, i, silent)
        node, voters = state.nodes[i], raft.known_to(state, i).voters
        since = raft.last_change(node.log)
        is_settled = node.applied == since < len(node.log) or self.rule == "the change need not be settled"
        if not (node.phase == "waiting" and node.log and raft.id_of(state, i) in voters and is_settled):
            return
        if len(voters) != 4 and self.rule != "also for odd sizes":
            return
        for unheard, _ in self.views(state, i, silent):
            heard = [state.nodes[j] for j, _ in voters if j not in unheard and state.nodes[j].log]
            agree = [one for one in heard if one.log[: raft.last_change(one.log)] == node.log[:since]]
            if len(agree) > len(voters) // 2 or self.rule == "the voters need not agree":
                yield f"{i} starts by the overlap", self.started(state, i, heard)

    def started(self, state, i, heard):
        """The fence is by the best log that it has heard, which has every commit."""
        if self.rule == "no fence":
            return changed(state, i, phase="running")
        best = max(one.position for one in heard)
        term = max(state.nodes[i].term + 1, best.term + raft.FENCE * best.entry)
        return changed(state, i, phase="running", term=term, voted=False)

    def require_progress(self, state):
        """After a power cut from which any one of four never returns."""
        super().require_progress(state)
        if not any(one.is_lost or raft.last_change(one.log) for one in state.nodes) and self.size == 4:
            dark = state
            for j in state.listed:
                dark = stopped(dark, j)
            if not all(self.can_go_on(outline(dark), (j,)) for j in state.listed):
                raise Violation("the nodes wait for one of four")


class Survivor(Model):
    """A voter that ran on may go on with the third. Only beside such a voter is the third passed over."""

    holders = 0, 1

    def has_run_on(self, state, i):
        return i in self.holders and state.nodes[i].runs and not state.nodes[i].is_lost

    def views(self, state, i, silent):
        may_pass_over = any(self.has_run_on(state, j) for j in state.listed)
        return [
            (unheard, cut) for unheard, cut in super().views(state, i, silent) if may_pass_over or not unheard
        ]

    def as_the_survivor(self, state, i):
        node, voters = state.nodes[i], raft.known_to(state, i).voters
        is_one_of_two = len(voters) == 2 and raft.id_of(state, i) in voters
        if self.has_run_on(state, i) and is_one_of_two and node.applied == raft.last_change(node.log):
            yield from ((f"{i} goes on alone", after) for after in self.alone(stopped(state, i), i))


class Token(Survivor):
    """Only one of the two has that right. Handing it on is not modelled."""

    holders = (0,)


GOES_ON = {"past": (("remove", 2),), "rule": "the survivor goes on"}
WITH_THE_THIRD = (
    *(
        "0 goes on alone",
        "0 stands alone",
        "2 hears of its removal",
        "2 joins as a learner",
        "0 replicates to 2",
    ),
    *("2 notes that it asks for a vote", "0 promotes 2", "0 takes a write", "0 replicates to 2"),
)
RIVAL = ("1 stands in term 2 with 0's vote", "2 stands in term 2 with 3's vote")
LEARNER = ("remove", 3), ("add", 3)


def promoted_with(j):
    write = "0 takes a write", "0 replicates to 1", "0 replicates to 3"
    return (
        4,
        Budget(elections=1, losses=1),
        LEARNER,
        ("0 promotes 3", f"0 replicates to {j}", *write, "1 stop"),
    )


ROWS = [
    lambda: Overlap(4, Budget(1, 0, 0, 1, 1), movable=0).check(),
    lambda: Overlap(4, movable=4).wander(range(200)),
    lambda: Overlap(4, Budget(0, 0, 0, 2, 2), opening=RIVAL, movable=0).check(False),
    lambda: Overlap(4, Budget(0, 0, 0, 2, 2), opening=RIVAL, movable=0, rule="no fence").check(False),
    lambda: Overlap(3, Budget(1, 1, 0, 1, 1), movable=0, rule="also for odd sizes").check(False),
    lambda: Overlap(*promoted_with(1)).check(False),
    lambda: Overlap(*promoted_with(1), rule="the voters need not agree").check(False),
    lambda: Overlap(*promoted_with(2)).check(False),
    lambda: Overlap(*promoted_with(2), rule="the change need not be settled").check(False),
    lambda: Survivor(3, Budget(1, 0, 0, 1, 1), opening=WITH_THE_THIRD, **GOES_ON).check(False),
    lambda: Token(3, Budget(1, 0, 0, 1, 1), opening=WITH_THE_THIRD, **GOES_ON).check(False),
    lambda: Token(**GOES_ON).wander(range(500), needs_progress=False),
]

if __name__ == "__main__":
    for row in map(int, sys.argv[1:] or range(len(ROWS))):
        count, story = ROWS[row]()
        print(f"row {row}: {count:,} states:", "; ".join(story or ["safe"]), flush=True)
