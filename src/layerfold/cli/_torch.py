"""PyTorch is an extra: servers do without it."""

import importlib.util

from layerfold.errors import LayerfoldError


def require_torch(command: str) -> None:
    if importlib.util.find_spec("torch") is None:
        raise LayerfoldError(
            f"`layerfold {command}` needs PyTorch. Run `pip install torch`, or install Layerfold "
            "with its `torch` extra."
        )


def require_extra(command: str, extra: str, *modules: str) -> None:
    if missing := [name for name in modules if importlib.util.find_spec(name) is None]:
        raise LayerfoldError(
            f"`layerfold {command}` needs {' and '.join(missing)}: install Layerfold with its `{extra}` extra"
        )
