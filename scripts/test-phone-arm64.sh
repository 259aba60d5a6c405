#!/usr/bin/env bash
# Runs the phone library's tests of training on arm64, under qemu. Needs Debian's g++-aarch64-linux-gnu and qemu-user.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/build-phone.sh arm64 -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=aarch64 \
  -DCMAKE_C_COMPILER=aarch64-linux-gnu-gcc -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++
here=$PWD/build/arm64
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
printf '#!/usr/bin/env bash\nexec qemu-aarch64 -cpu cortex-a53 -L %q %q %q "$2"\n' \
  "$here/root" "$here/layerfold-train" "$runtime" >"$here/emulated/layerfold-train"
chmod +x "$here/emulated/layerfold-train"
LAYERFOLD_PHONE_BUILD=arm64/emulated .venv/bin/pytest -q tests/phone/test_training.py -k "same_deltas or packs or scores"
