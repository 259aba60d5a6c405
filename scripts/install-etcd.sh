#!/usr/bin/env bash
# Puts etcd in VENV/bin unless it is on PATH. Unpacks a package; installs no service.
set -euo pipefail
venv=$(cd "$1" && pwd)
if [ -x "$venv/bin/etcd" ] || command -v etcd >/dev/null; then exit 0; fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

from_debian() {
  command -v apt-get >/dev/null || return 1
  mkdir -p "$work/lists/partial"
  local private=(-qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")
  (cd "$work" && apt-get "${private[@]}" update && apt-get "${private[@]}" download etcd-server) &&
    dpkg -x "$work"/etcd-server*.deb "$work/root" && cp "$work/root/usr/bin/etcd" "$venv/bin/"
}

from_debian || {
  echo "Could not get etcd from Debian. Put etcd 3.5 (3.5.6 or later) on PATH." >&2
  exit 1
}
