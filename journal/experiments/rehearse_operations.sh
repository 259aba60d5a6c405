#!/bin/bash
# Follows docs/operations.md on hosts that are network namespaces, while simulated phones play rounds.
# Each host has its own name, address, /etc/layerfold and /var/lib/layerfold, and runs the systemd units'
# ExecStart as an unprivileged user. The hosts are those of deploy/compose.yaml, and five more added later.
#
# As root: rehearse_operations.sh PREFIX SCRATCH. PREFIX is an installation made for /opt/layerfold, with etcd
# in its bin/. The empty folders /opt/layerfold, /etc/layerfold and /var/lib/layerfold must exist.
set -euo pipefail
prefix=$(realpath "$1") deploy=$(realpath "$(dirname "$0")/../../deploy")
mkdir "$2" && cd "$2"
hosts=(storage-{1..4} aggregator-{1..3} ledger-{1..3} admin)
net=rehearsal-$$
declare -A pid

finish() {
    kill "${pid[@]}" 2>/dev/null || true
    wait
    for name in switch "${hosts[@]}"; do ip netns delete "$net-$name"; done
}
trap finish EXIT

ip netns add "$net-switch"
ip -n "$net-switch" link add switch up type bridge
echo "127.0.0.1 localhost" > hosts
for i in "${!hosts[@]}"; do
    host=${hosts[i]}
    echo "10.88.0.$((i + 1)) $host" >> hosts
    ip netns add "$net-$host"
    ip -n "$net-$host" link add eth0 type veth peer "port$i" netns "$net-switch"
    ip -n "$net-switch" link set "port$i" master switch up
    ip -n "$net-$host" address add "10.88.0.$((i + 1))/24" dev eth0
    for link in lo eth0; do ip -n "$net-$host" link set "$link" up; done
    install -d -o 10001 -m 700 "$host/etc" "$host/data"
done

become() {  # HOST COMMAND...
    exec ip netns exec "$net-$1" sh -ec '
        mount --bind hosts /etc/hosts; mount --bind "$1" /opt/layerfold
        mount --bind -o ro "$0/etc" /etc/layerfold; mount --bind "$0/data" /var/lib/layerfold
        cd /var/lib/layerfold; umask 077; shift
        exec setpriv --reuid 10001 --regid 10001 --clear-groups --no-new-privs --bounding-set=-all \
            env -i PATH=/opt/layerfold/bin:/usr/local/bin:/usr/bin TMPDIR=/var/lib/layerfold LAYERFOLD_CONFIG=certs/operator/operator.toml "$@"
    ' "$1" "$prefix" "${@:2}"
}
step() { echo "[$SECONDS s] $*"; }
admin() { step "$*"; (become admin "$@"); }
copy() { cp -a "admin/data/certs/hosts/$1/." "$1/etc/"; }
start() {
    local role=${1%-*}
    become "$1" $(sed -n 's/^ExecStart=//p' "$deploy/layerfold-${role/ledger/storage}.service") >> "$1.log" 2>&1 &
    pid[$1]=$!
}
stop() { step "stop $1 ${2:-}"; kill "${2:--TERM}" "${pid[$1]}"; wait "${pid[$1]}" || step "exit $?"; unset "pid[$1]"; }
get() {
    (become admin curl --silent --fail --retry 120 --retry-delay 1 --retry-all-errors --cacert certs/operator/ca.crt \
        --cert certs/operator/cluster.crt --key certs/operator/cluster.key \
        "https://$1:$([ "${1%-*}" = aggregator ] && echo 8443 || echo 7400)$2")
}
ready() { for host; do answer=$(get "$host" /readyz); step "$host: $answer"; done; }
phones() {
    (echo 'maker_keys = "../../makers"'; cat admin/data/certs/operator/operator.toml) > admin/data/certs/operator/phones.toml
    become admin layerfold simulate -c certs/operator/phones.toml --rounds "$1" --workers 3 --json >> phones.log 2>> phones.err &
    pid[phones]=$!
}
rounds() {
    local wanted=$(($(wc -l < phones.log) + $1))
    until [ "$(wc -l < phones.log)" -ge "$wanted" ]; do kill -0 "${pid[phones]}"; sleep 0.5; done
}

step "== first deployment"
admin layerfold certs certs --storage storage-1,storage-2,storage-3 --aggregator aggregator-1,aggregator-2
servers=(storage-{1,2,3} aggregator-{1,2})
for host in "${servers[@]}"; do copy "$host"; start "$host"; done
ready storage-{1,2,3}
admin layerfold nodes list
(become admin python -c '
import os, numpy, safetensors.numpy
os.mkdir("model")
layers = numpy.random.default_rng(0).standard_normal((24, 256, 256), "float32")
safetensors.numpy.save_file({f"blocks.{i}.weight": w for i, w in enumerate(layers)}, "model/model.safetensors")')
admin layerfold init ./model --set goal=12 --set quorum=2 --set quorum_wait_s=0 --set invite_s=0 \
    --set return_rate=0.3 --set learning.optimiser=mean --set privacy=off | tail -n 2
ready aggregator-{1,2}
admin layerfold keys generate root.key
admin layerfold keys endorse root.key
for i in {0..8}; do
    admin layerfold keys generate "makers/maker-$i.pem"
    admin layerfold makers add "maker-$i" "makers/maker-$i.pem.pub"
done | tail -n 2
admin layerfold retention --versions 200 --thin --yes
touch phones.log; phones 1000; rounds 2
admin layerfold status | sed -n 2p

step "== rolling restart"
for host in "${servers[@]}"; do stop "$host"; start "$host"; ready "$host"; done
rounds 1

step "== a lost disk"
stop storage-2 -KILL; rm -r storage-2/data/*; rounds 1
start storage-2; ready storage-2

step "== a lost host"
stop storage-3 -KILL
admin layerfold certs certs --storage storage-4 --forget storage-3
copy storage-4; start storage-4; get storage-4 /healthz
admin layerfold nodes replace storage-3 storage-4 https://storage-4:7400
for host in storage-{1,2} aggregator-{1,2}; do copy "$host"; done
stop storage-1; rounds 1; start storage-1; ready storage-1

step "== a lost aggregator, and a new one"
stop aggregator-2 -KILL
admin layerfold certs certs --aggregator aggregator-3 --forget aggregator-2
copy aggregator-3; start aggregator-3; ready aggregator-3; rounds 1
admin layerfold nodes forget aggregator-2

step "== backup"
admin layerfold backup backups --versions 1
admin layerfold restore backups --check
rounds 1; stop phones
get storage-1 /metrics > storage.metrics; get aggregator-1 /metrics > aggregator.metrics
step "== everything off, then on"
servers=(aggregator-{1,3} storage-{1,2,4})
for host in "${servers[@]}"; do stop "$host"; done
for host in "${servers[@]}"; do start "$host"; done
ready "${servers[@]}"

step "== every disk lost"
for host in "${servers[@]}"; do stop "$host" -KILL; done
for host in "${servers[@]}"; do rm -r "${host:?}"/data/*; done
for host in "${servers[@]}"; do start "$host"; done
ready storage-{1,2,4}
admin layerfold restore backups
admin layerfold makers list | tail -n 1
admin layerfold keys replace root.key
admin layerfold release "$( (become admin layerfold status --json) | jq .version)"
if admin layerfold resume; then exit 1; fi  # it must ask about the lost rounds
admin layerfold resume --without-privacy
phones 2; wait "${pid[phones]}"; unset "pid[phones]"

step "== a new operator key"
mv admin/data/certs/operator/operator.key{,.old}
admin layerfold keys generate certs/operator/operator.key
admin layerfold keys adopt
admin layerfold status | sed -n 2p

step "== after a leak"
become admin layerfold keys replace-all certs root.key --yes > leak.log 2>&1 &
pid[leak]=$!
until grep -q "Copy each folder" leak.log; do kill -0 "${pid[leak]}"; sleep 0.5; done
for host in "${servers[@]}"; do stop "$host"; copy "$host"; start "$host"; done
wait "${pid[leak]}"; unset "pid[leak]"; cat leak.log
ready "${servers[@]}"
admin layerfold makers list | tail -n 1
admin layerfold settings | sed -n 2p
admin layerfold resume
admin layerfold backup backups --versions 1
phones 1000; rounds 1

step "== the ledger moves to machines of its own"
admin layerfold certs certs --ledger ledger-1,ledger-2,ledger-3
for host in ledger-{1..3}; do copy "$host"; start "$host"; done
for host in ledger-{1..3}; do get "$host" /healthz; done
admin layerfold nodes move-ledger $(for host in ledger-{1..3}; do echo "$host=https://$host:7400"; done)
for host in "${servers[@]}"; do copy "$host"; done
rounds 1

step "== a node added, and one retired"
admin layerfold certs certs --storage storage-3
rm -r storage-3/data/*; copy storage-3; start storage-3; get storage-3 /healthz
admin layerfold nodes add storage-3 https://storage-3:7400
admin layerfold nodes retire storage-4
stop storage-4
admin layerfold certs certs --forget storage-4
rounds 1

step "== a power cut that one ledger node does not survive"
for host in ledger-{1..3}; do stop "$host" -KILL; done
for host in ledger-{1,2}; do start "$host"; get "$host" /healthz; done
if admin layerfold status; then exit 1; fi
admin layerfold nodes declare-lost ledger-3
ready ledger-{1,2} aggregator-{1,3}
rounds 2; stop phones
step "versions verified: $(grep -c '"verified": true' phones.log) of $(wc -l < phones.log)"
