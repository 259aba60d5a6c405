"""What can still keep a close from the room that a node kept for it."""

import contextlib

import pytest

from layerfold.protocol import names
from layerfold.storage.node.earmarks import Earmarks, Refused, Room

GB = 1 << 30
VERSION = Room(GB, 1)
SCOPES = ["a" * 16, "b" * 16, "c" * 16]


def weights(scope, data=b""):
    return [(names.scoped(names.version_file(5, "weights", data).name, scope), GB)]


def sealed(scopes):
    """Each round's logs are as large as its version."""
    earmarks = Earmarks(lambda *_: VERSION)
    for revision, scope in enumerate(scopes, 1):
        earmarks.note_round(scope, 4, revision, is_sealed=True)
        earmarks.note_close(scope, VERSION)
        earmarks.note_commit(scope, 5)
    return earmarks


def store(earmarks, files, free):
    earmarks.admit(files, free)
    earmarks.note_stored(files)
    return free.minus(VERSION)


@pytest.mark.xfail(strict=True, raises=Refused, reason="room is kept for only one close that stalls")
def test_a_close_fits_beside_two_that_have_stalled_with_their_versions_written():
    earmarks, free = sealed(SCOPES), Room(2 * GB, 1000)
    for scope in SCOPES:
        free = store(earmarks, weights(scope), free)


@pytest.mark.xfail(strict=True, raises=Refused, reason="a node cannot tell that copy from the close's file")
def test_a_copy_that_an_operator_stores_after_the_seal_leaves_the_close_its_room():
    earmarks, free = sealed(SCOPES[:1]), Room(GB, 1000)
    with contextlib.suppress(Refused):
        free = store(earmarks, weights(SCOPES[0], b"a copy to compare"), free)
    store(earmarks, weights(SCOPES[0]), free)
