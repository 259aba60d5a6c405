"""No draft outlasts a signal, or the next run after a kill, and no live one is taken for a dead one."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
from unittest import mock

import pytest

from layerfold.support import drafts, files

COMMAND = """
import select, signal, sys
from pathlib import Path
from unittest import mock
from layerfold import cli
from layerfold.operator import export
from layerfold.support import files

def halfway(*_):
    print("halfway", flush=True)
    # Python runs no handler for a signal that comes just before it blocks, until that call returns.
    while not select.select([sys.stdin], [], [], 0.05)[0]:
        pass

def run():
    if sys.argv[1] == "export":
        with export._draft_of(Path(sys.argv[2])) as draft:
            files.write(draft / "model.safetensors", b"weights")
            halfway()
    else:
        with mock.patch("os.fsync", halfway):
            files.write(Path(sys.argv[2]), b"a secret", secret=True)

signal.signal(signal.SIGHUP, signal.SIG_IGN if sys.argv[3:] else signal.SIG_DFL)
with mock.patch("layerfold.cli._app.run", run):
    cli.main()
"""


@contextlib.contextmanager
def halfway(kind, path, *more):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", COMMAND, kind, path, *more], **pipes) as process:
        assert process.stdout.readline() == b"halfway\n"
        yield process
        process.communicate()


@pytest.mark.parametrize("kind", ["export", "file"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_command_that_is_told_to_stop_leaves_nothing(tmp_path, kind, number):
    with halfway(kind, tmp_path / "out") as process:
        assert os.listdir(tmp_path)
        process.send_signal(number)
        assert process.wait() == -number
    assert not os.listdir(tmp_path)


def test_a_command_under_nohup_goes_on(tmp_path):
    with halfway("export", tmp_path / "out", "nohup") as process:
        process.send_signal(signal.SIGHUP)
    assert (process.returncode, os.listdir(tmp_path)) == (0, ["out"])


@pytest.mark.parametrize("kind", ["export", "file"])
def test_the_next_run_clears_a_killed_ones_draft_and_spares_a_live_ones(tmp_path, kind):
    (tmp_path / ".export-settings").mkdir()
    with halfway(kind, tmp_path / "live") as live:
        before = set(os.listdir(tmp_path))
        with halfway(kind, tmp_path / "killed") as killed:
            killed.kill()
        assert set(os.listdir(tmp_path)) > before
        files.write(tmp_path / "next", b"")
        assert set(os.listdir(tmp_path)) == before | {"next"}
    assert (live.returncode, sorted(os.listdir(tmp_path))) == (0, [".export-settings", "live", "next"])


def test_a_draft_that_is_cleared_before_it_is_locked_is_made_again(tmp_path):
    def cleared_first(descriptor, how):
        patch.stop()
        drafts.clear(tmp_path)
        assert not os.listdir(tmp_path)
        fcntl.flock(descriptor, how)

    (patch := mock.patch.object(fcntl, "flock", cleared_first)).start()
    files.write(tmp_path / "out", b"whole")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"whole"]


def test_clearing_follows_no_link(tmp_path):
    (kept := tmp_path / "kept").mkdir()
    (kept / "file").write_bytes(b"")
    (tmp_path / ".layerfold-draft-a.folder").symlink_to(kept)
    (tmp_path / ".layerfold-draft-b").symlink_to(kept / "file")
    drafts.clear(tmp_path)
    assert os.listdir(kept) == ["file"]
