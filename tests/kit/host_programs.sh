#!/usr/bin/env bash
# Stands in for each program that would reach a real host, a registry or systemd. See hosts.py.
set -euo pipefail
echo "${HOST:-operator} ${0##*/} $*" >>"$HOSTS/calls"

start() {
  local unit=/etc/systemd/system/$1.service pid=$HOSTS/$HOST/$1.pid
  [ ! -f "$pid" ] || return 0
  id "$(sed -n 's/^User=//p' "$unit")" >/dev/null
  cd /
  (
    env -i $(sed -n 's/^Environment=//p; s/^ExecStart=//p' "$unit") &
    echo $! >"$pid"
    wait
    rm "$pid"
  ) </dev/null &>>"$HOSTS/$HOST/$1.log" &
}

case "${0##*/} $*" in
"ssh "*)
  while [[ $1 == -* ]]; do shift; done
  [ -f "$HOSTS/$1/enter" ] || { echo "ssh: connect to host $1 port 22: No route to host" >&2 && exit 255; }
  HOST=$1 BASH_ENV=$HOSTS/bash-env PATH=$HOSTS/on-hosts:$PATH exec sh "$HOSTS/$1/enter" "$2"
  ;;
"apt-get "*) [ ! -f "$HOSTS/$HOST/apt-fails" ] || { echo "E: No space left on device" >&2 && exit 100; } ;;
"useradd --system "*) echo "$2:x:0:0::/:/bin/false" >>/etc/passwd ;;
"python3 -m venv "*) mkdir -p "$3/bin" && ln -sf "$(realpath "$0")" "$3/bin/pip" ;;
"pip install --quiet .")
  cp -rT . "$HOSTS/$HOST/source"
  ln -sf "$(command -v etcd)" "${0%/*}"
  # A checkout that says 99.0.0 is the made-up next release.
  version=$(sed -n 's/^version = "\(.*\)"/\1/p' pyproject.toml) command=$(command -v layerfold)
  [ "$version" != 99.0.0 ] || command="env PYTHONPATH=$(realpath "$(dirname "$(realpath "$0")")/../..") ${command%/*}/python -m tests.kit.next_release"
  printf '#!/bin/sh\n[ "$1" != --version ] || exec echo layerfold %s\nexec %s "$@"\n' "$version" "$command" >"${0%/*}/layerfold"
  chmod +x "${0%/*}/layerfold"
  ;;
"systemctl daemon-reload") ;;
"systemctl enable --quiet --now "*) for unit in "${@:4}"; do start "$unit"; done ;;
"systemctl start "*) start "$2" ;;
"systemctl is-active --quiet "*)
  for unit in "${@:3}"; do [ ! -f "$HOSTS/$HOST/$unit.pid" ] || exit 0; done
  exit 3
  ;;
"systemctl stop "*)
  [ ! -f "$HOSTS/$HOST/$2.pid" ] || kill "$(<"$HOSTS/$HOST/$2.pid")"
  while [ -f "$HOSTS/$HOST/$2.pid" ]; do sleep 0.1; done
  if [ "$2" = layerfold-aggregator ] && [ -f "$HOSTS/$HOST/while-draining" ]; then
    PATH=$HOSTS/on-operator:$PATH sh "$HOSTS/$HOST/while-draining"
  fi
  ;;
*) echo "no stand-in for: $0 $*" >&2 && exit 127 ;;
esac
