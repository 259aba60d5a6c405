"""The source of earlier releases, from the repository's history."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

RELEASES = {
    "0.1.0": "467a776",
    "0.2.0": "1ad06cc",
    "0.3.0": "b52f5b1",
    "0.4.0": "142b742",
    "0.5.0": "ed39892",
    "0.6.0": "cdf463c",
    "0.7.0": "01d1903",
}
LAST = "0.6.0"
STILL_IN_USE = "0.4.0", "0.5.0", LAST
ROOT = Path(__file__).parents[2]


def environment_of(release, folder):
    """Builds that release in `folder`. A Python that is started with the result imports it."""
    archive = subprocess.run(["git", "archive", RELEASES[release]], cwd=ROOT, capture_output=True)
    if archive.returncode:
        pytest.skip("needs the repository's history")
    folder.mkdir()
    subprocess.run(["tar", "-x"], input=archive.stdout, cwd=folder, check=True)
    build = [sys.executable, "-c", "import setuptools; setuptools.setup()", "build_ext", "--inplace"]
    subprocess.run(build, cwd=folder, check=True, capture_output=True)
    env = {**os.environ, "PYTHONPATH": str(folder / "src")}
    found = subprocess.check_output(
        [sys.executable, "-c", "import layerfold; print(layerfold.__file__)"], env=env
    )
    assert Path(found.decode()).is_relative_to(folder)
    return env
