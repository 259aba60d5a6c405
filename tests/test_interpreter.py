"""Which Pythons the command runs on."""

import sys
from types import SimpleNamespace

import pytest

from layerfold.cli import _app


@pytest.mark.parametrize(("gil", "is_refused"), [(0, True), (1, False), (None, False)])
def test_no_command_runs_with_the_gil_forced_off(monkeypatch, gil, is_refused):
    flags = {name: getattr(sys.flags, name) for name in dir(sys.flags) if not name.startswith("_")}
    monkeypatch.setattr(sys, "flags", SimpleNamespace(**flags | {"gil": gil}))
    monkeypatch.setattr(sys, "argv", ["layerfold", "storage", "--help"])
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    with pytest.raises(SystemExit) as ended:
        _app.run()
    assert "unset PYTHON_GIL" in str(ended.value.code) if is_refused else ended.value.code == 0
