"""The `layerfold` command, with an error in each of an aggregator's chores while $PLANTED names a file."""

import os
import runpy

from layerfold.aggregator import absences, server
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http.door import Door


def plant(owner, name):
    sound = getattr(owner, name)

    def failing(*arguments):
        if os.path.exists(os.environ["PLANTED"]):
            raise ZeroDivisionError("planted")
        return sound(*arguments)

    setattr(owner, name, failing)


if __name__ == "__main__":
    for place in (Load, "observe"), (Door, "batch"), (absences, "forget_old"), (server, "tick"):
        plant(*place)
    runpy.run_module("layerfold", run_name="__main__")
