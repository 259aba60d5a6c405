#!/usr/bin/env bash
# install-host.sh FOLDER ROLE...: installs this checkout and the host's FOLDER, and starts each ROLE, which is
# storage, aggregator or holder. As root, on Debian 12. `layerfold install` runs it on every host.
# With --build first, it only builds the program, and changes nothing that a server uses.
set -euo pipefail
only_builds=false
[ "${1:-}" != --build ] || { only_builds=true && shift; }
(($# > 1)) || { echo "usage: $0 [--build] FOLDER ROLE..." >&2 && exit 2; }
folder=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
umask 022
units=("${@/#/layerfold-}")
for role; do ls "$folder/$role.toml" "deploy/layerfold-$role.service" >/dev/null; done

# Each checkout gets a program of its own, so that one can be built while servers run another.
home=/opt/layerfold
source_id=$(find pyproject.toml src/layerfold phone/shared -type f ! -name '*.pyc' ! -name '*.so' -exec sha256sum {} + | LC_ALL=C sort | sha256sum)
program=$home/programs/${source_id:0:16}
if [ ! -f "$program/is-whole" ]; then
  rm -rf "$program"
  apt-get update -qq >&2
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes -o DPkg::Lock::Timeout=300 python3-venv python3-dev gcc libc6-dev >&2
  /usr/bin/python3 -m venv "$program" # One on root's PATH may lie where the servers' user cannot read.
  "$program/bin/pip" install --quiet . >&2
  sync -f "$program" && touch "$program/is-whole"
fi
if [[ " $* " == *" storage "* ]]; then
  # The host keeps its etcd, which cannot go back.
  [ ! -x $home/bin/etcd ] || cmp -s $home/bin/etcd "$program/bin/etcd" || cp -P --remove-destination $home/bin/etcd "$program/bin/"
  scripts/install-etcd.sh "$program" --strict >&2
fi
$only_builds && exit

if ! [ $home/bin -ef "$program/bin" ]; then
  if systemctl is-active --quiet layerfold-{storage,aggregator,holder}; then
    echo "Its program is not this checkout's, and stays as it is while a server runs there."
  else
    for other in $home/programs/*; do # The last one stays, for going back.
      [ "$other" = "$program" ] || [ "$other/bin" -ef $home/bin ] || rm -rf "$other"
    done
    [ -L $home/bin ] || rm -rf ${home:?}/{bin,include,lib,lib64,pyvenv.cfg,source-id} # Release 0.6.0 lay here.
    ln -sfT "$program/bin" $home/bin.new && mv -T $home/bin.new $home/bin
  fi
fi

id layerfold &>/dev/null || useradd --system layerfold
install -d -m 700 /etc/layerfold
for role; do
  old=/etc/layerfold/$role.toml
  if [ -f "$old" ] && ! cmp -s "$old" "$folder/$role.toml"; then
    cp -p --backup=numbered "$old" "$old.old"
    echo "$old changed, which counts from its server's next start. The last one is $old.old."
  fi
done
# Each file comes whole and with its owner, since a running server loads certificates as they change.
new=$(mktemp -d -p /etc/layerfold)
trap 'rm -rf "$new"' EXIT
cp -aT "$folder" "$new"
chown -hR layerfold:root "$new"
(cd "$new" && find . -type d -exec install -d -o layerfold -m 700 ../{} \; -o -print0 | xargs -0 -I{} mv -fT {} ../{})
for unit in "${units[@]}"; do install -m 644 "deploy/$unit.service" /etc/systemd/system/; done
systemctl daemon-reload
systemctl enable --quiet --now "${units[@]}"
