#!/usr/bin/env bash
# Runs the given tests against the newest cryptography and pyOpenSSL, whatever pyproject.toml allows.
# Upstream fixes only its newest release, so when these pass beyond the pins, raise the pins and release.
set -euo pipefail
cd "$(dirname "$0")/.."
newest=$(mktemp -d)
trap 'rm -rf "$newest"' EXIT

.venv/bin/pip install --quiet --no-compile --no-warn-conflicts --target "$newest" pyopenssl cryptography
export PYTHONPATH=$newest
.venv/bin/layerfold check-tls
.venv/bin/pytest -q "$@"
