"""How much of a node's disk a write must leave for the versions of the open rounds."""

import pytest

from layerfold.protocol import names
from layerfold.storage.node.earmarks import Earmarks

OTHER = "0123456789abcdef"


def log(round_number, scope="", sequence=1):
    return names.scoped(names.log_file(names.SumName(round_number, "ab", sequence), 0, b""), scope)


def weights(version, scope=""):
    return names.scoped(names.version_file(version, "weights", b"").name, scope)


@pytest.fixture
def earmarks():
    made = Earmarks()
    made.note_latest("", 4, 100)
    made.note_latest(OTHER, 0, 30)
    return made


def test_only_a_round_with_a_commit_keeps_room(earmarks):
    assert earmarks.kept_from([log(5)]) == 100
    earmarks.note_stored([(log(1, OTHER, sequence=0), 1)])
    assert earmarks.kept_from([log(5)]) == 100
    earmarks.note_stored([(log(1, OTHER), 1)])
    assert earmarks.kept_from([log(5)]) == 130
    earmarks.keep_only([""])
    assert earmarks.kept_from([log(5)]) == 100


def test_versions_and_replays_may_use_it(earmarks):
    earmarks.note_stored([(log(5), 1)])
    assert earmarks.kept_from([weights(5), log(5, sequence=names.REPLAY_SEQUENCE)]) == 0


def test_it_shrinks_as_the_version_is_written_and_ends_with_the_round(earmarks):
    earmarks.note_stored([(log(5), 1), (weights(5), 60), (weights(4), 7)])
    assert earmarks.kept_from([log(1, OTHER)]) == 30 + 40
    assert earmarks.kept_from([log(6)]) == 100  # The node has yet to hear of version 5.
    earmarks.note_latest("", 5, 120)
    assert earmarks.kept_from([log(1, OTHER)]) == 30
    assert earmarks.kept_from([log(6)]) == 120
