"""Paths that people type."""

import os
import re

from layerfold.errors import LayerfoldError

# `Path` has made one slash of a URL's two. The other form is that of scp and rsync.
_ELSEWHERE = re.compile(r"[^/]+:(/|$)|[\w.-]+@[\w.-]+:")


def refuse_url(path: str | os.PathLike[str], what: str) -> None:
    """To the system `s3://bucket` is a folder named `s3:`, so a write to it would succeed."""
    if _ELSEWHERE.match(text := os.fspath(path)):
        shown = re.sub(":/+", "://", text, count=1)
        raise LayerfoldError(
            f"{what} must be a path on this machine, not a URL: {shown}. Mount that place, or copy "
            "to or from it with its own tool. For a local folder of that name, give the whole path"
            + ". Backups go to an object store by `backup --to`, and return by `restore --from`"
            * text.startswith("s3:")
        )
