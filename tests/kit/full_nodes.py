"""For tests of storage nodes that refuse commits, and keep their room for versions."""

from layerfold.protocol import names

LONGEST_WAIT_S = 65 + 10
"""The longest of a close's waits in docs/guarantees.md, and then the wait after a fence."""


def is_a_commit(name):
    """A trial write, which is smaller, has the sequence 0."""
    parsed = names.parse(name)
    return isinstance(parsed, names.SumName) and parsed.sequence not in (0, names.REPLAY_SEQUENCE)
