"""One address with many slow downloads, beside quick phones."""

import contextlib

import pytest

from layerfold.aggregator.admission import callers
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.settings import RoundSettings

FILE_BYTES = 32_000_000


class Scene:
    """Each second, the mirror asks for ten more files, and then a phone checks in and downloads."""

    def __init__(self, mirror_bytes_s):
        self.load, self.now_s = Load(AggregatorSettings(storage=["unused"])), 0
        self.load.plan(RoundSettings())
        self._mirror_bytes_s, self._held, self.slow = mirror_bytes_s, contextlib.ExitStack(), 0

    def play(self, seconds, mirror=None, address_of=None, is_quick=True):
        """Return how many phones were invited, and let in."""
        load, served = self.load, 0
        for now_s in range(self.now_s, self.now_s + seconds):
            for _ in range(10 if mirror else 0):
                if load.has_room_for_download(now_s, caller=mirror):
                    self._held.enter_context(load.downloads.carrying(FILE_BYTES, load, mirror))
                    self.slow += 1
            moved_bytes = self._mirror_bytes_s * bool(self.slow)
            if address_of and load.slowest_stage(1, now_s)[1] >= 1:
                load.downloads.expect(now_s, caller := address_of(now_s))
                if load.has_room_for_download(now_s, caller=caller):
                    with load.downloads.carrying(FILE_BYTES, load, caller) as transfer:
                        transfer.has_finished = is_quick
                    served, moved_bytes = served + 1, moved_bytes + FILE_BYTES * is_quick
            load.observe(moved_bytes, 0, 1, now_s)
        self.now_s += seconds
        return served


@pytest.mark.parametrize("mirror_bytes_s", [2e5, 2e7])
def test_a_mirror_on_a_thin_link_keeps_out_only_itself(mirror_bytes_s):
    (scene := Scene(mirror_bytes_s)).play(300, "mirror")
    assert scene.slow < 300
    assert scene.play(60, "mirror", str) == 60


def test_phones_behind_the_mirrors_own_proxy_are_invited_however_long_it_was_alone():
    (scene := Scene(2e5)).play(3, None, lambda _: "proxy")
    scene.play(300, "proxy")
    assert scene.play(60, "proxy", lambda _: "proxy") >= 48


def test_a_link_that_has_really_shrunk_holds_back_the_phones_behind_a_proxy():
    (scene := Scene(2e5)).play(3, None, lambda _: "proxy")
    assert scene.play(300, "proxy", lambda _: "proxy", is_quick=False) < 50


@pytest.mark.parametrize(
    ("peer", "forwarded_for", "same_as"),
    [
        ("10.0.0.1", b"192.0.2.1, 192.0.2.2", "192.0.2.2"),
        ("10.0.0.1", b"\xff nonsense", "10.0.0.1"),
        ("100.64.0.1", b"192.0.2.2", "192.0.2.2"),
        ("100.128.0.1", b"192.0.2.2", "100.128.0.1"),
        ("2600::1", b"192.0.2.2", "2600::1"),
        ("10.0.0.1", b"192.0.2.1:1, 192.0.2.2:5678", "192.0.2.2"),
        ("10.0.0.1", b"[2600::1]:5678", "2600::2"),
        ("10.0.0.1", b"[2600::1]", "2600::2"),
        ("10.0.0.1", b"2600::1:5678", "2600::2"),
        ("10.0.0.1", b"[]:1", "10.0.0.1"),
        ("::ffff:10.0.0.1", b"", "10.0.0.1"),
        ("2001:db8::1", b"", "2001:db8::2"),
    ],
)
def test_a_caller_is_a_subscriber_and_only_a_private_proxy_may_name_one(peer, forwarded_for, same_as):
    assert (
        callers.named(peer, forwarded_for)
        == callers.named(same_as, b"")
        != callers.named("::ffff:10.0.0.2", b"")
    )
