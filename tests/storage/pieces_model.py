"""An exhaustive model of one listed blob, on nodes that forget, restart, join and leave.

`python -m tests.storage.pieces_model` prints the table in the journal. The product's own rule makes the
decisions. A state is k and a sorted tuple of nameless nodes.
Nobody renews the blob. The simulation covers a write's race with a new epoch.
"""

from typing import NamedTuple

from layerfold.storage.coding import rule
from layerfold.storage.messages import majority

MISTAKES = (
    "a piece too few",
    "the margin is the largest minority",
    "the margin counts only nodes that answer",
    "ready without a census",
    "no census after a change",
    "a second change does not wait",
)


class Node(NamedTuple):
    pieces: int
    """A whole blob is k."""
    is_ready: bool = True
    """If not, its disk was lost or replaced, and it counts toward the minority."""
    is_synced: bool = True
    """It has done its part under the present list."""


def written(count, mistake):
    """Every way that a write can end: some nodes are distrusted from the start, and more turn out late."""
    for trusted in range(majority(count), count + 1):
        k = rule.choose_k(trusted, count)
        for on_time in range(majority(count), trusted + 1):
            plan = rule.top_up(dict.fromkeys(range(count), 0), range(on_time), k)
            if mistake == MISTAKES[0]:
                plan.pop()
            yield k, tuple(sorted(Node(plan.count(node)) for node in range(count)))
        if margin_of := {MISTAKES[1]: count - 1, MISTAKES[2]: trusted}.get(mistake):
            yield trusted - margin_of // 2, tuple(sorted(Node(int(node < trusted)) for node in range(count)))


def steps(k, nodes, sizes, mistake):
    def changed(listed):
        return [node._replace(is_synced=node.is_synced and mistake == MISTAKES[4]) for node in listed]

    def may_change(staying):
        """As `membership.py` has it."""
        synced = sum(node.is_ready and (node.is_synced or mistake == MISTAKES[5]) for node in staying)
        return synced >= majority(len(staying))

    doubtful = sum(not node.is_ready for node in nodes)
    for index, node in enumerate(nodes):
        if index and nodes[index - 1] == node:
            continue
        rest = nodes[:index] + nodes[index + 1 :]
        if not node.is_ready or doubtful < (len(nodes) - 1) // 2:
            for kept in {0, node.pieces}:
                yield "forget", [*rest, Node(kept, False, False)]
        if not node.is_synced:
            is_enough = rule.does_its_part(node.pieces, [other.pieces for other in rest], k)
            if is_enough or (mistake == MISTAKES[3] and not node.is_ready):
                yield "census", [*rest, Node(node.pieces)]
            elif sum(one.pieces for one in nodes) >= k:
                yield "copy", [*rest, Node(k)]
        if len(rest) in sizes and may_change(rest):
            yield "retire", changed(rest)
    if len(nodes) + 1 in sizes and may_change(nodes):
        yield "add", changed([*nodes, Node(0)])


def is_safe(k, nodes):
    """The doubtful nodes are lost, and then those that hold most, until a minority is gone."""
    sound = sorted(node.pieces for node in nodes if node.is_ready)
    return sum(sound[: len(nodes) - (len(nodes) - 1) // 2]) >= k


def explore(sizes, mistake=None):
    """Return the number of states, and the steps to one that breaks promise 5, if there is one."""
    paths = {state: (f"write on {count}",) for count in sizes for state in written(count, mistake)}
    queue = list(paths)
    for k, nodes in queue:
        if not is_safe(k, nodes):
            return len(paths), paths[k, nodes]
        for label, after in steps(k, nodes, sizes, mistake):
            if (state := (k, tuple(sorted(after)))) not in paths:
                paths[state] = (*paths[k, nodes], label)
                queue.append(state)
    return len(paths), None


if __name__ == "__main__":
    for sizes in (range(1, 8), range(8, 11)):
        print(f"{sizes[0]} to {sizes[-1]} nodes: {explore(sizes)}", flush=True)
    for mistake in MISTAKES:
        print(f"{mistake}: {explore(range(1, 8), mistake)}")
