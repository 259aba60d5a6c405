"""Runs shell commands among stand-in hosts: private namespaces, each with a name, an address and folders.

The servers and their units' commands are real. `host_programs.sh` plays ssh, apt, pip, useradd and systemd.
"""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from layerfold.sim.chaos import network
from tests.kit.pods import shadow

ROOT = Path(__file__).parents[2]
FOLDERS = ("opt/layerfold", "etc/layerfold", "etc/systemd/system", "var/lib/layerfold")
PROGRAMS = {"on-operator": ["ssh"], "on-hosts": ["apt-get", "python3", "useradd", "systemctl"]}


def clone(tmp_path):
    """Where the commands run."""
    if why := network.why_unavailable():
        pytest.skip(why)
    for name in "src/layerfold", "phone/shared", "deploy", "scripts", "examples":
        shutil.copytree(ROOT / name, tmp_path / "clone" / name, ignore=shutil.ignore_patterns("__pycache__"))
    for name in "pyproject.toml", "constraints.txt", "README.md", "Makefile":
        shutil.copy(ROOT / name, tmp_path / "clone")
    (tmp_path / "clone/.venv").symlink_to(sys.prefix)
    return tmp_path / "clone"


def run(tmp_path, names, script):
    """Return all that the script printed. It ends at the first command that fails."""
    command = [*network.ENTER, sys.executable, "-m", __name__, tmp_path, script, *names]
    done = subprocess.run(
        command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, input=""
    )
    assert done.returncode == 0, done.stdout
    return done.stdout


def _lay_out(hosts, names):
    links, users = network.Network(hosts / "network"), "root:x:0:0::/:/bin/sh\n"
    for parent in "/etc", "/opt", "/var/lib":
        shadow(Path(parent), hosts, "passwd", "systemd")
    for name in FOLDERS:
        Path("/", name).mkdir(parents=True, exist_ok=True)
    Path("/etc/passwd").write_text(users)
    Path("/etc/nsswitch.conf").write_text("hosts: files\npasswd: files\n")
    for name in names:
        address, enter = links.add_host(name)
        with open("/etc/hosts", "a") as file:
            print(address, name, file=file)
        for own in FOLDERS:
            (hosts / name / own).mkdir(parents=True)
        (hosts / name / "etc/passwd").write_text(users)
        mounts = "".join(f'mount --bind "$HOSTS/$HOST/{own}" /{own}; ' for own in (*FOLDERS, "etc/passwd"))
        login = [*enter, "unshare", "--mount", "sh", "-ec", mounts + 'cd /; exec sh -c "$0"']
        (hosts / name / "enter").write_text(f'exec {shlex.join(login)} "$1"\n')
    (hosts / "bash-env").write_text('/usr/bin/python3() { python3 "$@"; }\n')
    for place, programs in PROGRAMS.items():
        (hosts / place).mkdir()
        for program in programs:
            (hosts / place / program).symlink_to(Path(__file__).with_name("host_programs.sh"))


def main(folder, script, *names):
    (hosts := Path(folder, "hosts")).mkdir()
    _lay_out(hosts, names)
    # `make` only prints its steps, since other tests are using the environment that it would change.
    ours = {"HOSTS": str(hosts), "PATH": f"{hosts}/on-operator:{os.environ['PATH']}", "MAKEFLAGS": "n"}
    return subprocess.call(["bash", "-evc", script], cwd=Path(folder, "clone"), env=os.environ | ours)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
