"""On Kubernetes nobody can store a kit, so every turn of the phone library ends in NO_KIT.

Only the operator's pod reaches the storage nodes. Its image lacks the `kit` extra, and no command stores a
file that `kit --out` made elsewhere.

Needs nothing more than the checkout. About 20 s. There is no container here: the real command runs with only
those packages that the Dockerfile's `pip install` would bring. --control: it also has the `kit` extra.
"""

import importlib.metadata
import os
import re
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

from tests.known_issues.rigs import contracts as rig
from packaging.requirements import Requirement
from layerfold.local import LocalCluster

PROJECT = tomllib.loads((rig.ROOT / "pyproject.toml").read_text())["project"]


def brought_by(text, found):
    wanted = Requirement(text)
    for extra in "", *wanted.extras:
        if (wanted.name, extra) not in found:
            found.add((wanted.name, extra))
            if wanted.name == "layerfold":
                needs = PROJECT["optional-dependencies"][extra] if extra else PROJECT["dependencies"]
            else:
                needs = importlib.metadata.requires(wanted.name) or ()
            for need in needs:
                if not (marker := Requirement(need).marker) or marker.evaluate({"extra": extra}):
                    brought_by(need, found)
    return {name for name, _ in found} - {"layerfold"}


async def case(folder):
    recipes = " ".join(path.read_text() for path in rig.ROOT.glob("deploy/*Dockerfile*"))
    extras = "kit" if rig.CONTROL or re.search(r"\bkit\b", recipes) else ""
    (image := folder / "image").mkdir()
    names = {
        file.parts[0]
        for name in brought_by(f"layerfold[{extras}]", set())
        for file in importlib.metadata.files(name)
    }
    for name in names - {"..", "__pycache__"}:
        (image / name).symlink_to(Path(sysconfig.get_path("purelib"), name))
    async with LocalCluster(folder / "cluster", storage_nodes=1, ledger="sqlite", aggregators=1) as cluster:

        def in_the_pod(*words):
            env = os.environ | {
                "PYTHONPATH": f"{image}:{rig.ROOT}/src",
                "LAYERFOLD_CONFIG": str(cluster.config_path),
            }
            return subprocess.run(
                [sys.executable, "-S", "-m", "layerfold", *words], env=env, capture_output=True, text=True
            )

        from layerfold.protocol.settings import RoundSettings
        from layerfold.sim.standin import model as standin

        shape = standin.Shape(width=16, blocks=2, words=150, context=8, heads=2)
        await cluster.init(standin.checkpoint(standin.StandIn(shape)), RoundSettings())
        assert (status := in_the_pod("status")).returncode == 0, status.stderr
        if (done := in_the_pod("kit")).returncode == 0:
            return "the image's `layerfold kit` stored a kit"
        helped = in_the_pod("kit", "--help").stdout
    others = set(re.findall(r"--[a-z][a-z-]+", helped)) - {
        "--window",
        "--out",
        "--name",
        "--config",
        "--json",
        "--help",
    }
    manual = re.search(r"## On Kubernetes(.*?)\n## ", (rig.ROOT / "docs/operations.md").read_text(), re.S)[1]
    if not rig.CONTROL and (others or re.search(r"\bkit\b", manual)):
        return f"the command or the manual gives another way {sorted(others)}"
    raise rig.Bug(
        f"the pod's `layerfold kit` exits with {done.returncode}, and 0 options store a file: {done.stderr.strip()[-200:]}"
    )


rig.run(case)
