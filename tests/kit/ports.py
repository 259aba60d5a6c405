"""Ports for a test's own listeners."""

from layerfold.local.ports import Ports

OF_THIS_TEST = Ports()
"""`tests/conftest.py` releases them after each test."""


def free_address():
    """A loopback address that nothing else takes before the test ends.

    A port that the kernel chose is no substitute: once it is closed, any outgoing connection may get it.
    """
    return "127.0.0.1", OF_THIS_TEST.reserve()
