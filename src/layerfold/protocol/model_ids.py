"""What a model is called. People use its name, and whatever is signed uses its id.

An id is the name, a dot and the scope, so a name that is used again is another model. The first model has no
scope. Its id is its name, or empty if it was given none, as in every cluster from before release 0.5.0.
"""

import re

from layerfold.errors import LayerfoldError

UNNAMED = "default"
"""The name of a first model that was given none."""
MOST_OFFERED = 16
"""By one check-in, or allowed by one token."""
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}")


def checked_name(name: str) -> str:
    if not _NAME.fullmatch(name):
        raise LayerfoldError(f"a model's name is up to 32 letters, digits, - and _, not {name!r:.60}")
    return name


def of(name: str, scope: str) -> str:
    return f"{name}.{scope}" if scope else name * (name != UNNAMED)


def name_of(name_or_id: str) -> str:
    return name_or_id.partition(".")[0] or UNNAMED


def scope_of(model_id: str) -> str:
    return model_id.partition(".")[2]


def in_receipts(model_id: str) -> str:
    """The first model's name none, so that phones of release 0.4.0 can check them."""
    return model_id * bool(scope_of(model_id))


def folder_of(model_id: str) -> str:
    """What comes before a file's name in an address."""
    return (scope := scope_of(model_id)) and f"{scope}/"
