"""The one rule: a blob is stored when k distinct pieces remain without the N // 2 nodes that hold most.

N counts every listed node, up or down. The margin is N // 2 and not the largest minority, so that the promise
also holds after one node is added or retired. At k = 1 the rule asks for a majority.
"""

from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import TypeVar

Node = TypeVar("Node", bound=Hashable)

MAX_PIECES = 255
"""All that a code over bytes has."""


def is_durable(counts: Collection[int], k: int) -> bool:
    """`counts` has an entry for each listed node: its pieces that no other entry counts."""
    return sum(sorted(counts)[: len(counts) - len(counts) // 2]) >= k


def does_its_part(own: int, others: Collection[int], k: int) -> bool:
    """Whether k pieces remain after any loss that the rule allows and that spares this node.

    Every such loss spares one node of any majority. So once a majority do their part, the blob is durable.
    """
    return own + sum(sorted(others)[: len(others) // 2]) >= k


def choose_k(usable: int, listed: int) -> int:
    """For one piece on each usable node. A larger cluster leaves slack, or one straggler would delay all."""
    most = usable - listed // 2
    return max(1, most - (most + 3) // 8)


def top_up(counts: Mapping[Node, int], usable: Sequence[Node], k: int) -> list[Node]:
    """Who gets each further piece, as evenly as makes the blob durable. `usable` must be a majority."""
    assert len(usable) > len(counts) // 2
    hoped, plan = dict(counts), []
    while not is_durable(hoped.values(), k):
        plan.append(min(usable, key=hoped.__getitem__))
        hoped[plan[-1]] += 1
    return plan
