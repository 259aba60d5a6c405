#!/usr/bin/env bash
# Runs the phone library's tests of training and suggesting, its transcripts and whole turns on arm64, under qemu. Needs Debian's g++-aarch64-linux-gnu and qemu-user.
set -euo pipefail
cd "$(dirname "$0")/.."
here=$PWD/build/arm64 libraries=$PWD/.tools/arm64
[ -f "$libraries/lib/libutf8proc.so" ] ||
  CONDA_OVERRIDE_GLIBC=2.36 micromamba create -y -q -p "$libraries" -c conda-forge --platform linux-aarch64 \
    libcurl openssl pcre2 libutf8proc
scripts/build-phone.sh arm64 -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=aarch64 \
  -DCMAKE_C_COMPILER=aarch64-linux-gnu-gcc -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++ \
  -DOPENSSL_ROOT_DIR="$libraries" -DCURL_LIBRARY="$libraries/lib/libcurl.so" -DCURL_INCLUDE_DIR="$libraries/include" \
  -DPCRE2_LIBRARY="$libraries/lib/libpcre2-8.so" -DUTF8PROC_LIBRARY="$libraries/lib/libutf8proc.so" \
  -DCMAKE_EXE_LINKER_FLAGS=-Wl,--allow-shlib-undefined
version=$(.venv/bin/python -c 'from importlib.metadata import version; print(version("onnxruntime"))')
runtime=$here/wheel/onnxruntime/capi/libonnxruntime.so.$version
[ -f "$runtime" ] || .venv/bin/pip install --quiet --upgrade --no-deps --only-binary :all: \
  --platform manylinux_2_28_aarch64 --target "$here/wheel" "onnxruntime==$version"

# The runtime crashes on the host's description of its processors, so the guest gets a Cortex-A53's.
mkdir -p "$here"/{emulated,root/proc,root/sys/devices/system/cpu}
ln -sfn /usr/aarch64-linux-gnu/lib "$here/root/lib"
printf '%s\t: %s\n' processor 0 Features 'fp asimd' 'CPU implementer' 0x41 'CPU architecture' 8 'CPU variant' 0x0 \
  'CPU part' 0xd03 'CPU revision' 4 >"$here/root/proc/cpuinfo"
for name in possible present online; do echo 0 >"$here/root/sys/devices/system/cpu/$name"; done
for name in layerfold-{train,phone,replay,suggest,tokenize}; do
  printf '#!/usr/bin/env bash\nexec qemu-aarch64 -cpu cortex-a53 -L %q %q "$@"\n' "$here/root" "$here/$name" >"$here/emulated/$name"
  chmod +x "$here/emulated/$name"
done
LAYERFOLD_PHONE_BUILD=arm64/emulated LAYERFOLD_PHONE_RUNTIME=$runtime .venv/bin/pytest -q --numprocesses 4 \
  tests/phone/test_{training,turns,bad_links,tokenizer,suggestions}.py tests/transcripts/test_native.py \
  -k "(same_deltas or packs or scores or replays or whole_turn or sealed or tls or every_script or (suggests and gpt2)) and not java"
