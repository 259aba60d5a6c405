"""Runs the commands of docs/curl.md."""

import json
import os
import re
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.trust.callers import model_of, run

PAGE = Path(__file__).parents[2] / "docs/curl.md"
ABSENT = [name for name in ("bash", "curl", "jq", "xxd", "b3sum", "openssl", "tac") if not shutil.which(name)]


@pytest.mark.skipif(bool(ABSENT), reason=f"needs {ABSENT}")
async def test_the_curl_page_completes_a_round(start_cluster, tiny_settings, tiny_checkpoint, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), tls=True)
    script = "\n".join(re.findall(r"(?s)```bash\n(.*?)```", PAGE.read_text()))
    given = {
        "SERVER": cluster.urls[0],
        "MAKER": "maker-0",
        "MAKER_KEY": str(cluster.directory / "keys/makers/maker-0.pem"),
        "CURL_CA_BUNDLE": cluster.identity.ca,
    }
    done = await run("bash", "-euo", "pipefail", "-c", script, cwd=tmp_path, env=os.environ | given)
    assert done.returncode == 0, done.stdout + done.stderr

    receipt, refusal = (
        json.loads((tmp_path / name).read_text()) for name in ("receipt.json", "refusal.json")
    )
    assert (receipt["round"], receipt["phone"], refusal["reason"]) == (1, "curl-1", "conflict")
    name = f"blocks.{receipt['layers'][0]['layer']}.weight"
    moved = (await model_of(cluster, 1)).tensors[name] - tiny_checkpoint.tensors[name]
    np.testing.assert_allclose(moved, np.frombuffer(b"\x38" * 4, np.float32)[0], rtol=0.01)
