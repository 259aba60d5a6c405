"""The `layerfold` command. Each module here adds its own commands with `register(app)`."""

import os
import signal
import threading

from layerfold.support import drafts


def _end(number: int, _: object) -> None:
    """End as the signal would have, but leave no draft. A server puts its own handler in this one's place."""
    drafts.remove_own()
    signal.signal(number, signal.SIG_DFL)
    signal.raise_signal(number)
    os._exit(128 + number)  # A container's first process gets no signal for which it has no handler.


def main() -> None:
    # Before the imports, which take a while. Under `nohup`, SIGHUP stays ignored.
    for number in (signal.SIGTERM, signal.SIGHUP):
        if (
            threading.current_thread() is threading.main_thread()
            and signal.getsignal(number) == signal.SIG_DFL
        ):
            signal.signal(number, _end)
    from layerfold.cli._app import run

    run()
