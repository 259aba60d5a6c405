"""libFuzzer on our own TLS records, under ASan and UBSan."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from layerfold.support import wire

RUNS = 100 * int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))
BEGINNINGS = [
    b"\0\2\2" + b"\0\x17\3abc" + b"\x10\x16\5\x18\0\0\1\1" + b"\x08\0\2a\x17" + b"\0\x15\2\1\0",
    b"\0\0\0" + b"\0\x16\2\4\0" + b"\0\x16\4\0\2ab" + b"\x09\x17\x80" + bytes(128) + b"\xe0\x17\1a",
    b"\1\x90\x90" + b"\0\x15\2\1\x5a" + b"\xff\0\5\x17\3\3\0\x11",
]


@pytest.mark.skipif(not shutil.which("clang"), reason="libFuzzer comes with clang")
def test_a_reader_of_pieces_agrees_with_a_reader_of_the_whole(tmp_path):
    flags = ["-O1", "-g", "-fsanitize=fuzzer,address,undefined", "-fno-sanitize-recover=all"]
    source, program = Path(__file__).with_name("records_fuzzer.c"), tmp_path / "fuzzer"
    alone = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}
    subprocess.run(["clang", *flags, "-I", *wire.__path__, source, "-o", program], env=alone, check=True)
    (corpus := tmp_path / "corpus").mkdir()
    for number, beginning in enumerate(BEGINNINGS):
        (corpus / str(number)).write_bytes(beginning)
    options = [f"-runs={RUNS}", "-seed=1", "-max_len=400"]
    # A child inherits our peak memory, which libFuzzer would hold against its limit. A grandchild does not.
    done = subprocess.run(
        ["timeout", "600", program, corpus, *options], env=alone, cwd=tmp_path, capture_output=True, text=True
    )
    assert not done.returncode and f"Done {RUNS} runs" in done.stderr, done.stderr[-3000:]
