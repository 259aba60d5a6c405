"""A census of pieces gives one answer, however its nodes hash."""

import itertools

from layerfold.storage.coding import pieces
from layerfold.storage.coding.held_pieces import Census
from tests.storage.rig import a_sum

DATA = bytes(range(240))
BLOB = a_sum(DATA)
NAMES = [name for name, _ in pieces.cut(BLOB, DATA, 2, range(4))]


def is_durable(nodes, holdings):
    census = Census(nodes)
    for node, numbers in zip(nodes, holdings, strict=True):
        census.add(node, [NAMES[number] for number in numbers])
    return census.is_durable(BLOB)


def test_a_piece_on_two_nodes_counts_for_the_same_one_whatever_their_hashes():
    """A small integer is its own hash, so the nodes' numbers set the order of a set of them."""
    seen = set()
    one_or_two = [*itertools.combinations(range(4), 1), *itertools.combinations(range(4), 2)]
    for holdings in itertools.product(one_or_two, repeat=3):
        [answer] = {is_durable(nodes, holdings) for nodes in itertools.permutations(range(3))}
        seen.add(answer)
    assert seen == {False, True}
