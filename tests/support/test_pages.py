import numpy as np

from layerfold.support.pages import recycled_buffer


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
