"""The `layerfold` command. Each module here adds its own commands with `register(app)`."""

import os
import signal


def main() -> None:
    # A container's first process gets no signal for which it has no handler. The imports take a while.
    if os.getpid() == 1:
        for number in (signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda number, _: os._exit(128 + number))
    from layerfold.cli._app import run

    run()
