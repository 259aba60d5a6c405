#!/usr/bin/env bash
# Puts what the chart's tests drive in .tools/kubernetes, from conda-forge. Needs micromamba.
set -euo pipefail
target=$(cd "$(dirname "$0")/.." && pwd)/.tools/kubernetes
[ -x "$target/bin/tini" ] || micromamba create --quiet --yes --prefix "$target" --override-channels --channel conda-forge \
  kubernetes-helm=4.2 kubernetes-server=1.34 kubernetes-client=1.34 tini
