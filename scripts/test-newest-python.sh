#!/usr/bin/env bash
# Runs the given tests on the newest Python, with the package installed as on a server: without its extras.
# Needs micromamba.
set -euo pipefail
cd "$(dirname "$0")/.."
version=3.15
prefix=$PWD/.tools/python-$version
[ -x "$prefix/bin/pip" ] ||
  micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "python=$version" pip

# pip builds in the folder that it is given, and other builds use this one.
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
tar -c --exclude '*.so' --exclude '*.egg-info' --exclude __pycache__ pyproject.toml README.md src phone/shared | tar -x -C "$copy"
"$prefix/bin/pip" install --quiet --root-user-action ignore "$copy" hypothesis pytest pytest-asyncio pytest-timeout pytest-xdist
PATH=$prefix/bin:$PATH "$prefix/bin/pytest" -q "$@"
