import itertools
import os
import random

import numpy as np
import pytest

from layerfold.support import pages
from layerfold.support.pages import recycled_buffer


@pytest.fixture(autouse=True)
def fresh_pool(monkeypatch):
    monkeypatch.setattr(pages, "RECYCLED_BYTES", 32 << 20)
    monkeypatch.setattr(pages, "_pool", pages._Pool())


def address(view):
    return np.frombuffer(view, np.uint8).ctypes.data


def test_a_buffer_is_lent_again_only_when_no_view_of_it_is_left():
    first = recycled_buffer(5 << 20)
    place, views = address(first), [first[7:9], np.frombuffer(first, np.uint8).reshape(5, -1)[3].data]
    del first
    while views:
        assert address(recycled_buffer(6 << 20)) != place
        views.pop()
    again = recycled_buffer(7 << 20)
    assert (address(again), len(again)) == (place, 7 << 20)


def test_a_borrowed_buffer_goes_back_with_its_block():
    with pages.borrowed(1 << 20) as first:
        assert address(recycled_buffer(1 << 20)) != address(first)
    assert address(recycled_buffer(1 << 20)) == address(first)


def test_buffers_never_overlap_even_when_more_are_wanted_than_is_kept():
    rng, held = random.Random(0), []
    for step in range(2000):
        pages.keep_at_most(32 + step // 250 << 20)
        held.append(recycled_buffer(size_bytes := rng.randrange(5 << 20)))
        assert len(held[-1]) == size_bytes
        spans = sorted((address(view), address(view) + len(view)) for view in held)
        assert all(one[1] <= other[0] for one, other in itertools.pairwise(spans))
        held = rng.sample(held, min(len(held), rng.randrange(12, 20)))


def test_what_is_not_filled_goes_back_at_once_and_what_does_not_fit_is_counted():
    held = [recycled_buffer(20 << 20, lambda _: 1 << 20) for _ in range(13)]
    assert [len(view) for view in held] == [1 << 20] * 13 and not pages.overflow_bytes()
    assert len(recycled_buffer(20 << 20)) == pages.overflow_bytes()


def test_a_python_without_memfd_has_files_in_memory(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    (memory := pages.file_buffer(5))[:] = b"hello"
    assert os.pread(memory.obj.fileno(), 5, 0) == b"hello"


def test_a_pool_that_grows_keeps_only_the_old_pages_that_are_in_use():
    kept, late, early = (recycled_buffer(4 << 20) for _ in range(3))
    for view in kept, late, early:
        view[:] = b"\1" * len(view)
    old = np.frombuffer(pages._pool._arena.memory, np.uint8)  # A page that was given back reads as zeros.
    del early, view
    pages.keep_at_most(64 << 20)
    recycled_buffer(1 << 20)
    assert old.sum() == 8 << 20
    del late
    recycled_buffer(1 << 20)
    assert old.sum() == sum(kept) == 4 << 20
