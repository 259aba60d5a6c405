#!/usr/bin/env bash
# `layerfold install` with the real ssh, sudo, apt, pip and useradd. Only systemctl is played.
# As root on Debian 12: unshare --mount-proc --pid --fork --kill-child rehearse_install.sh EMPTY_FOLDER
# Each host is an overlay of this machine's root in memory, with an sshd on loopback.
set -euo pipefail
source=$PWD work=$(realpath "$1")
mount -t tmpfs none "$work" && cd "$work" && mkdir bin
ssh-keygen -q -t ed25519 -N '' -f id
printf '#!/bin/sh\nexec /usr/bin/ssh -F %s/config "$@"\n' "$work" >bin/ssh && chmod +x bin/ssh
printf '%s\n' 'Port 22045' "IdentityFile $work/id" 'IdentitiesOnly yes' "UserKnownHostsFile $work/known" \
  'Host 127.0.45.2' 'User admin' >config
for n in 1 2; do
  mkdir -p $n/{upper,work,root} && root=$work/$n/root
  mount -t overlay none -o lowerdir=/,upperdir=$n/upper,workdir=$n/work "$root"
  mount -t proc none "$root/proc"
  for device in null zero urandom random; do touch "$root/dev/$device" && mount --bind /dev/$device "$root/dev/$device"; done
  chroot "$root" sh -ec 'printf "#!/bin/sh\nexit 101\n" >/usr/sbin/policy-rc.d; chmod +x /usr/sbin/policy-rc.d
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends openssh-server sudo >/dev/null
    useradd -m -p "*" admin; echo "admin ALL=(ALL) NOPASSWD: ALL" >/etc/sudoers.d/admin; mkdir -p /run/sshd'
  install -m 644 id.pub "$root/etc/rehearsal.pub"
  echo "[127.0.45.$n]:22045 $(cat "$root/etc/ssh/ssh_host_ed25519_key.pub")" >>known
  install /dev/stdin "$root/usr/local/bin/systemctl" <<'SYSTEMCTL'
#!/bin/bash
case $1 in
is-active) compgen -G '/run/layerfold-*.pid' >/dev/null ;;
stop) kill "$(<"/run/$2.pid")"; while [ -f "/run/$2.pid" ]; do sleep 0.1; done ;;
enable) for unit in "${@:4}"; do [ -f "/run/$unit.pid" ] || {
  (cd /; install -d -o layerfold -m 700 /var/lib/layerfold
    setpriv --reuid layerfold --regid layerfold --clear-groups env -i \
      $(sed -n 's/^Environment=//p; s/^ExecStart=//p' "/etc/systemd/system/$unit.service") &
    echo $! >"/run/$unit.pid"; wait; rm "/run/$unit.pid") </dev/null &>>"/run/$unit.log" &
  } done ;;
esac
SYSTEMCTL
  chroot "$root" /usr/sbin/sshd -o ListenAddress=127.0.45.$n:22045 -o PasswordAuthentication=no -o AuthorizedKeysFile=/etc/rehearsal.pub
done
trap 'tail -n 5 ?/root/run/layerfold-*.log' ERR
export PATH=$work/bin:$source/.venv/bin:$PATH LAYERFOLD_CONFIG=certs/operator/operator.toml
set -x
layerfold certs certs --storage 127.0.45.1 --aggregator 127.0.45.2
time layerfold install certs --source "$source"
layerfold init tallow --set privacy=off | tail -2
layerfold retention --versions 5
time layerfold install certs --source "$source"
time layerfold install certs --source "$source" --restart
layerfold status | sed -n 1,4p
chroot 2/root ls -la /etc/layerfold /opt/layerfold
