"""The C, built as a phone would build it: its fixed hash, and that no branch or address follows a secret."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.kit.masked import native_sources

HASH = "0073154f0ebe19b0"
BUILDS = ["gcc -O3", "gcc -Os -DVECTORISED=", *(["clang -O2"] if shutil.which("clang") else [])]
FLAGS = ["-std=c11", "-Wall", "-Wextra", "-Werror", "-ffp-contract=off", "-gdwarf-4", "-DWATCHED"]


@pytest.mark.skipif(not shutil.which("valgrind"), reason="needs valgrind")
@pytest.mark.parametrize("command", BUILDS)
def test_no_branch_or_address_depends_on_a_secret(command, tmp_path):
    program, sources = tmp_path / "phone", [*native_sources(), Path(__file__).with_name("phone.c")]
    subprocess.run([*command.split(), *FLAGS, "-I", sources[0].parent, *sources, "-o", program], check=True)
    assert subprocess.check_output([program], text=True).strip() == HASH
    watched = ["valgrind", "--quiet", "--error-exitcode=9", program]
    clean = subprocess.run(watched, capture_output=True, text=True)
    assert (clean.returncode, clean.stderr, clean.stdout.strip()) == (0, "", HASH)
    planted = subprocess.run([*watched, "leak"], capture_output=True, text=True)
    assert planted.returncode == 9 and "uninitialised value" in planted.stderr
