"""Which writes a nearly full node takes, beside the room that it keeps for the open rounds' closes."""

import random
from collections import defaultdict

import pytest
from hypothesis import given
from hypothesis import strategies as st

from layerfold.protocol import names
from layerfold.storage.node.earmarks import LENT, Earmarks, Refused, Room

GB = 1 << 30
A, B, C, D = "", "b" * 16, "c" * 16, "d" * 16


def log(number, scope=A, sequence=1, mark=0):
    return names.scoped(names.log_file(names.SumName(number, "ab", sequence), mark, b""), scope)


def replay(number, scope=A, mark=0):
    return names.scoped(
        names.sum_file(names.SumName(number, "ab", names.REPLAY_SEQUENCE), 0, mark, b""), scope
    )


def file(number, scope=A, kind="weights", mark=0):
    return names.scoped(names.version_file(number, kind, b"%d" % mark).name, scope)


class Node:
    """Every model begins in round 5."""

    def __init__(self, free_gb, closes_gb, free_files=10**6):
        self.free, self.sums = Room(free_gb * GB, free_files), defaultdict(Room)
        self.earmarks = Earmarks(lambda *key: self.sums[key])
        for scope, size_gb in closes_gb.items():
            self.earmarks.note_round(scope, 4, 1)
            self.earmarks.note_close(scope, Room(size_gb * GB, size_gb))

    def takes(self, name, size_gb=1, **how):
        try:
            self.earmarks.admit(files := [(name, size_gb * GB)], self.free, **how)
        except Refused:
            return False
        self.free = self.free.minus(taken := Room(size_gb * GB, 1))
        if isinstance(parsed := names.parse_stored(name), names.SumName):
            key = names.unscoped(name)[1], parsed.round
            self.sums[key] = self.sums[key].plus(taken)
        self.earmarks.note_stored(files)
        return True

    def publish(self, scope, number, revision):
        self.earmarks.note_round(scope, number, revision)
        self.free = self.free.plus(self.sums.pop((scope, number), Room()))


def test_only_a_round_with_a_commit_keeps_room():
    node = Node(12, {A: 10, B: 3})
    assert node.takes(log(5, B, sequence=0), 0)
    assert node.takes(log(5), 2) and not node.takes(log(5, sequence=2))
    node.earmarks.keep_only([B])
    assert node.takes(log(5, B), 7)


@pytest.mark.parametrize(
    "name",
    [replay(5), file(5), file(5, kind="runnable"), file(5, kind="kit"), file(0, B), file(6)],
    ids=["a replay", "a copy to compare", "a runnable model", "a kit", "a new model", "a later number"],
)
def test_no_other_write_takes_the_kept_room_or_counts_as_the_version(name):
    node = Node(13, {A: 10})
    assert node.takes(log(5)) and not node.takes(name, 3) and node.takes(name, 2)
    node.earmarks.note_round(A, 4, 2)
    node.earmarks.note_round(A, 4, 3, is_sealed=True)
    assert not node.takes(log(5, sequence=2))


def test_a_close_a_repair_and_a_trial_may_take_it():
    node = Node(11, {A: 10})
    assert node.takes(log(5)) and node.earmarks.may_be_behind([file(5)])
    assert node.takes(log(5, sequence=0)) and node.takes(log(5), is_repair=True) and node.takes(file(3))
    node.earmarks.note_round(A, 4, 2, is_sealed=True)
    assert not node.earmarks.may_be_behind([file(5)]) and not node.takes(file(5, kind="runnable"))
    assert node.takes(file(5), 7)


def test_a_close_fits_though_the_ledger_has_grown():
    node = Node(11, {A: 10})
    assert node.takes(log(5))
    node.free = node.free.minus(Room(64 << 20, 1))
    node.earmarks.note_round(A, 4, 2, is_sealed=True)
    assert node.takes(file(5), 10) and not node.takes(file(5, mark=1))


def test_inodes_are_kept_too():
    node = Node(100, {A: 10}, free_files=12)
    assert [node.takes(log(5, sequence=sequence)) for sequence in (1, 2, 3)] == [True, True, False]


def test_a_retried_file_counts_once():
    node = Node(12, {A: 10, B: 1})
    assert node.takes(log(5))
    node.earmarks.note_round(A, 4, 2, is_sealed=True)
    assert node.takes(file(5), 4)
    node.earmarks.note_stored([(file(5), 4 * GB)])
    assert not node.takes(log(5, B))


def test_room_is_kept_for_a_version_that_the_node_was_passed_over_for():
    node = Node(14, {A: 10})
    node.earmarks.note_owed(A, {file(4): 3 * GB})
    assert not node.takes(log(5), 2) and node.takes(file(4), 3) and node.takes(log(5))


def test_the_logs_that_a_publication_frees_make_room_for_the_next():
    node = Node(60, dict.fromkeys([A, B, C, D], 10))
    assert all(node.takes(log(5, scope), 10) for scope in (A, B, C, D))
    assert not node.takes(log(5, sequence=2))


def test_a_close_that_cannot_fit_does_not_stop_one_that_can():
    node = Node(20, {A: 10, B: 3})
    assert node.takes(log(5)) and node.takes(log(5, B))
    node.free = Room(5 * GB, 100)  # Something else has filled the disk.
    node.earmarks.note_round(A, 4, 2, is_sealed=True)
    assert node.takes(file(5)) and not node.takes(file(5, mark=1), 2)
    node.earmarks.note_round(B, 4, 3, is_sealed=True)
    assert node.takes(file(5, B), 3)


@given(st.integers(0, 2**32))
def test_every_round_with_a_commit_publishes_whatever_is_written_and_whichever_close_stalls(seed):
    """Closes write in any order. One may stop for good at any point, even just before it publishes."""
    rng = random.Random(seed)
    closes = {scope: rng.randint(1, 9) for scope in rng.sample([A, B, C, D, "e" * 16], rng.randint(1, 5))}
    node, numbers = Node(rng.randint(5, 70), closes), dict.fromkeys(closes, 5)
    stalling, committed, left = rng.choice([None, *closes]), set(), {}

    def advance(scope, mark):
        number = numbers[scope]
        if scope not in left:
            node.earmarks.note_round(scope, number - 1, mark, is_sealed=True)
            left[scope] = closes[scope]
        elif left[scope]:
            left[scope] -= node.takes(file(number, scope, mark=mark))
        elif scope != stalling:
            node.publish(scope, number, mark)
            numbers[scope] += 1
            committed.remove(scope)
            del left[scope]

    for mark in range(2, 200):
        number = numbers[scope := rng.choice(list(closes))]
        other = rng.choice(
            [replay(number, scope, mark), file(number, scope, "runnable", mark), file(0, "f" * 16)]
        )
        if rng.random() < 0.1:
            node.takes(other if scope in committed else file(0, "f" * 16, mark=mark), rng.randint(1, 3))
        elif scope in left or (scope in committed and rng.random() < 0.2):
            advance(scope, mark)
        else:
            is_roomy = node.free.size_bytes >= (3 + sum(closes[one] for one in committed | {scope})) * GB
            if node.takes(log(number, scope, mark), rng.randint(1, 3)):
                committed.add(scope)
            else:
                assert not is_roomy
        assert node.free.plus(LENT).holds(Room())
    for mark in range(200, 2000):
        if waiting := sorted(committed - {stalling}):
            advance(rng.choice(waiting), mark)
    assert committed <= {stalling}


@pytest.mark.parametrize(("number", "kind"), [(900, "manifest"), (900, "receipts"), (5, "declared")])
def test_a_rescue_and_a_declaration_of_spending_may_use_the_kept_room(number, kind):
    node = Node(free_gb=4, closes_gb={A: 3})
    assert node.takes(log(5)) and not node.takes(file(900))
    assert node.takes(file(number, kind=kind))
