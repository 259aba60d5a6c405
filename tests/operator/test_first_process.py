"""In a container a command is process 1, for which the kernel drops a signal that has no handler."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

CONTAINER = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]


@pytest.mark.parametrize("command", ["aggregator", "storage", "status"])
def test_sigterm_stops_a_command_that_is_still_starting(tmp_path, command):
    if sys.platform != "linux" or subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("needs namespaces")
    os.mkfifo(settings := tmp_path / "settings.toml")
    with subprocess.Popen(
        [*CONTAINER, sys.executable, "-m", "layerfold", command, "--config", settings]
    ) as outer:
        try:
            with settings.open("w"):  # It is now reading its settings.
                psutil.Process(outer.pid).children()[0].terminate()
                assert outer.wait(30) == 128 + signal.SIGTERM
        finally:
            outer.kill()
