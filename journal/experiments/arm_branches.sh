#!/usr/bin/env bash
# Hashes every block of ARM code that a phone's masking runs, in order, for three sets of secrets.
# Equal hashes mean that no branch followed them. The last run has a planted branch, and must differ.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
sed -e 's/(void)arguments;/state = (uint64_t)arguments[1][0];/' \
  -e 's/bits = LF_LEAST_BITS; bits <= LF_MOST_BITS/bits = 12; bits <= 12/' \
  -e "s/if (count > 1) .*/if (arguments[1][0] == 'p') puts(\"\");/" \
  -e 's/printf(.*/*(volatile uint64_t *)\&state = hash;/' tests/masks/phone.c >"$work/phone.c"
for level in -O3 -Os; do
  aarch64-linux-gnu-gcc $level -static -std=c11 -ffp-contract=off -I phone/shared/masks \
    phone/shared/masks/*.c "$work/phone.c" -o "$work/phone"
  for secrets in a b c p; do
    echo "$level $secrets $(qemu-aarch64 -d exec,nochain "$work/phone" $secrets 2>&1 | cut -d/ -f2 | cksum)"
  done
done
