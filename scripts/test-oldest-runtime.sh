#!/usr/bin/env bash
# Trains each family of models, and suggests words, with the phone library, on the oldest ONNX Runtime that trainer.h promises.
set -euo pipefail
cd "$(dirname "$0")/.."
version=$(sed -nE 's/.*of release ([0-9.]+) or later.*/\1/p' phone/include/layerfold/trainer.h).0
here=$PWD/build/runtime-$version
runtime=$here/onnxruntime/capi/libonnxruntime.so.$version
[ -f "$runtime" ] || .venv/bin/pip install --quiet --upgrade --no-deps --only-binary :all: \
  --python-version 3.11 --target "$here" "onnxruntime==$version"
[ -f build/phone/layerfold-train ] || scripts/build-phone.sh phone
LAYERFOLD_PHONE_RUNTIME=$runtime .venv/bin/pytest -q --numprocesses 3 tests/phone/test_{architectures,suggestions}.py \
  -k "not is_refused"
