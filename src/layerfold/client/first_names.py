"""The name under which a short file was first trained on. That name decides whether the file is held out.

It is kept in an extended attribute, which goes with the file when that is renamed or moved.
"""

import errno
import functools
import logging
import os
from pathlib import Path

logger = logging.getLogger(__name__)

_ATTRIBUTE = "user.layerfold.name"


def of(path: Path) -> str:
    try:
        return os.fsdecode(os.getxattr(path, _ATTRIBUTE))
    except (OSError, AttributeError):  # It has none. Where it can have none, `keep` warns.
        return path.name


def keep(path: Path) -> None:
    try:
        os.setxattr(path, _ATTRIBUTE, os.fsencode(path.name), os.XATTR_CREATE)
    except FileExistsError:
        return
    except (OSError, AttributeError) as error:  # Python has these calls only on Linux.
        _warn_once(getattr(error, "errno", errno.ENOTSUP))


@functools.cache
def _warn_once(code: int) -> None:
    logger.warning(
        "a short text file cannot be marked as trained on, so do not rename it: %s", os.strerror(code)
    )
