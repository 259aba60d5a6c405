#!/usr/bin/env bash
# Puts the two object stores that the tests of backups drive in .tools/, from conda-forge. Needs micromamba.
set -euo pipefail
tools=$(cd "$(dirname "$0")/.." && pwd)/.tools
install() {
  [ -x "$tools/$1/bin/$2" ] || micromamba create --quiet --yes --prefix "$tools/$1" --override-channels \
    --channel conda-forge "$1=$3"
}
install seaweedfs weed 4.18
install rclone rclone 1.73.3
