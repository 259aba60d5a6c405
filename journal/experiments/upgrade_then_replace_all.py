"""Takes a cluster of 0.5.0 with TLS, holders and three models through an upgrade, new keys and a restore.

Needs OLD_RELEASE.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.known_issues.rigs.newcomer import Bug, layerfold, need, run, say, status, until

MAKERS, NAMES = ("acme", "bolt", "core"), ("default", "masked", "private")


def exported(label):
    for name in NAMES:
        layerfold(f"export {label}-{name} --name {name} --version {int(name != 'masked')}", quiet=True)
    return [Path(f"{label}-{name}/model.safetensors").read_bytes()[-8192:] for name in NAMES]


def stop(site):
    for name in [*site.aggregators, *site.holders, *site.storage]:
        site.stop(name)


def case(site):
    usual = dict(os.environ)
    os.environ |= {"PYTHONPATH": os.environ["OLD_RELEASE"] + "/src", "PYTHONDONTWRITEBYTECODE": "1"}
    site.certs(3, 1, MAKERS, MAKERS)
    site.start_all()
    site.init("goal=6 quorum=3")
    site.init("goal=120 masks.bits=8", "masked")
    site.init("goal=6 quorum=2 privacy.epsilon=8 privacy.rounds=30 privacy.turns=3 fleet=999", "private")
    for name in "default", "private":
        site.round(MAKERS * 2, name)
        say([type(one).__name__ for one in site.play(MAKERS[:2], model=name)])
    layerfold("release 1 --name default")
    layerfold("backup backup")
    before = exported("old")
    stop(site)
    os.environ.update(usual)
    site.start_all()
    site.await_ready(site.aggregators)
    for name in "default", "private":
        say(name, {one.round for one in site.round(MAKERS + MAKERS[:1], name)})
    say("masked", {one.round for one in site.round(MAKERS * 40, "masked", masked=True, seconds=90)})
    shutil.copytree("backup", "old-backup")
    layerfold("backup backup")
    layerfold("restore backup --check")
    site.play(MAKERS * 4, True, "masked")
    refused = layerfold("keys replace-all certs root.key --wait 10", check=False)
    say(refused.text, [json.dumps(status(name)["waiting_for"]) for name in NAMES])
    line = [sys.executable, "-m", "layerfold", "keys", "replace-all", "certs", "root.key", "--yes"]
    with subprocess.Popen([*line, "--wait", "100"], stdin=subprocess.DEVNULL) as command:
        need(until(lambda: list(Path("certs").rglob("written")), 100), "new folders")
        stop(site)
        for name, host in site.holders.items():
            for file in "ca.crt", "holder.crt", "holder.key":
                shutil.copy(f"certs/holders/{host}/{file}", f"holder-{name}")
        site.start_all()
        need(not command.wait(), "new keys")
    site.await_ready(site.aggregators)
    layerfold("resume --all")
    site.round(MAKERS * 40, "masked", masked=True, seconds=90)
    after = exported("new")
    stop(site)
    shutil.move("data", "left")
    for host in site.holders.values():
        for place in Path("left").glob(f"*{host}*"):
            shutil.copytree(place, Path("data", place.name))
    site.start_all()
    layerfold("restore old-backup")
    if not before == after == exported("restored"):
        raise Bug("a version of 0.5.0 changed")
    return "every version is whole, and rounds went on"


run(case)
