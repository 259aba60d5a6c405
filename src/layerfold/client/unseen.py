"""Keeps a private turn going, whatever fails on its text."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from layerfold.support import logs

logger = logging.getLogger(__name__)


@contextmanager
def failures(step: str, is_private: bool = True) -> Iterator[None]:
    """A model or a tokenizer can make any error depend on the text, so it goes only to the phone's log."""
    try:
        yield
    except Exception as error:
        if not is_private:
            raise
        logs.event(logger, "private_step_failed", logging.WARNING, step=step, why=repr(error))
