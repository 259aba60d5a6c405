#!/usr/bin/env bash
# Puts the newest etcd 3.5 that Debian has in VENV/bin, unless one without known bugs is there or on PATH.
# It unpacks one program from a signed package, and changes neither the system nor apt's settings.
# With --strict after VENV, it fails where it would otherwise warn that only an old one can be had.
set -euo pipefail
target=$(cd "$1" && pwd)/bin/etcd
least=3.5.28 # As in src/layerfold/storage/etcd_releases.py.
suites="trixie trixie-backports forky sid"
keyring=/usr/share/keyrings/debian-archive-keyring.gpg

version_of() { ETCD_UNSUPPORTED_ARCH=arm64 "$1" --version 2>/dev/null | sed -n 's/^etcd Version: //p' || true; }
is_older() { [ "$1" != "$2" ] && [ "$(printf '%s\n' "$1" "$2" | sort -V | head -1)" = "$1" ]; }

found=$([ -x "$target" ] && echo "$target" || command -v etcd || true)
have=$(version_of "$found")
if ! is_older "${have:-0}" $least; then exit 0; fi

work=$(mktemp -d)
trap 'rm -rf "$work" "$target.new"' EXIT
mkdir -p "$work/lists/partial"
private=(-qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")

from_debian() {
  command -v apt-get >/dev/null || return 0
  cd "$work"
  # One source that fails must not hide what the others have.
  apt-get "${private[@]}" update 2>>log || true
  mirror=$(apt-get "${private[@]}" indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
  if [ -n "$mirror" ]; then
    for suite in $suites; do echo "deb [signed-by=$keyring] $mirror $suite main"; done >sources.list
    private+=(-o "Dir::Etc::SourceList=$work/sources.list" -o Dir::Etc::SourceParts=-)
    apt-get "${private[@]}" update 2>>log || true
  fi
  for package in $(apt-cache "${private[@]:1}" madison etcd-server | awk '$3 ~ /^3\.[45]\./ {print $3}' | sort -urV); do
    is_older "${have:-0}" "${package%%[-+]*}" || continue
    rm -rf root ./*.deb
    apt-get "${private[@]}" download "etcd-server=$package" 2>>log && dpkg -x ./*.deb root || continue
    install -m 755 root/usr/bin/etcd "$target.new"
    new=$(version_of "$target.new") # None if it needs a newer C library.
    if [ -n "$new" ]; then
      mv "$target.new" "$target" # A node may be running the old one.
      echo "Installed etcd $new as $target${have:+, in place of $have. Restart the storage nodes}."
      have=$new
      return
    fi
  done
}

from_debian
if is_older "${have:-0}" $least; then
  cat "$work/log" >&2 2>/dev/null || true
  echo "${have:+WARNING: etcd $have can corrupt data, so storage nodes refuse it. }Could not get etcd $least or a later 3.5" \
    "from Debian. Put the etcd project's own build at $target." >&2
  [ -n "$have" ] && [ "${2:-}" != --strict ]
elif first=$(command -v etcd) && is_older "$(version_of "$first")" $least; then
  echo "WARNING: the older $first is on PATH, and a node would find it and refuse to start. Put ${target%/*} before it." >&2
fi
