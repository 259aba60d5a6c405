import ast
from pathlib import Path

import pytest

from layerfold.client import machine
from tests.transcripts.player import RECORDED, read, replayed
from tests.transcripts.scenes import SCENES, recorded


@pytest.mark.parametrize("name", SCENES)
def test_the_python_machine_replays(name, tmp_path):
    """If you meant to change the protocol, run `make transcripts`."""
    lines = read(RECORDED / f"{name}.jsonl")
    assert replayed(lines, tmp_path) == lines


@pytest.mark.parametrize("name", SCENES)
def test_the_scene_still_makes_its_point(name, tmp_path):
    assert recorded(name, tmp_path)


def test_the_machine_imports_nothing_that_does_io():
    imported = set()
    for path in Path(machine.__file__).parent.glob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                imported |= {getattr(node, "module", alias.name) for alias in node.names}
    assert not imported & {"aiohttp", "asyncio", "os", "pathlib", "random", "socket", "ssl", "time"}
    assert not imported & {"layerfold.client.servers", "layerfold.client.cache"}
