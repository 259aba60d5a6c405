"""Runs the commands of docs/tutorial.md after its installation, unchanged, in a folder outside the clone.

A tiny GPT-2 lies where the hub's model is named.
"""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("transformers")

from tests.kit import texts
from tests.kit.native import BUILD, needs_library

PAGE = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()
BLOCKS = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)


@needs_library
async def test_the_tutorial_goes_from_text_to_suggested_words_and_back(tmp_path, start_cluster):
    texts.save_model(tmp_path / "distilbert")
    (tmp_path / "distilbert/model").rename(tmp_path / "distilbert/distilgpt2")
    (tmp_path / ".venv").symlink_to(sys.prefix)
    cluster = await start_cluster(checkpoint=None)  # For `layerfold up`.
    ours = {
        "PATH": f"{sys.prefix}/bin:{BUILD}:{os.environ['PATH']}",
        "LAYERFOLD_CONFIG": str(cluster.config_path),
    }
    done = subprocess.run(
        ["bash", "-ec", "".join(BLOCKS)],
        cwd=tmp_path,
        env=os.environ | ours,
        input="",
        text=True,
        capture_output=True,
    )
    said = done.stdout
    assert done.returncode == 0, said + done.stderr

    assert "which take 8.33 days" in said and said.count(": 8 counted.") == 6
    first, *_, last = json.loads((tmp_path / "rehearsal/results.json").read_text())["trial"]["points"]
    real = float(re.search(r"Version 6 has loss ([\d.]+)", said)[1])
    gain = first["overall"]["loss"] - last["overall"]["loss"]
    assert gain > 0 and real == pytest.approx(last["overall"]["loss"], abs=gain / 10)
    strips = [json.loads(line)["words"] for line in said.splitlines() if '"words":' in line]
    assert list(map(len, strips)) == [3] * 4 and all(word.startswith("it") for word in strips[1] + strips[3])
    assert "Release 3 is version 0 with a runnable model." in said
    assert (tmp_path / "shipped/model.onnx").read_bytes() != (
        tmp_path / "rolled-back/model.onnx"
    ).read_bytes()
