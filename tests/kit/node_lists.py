"""Walks through the changes of the lists of nodes, and what each step risks."""

import itertools


def named(prefix, count):
    return {f"{prefix}{index}": f"http://{prefix}{index}:1" for index in range(count)}


def walk(storage, edit):
    way = [storage]
    while (following := edit(way[-1])) != way[-1]:
        way.append(following)
        assert len(way) < 40
    for before, after in itertools.pairwise(way):
        assert len(set(before.everyone.values()) ^ set(after.everyone.values())) <= 1
        assert len(set(before.voters.values()) ^ set(after.voters.values())) <= 1
        assert len(set(after.everyone.values())) == len(after.everyone)
    return way


def most_voters_lost(voters, kind):
    """By trying every largest minority."""
    return max(
        len(set(lost) & set(voters)) for lost in itertools.combinations(kind, max(0, len(kind) - 1) // 2)
    )


def risks(step, machines=()):
    """Whether minorities of the two kinds together can take the majority, or a write, and one kind alone."""
    kinds = step.nodes.keys(), (step.voters.keys() | set(machines)) - step.nodes.keys()
    lost, count = [most_voters_lost(step.voters, kind) for kind in kinds], len(step.voters)
    found = {"a stop": 2 * sum(lost) >= count, "a lost write": 2 * sum(lost) > count}
    return {
        risk for risk, is_real in (found | {"a stop by one kind": 2 * max(lost) >= count}).items() if is_real
    }
