#!/usr/bin/env bash
# Puts the object store that the tests of backups drive in .tools/seaweedfs, from conda-forge. Needs micromamba.
set -euo pipefail
target=$(cd "$(dirname "$0")/.." && pwd)/.tools/seaweedfs
[ -x "$target/bin/weed" ] || micromamba create --quiet --yes --prefix "$target" --override-channels --channel conda-forge \
  seaweedfs=4.18
