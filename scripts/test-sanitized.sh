#!/usr/bin/env bash
# Runs the given tests on a copy of the package whose C is built with ASan and UBSan.
set -euo pipefail
cd "$(dirname "$0")/.."
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r src/layerfold "$copy"
find "$copy" -name '*.so' -delete

.venv/bin/python - "$copy" <<'PYTHON'
import subprocess, sys, sysconfig, tomllib
with open("pyproject.toml", "rb") as file:
    modules = tomllib.load(file)["tool"]["setuptools"]["ext-modules"]
flags = "-O1 -g1 -shared -fPIC -fsanitize=address,undefined -fno-sanitize-recover=all".split()
builds = [
    subprocess.Popen([
        "gcc", *module.get("extra-compile-args", []), *flags, "-I", sysconfig.get_path("include"),
        *module["sources"], "-o", f"{sys.argv[1]}/{module['name'].replace('.', '/')}.so",
    ])
    for module in modules
]
sys.exit(any([build.wait() for build in builds]))
PYTHON
# Python's own allocator would hide an overrun of a small object, and it never frees some.
export PYTHONPATH=$copy PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0 UBSAN_OPTIONS=print_stacktrace=1
export LD_PRELOAD="$(gcc -print-file-name=libasan.so) $(gcc -print-file-name=libstdc++.so)"
.venv/bin/python -c "from layerfold.support.wire import _wire; assert _wire.__file__.startswith('$copy')"
.venv/bin/pytest -q --capture=sys --numprocesses 2 --dist worksteal "$@"
