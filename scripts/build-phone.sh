#!/usr/bin/env bash
# build-phone.sh NAME [CMAKE OPTIONS]: builds phone/ in build/NAME. Needs CMake, a C++17 compiler, libcrypto and libcurl.
# Its other dependencies come from conda-forge, and the source of SentencePiece from PyPI, unless CMAKE_PREFIX_PATH is set.
set -euo pipefail
cd "$(dirname "$0")/.."
if [ -z "${CMAKE_PREFIX_PATH:-}" ]; then
  export CMAKE_PREFIX_PATH=$PWD/.tools/phone
  if [ ! -f .tools/phone/include/utf8proc.h ]; then
    command -v micromamba >/dev/null || { echo "Install micromamba, or set CMAKE_PREFIX_PATH." >&2; exit 1; }
    micromamba create -y -q -p "$CMAKE_PREFIX_PATH" -c conda-forge --no-deps \
      'onnxruntime-cpp=1.24.2=*cpu*' nlohmann_json xxhash pcre2 libutf8proc
  fi
  if [ ! -d .tools/phone/sentencepiece ]; then
    # Later releases download their own dependencies as they build.
    work=$(mktemp -d -p .tools)
    trap 'rm -rf "$work"' EXIT
    echo 'sentencepiece==0.2.1 --hash=sha256:8138cec27c2f2282f4a34d9a016e3374cd40e5c6e9cb335063db66a0a3b71fad' >"$work/wanted"
    python3 -m pip download --quiet --no-deps --no-binary sentencepiece --requirement "$work/wanted" --dest "$work"
    tar -xzf "$work"/*.tar.gz -C "$work" --strip-components 1 --no-same-owner
    mv "$work/sentencepiece" .tools/phone/
  fi
fi
cmake -S phone -B "build/$1" --log-level=WARNING -DLAYERFOLD_TOOLS=ON "${@:2}" >/dev/null
cmake --build "build/$1" --parallel "$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)" >/dev/null
