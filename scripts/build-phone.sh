#!/usr/bin/env bash
# build-phone.sh NAME [CMAKE OPTIONS]: builds phone/ in build/NAME. Needs CMake, a C++17 compiler, libcrypto and libcurl.
# The headers of ONNX Runtime, nlohmann/json and xxHash come from conda-forge, unless CMAKE_PREFIX_PATH is set.
set -euo pipefail
cd "$(dirname "$0")/.."
if [ -z "${CMAKE_PREFIX_PATH:-}" ]; then
  export CMAKE_PREFIX_PATH=$PWD/.tools/phone
  if [ ! -f .tools/phone/include/xxhash.h ]; then
    command -v micromamba >/dev/null || { echo "Install micromamba, or set CMAKE_PREFIX_PATH." >&2; exit 1; }
    micromamba create -y -q -p "$CMAKE_PREFIX_PATH" -c conda-forge --no-deps \
      'onnxruntime-cpp=1.24.2=*cpu*' nlohmann_json xxhash
  fi
fi
cmake -S phone -B "build/$1" --log-level=WARNING -DLAYERFOLD_TOOLS=ON "${@:2}" >/dev/null
cmake --build "build/$1" --parallel "$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)" >/dev/null
