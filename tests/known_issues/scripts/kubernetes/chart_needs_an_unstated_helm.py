"""The manual asks for Kubernetes 1.30 and names no release of Helm. With Helm 3.15, which is the one made for
1.30, the chart does not parse.

Needs micromamba, to get that Helm from conda-forge into a temporary folder, and .tools/kubernetes. About 30
s. --control: the Helm in .tools.
"""

import re
import subprocess

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    certs, helm = rig.tutorial_certs(folder / "certs"), rig.ROOT / ".tools/kubernetes/bin/helm"
    manual = " ".join(
        path.read_text() for path in (rig.ROOT / "docs/operations.md", rig.CHART / "values.yaml")
    )
    if not rig.CONTROL:
        if stated := re.search(r"Helm v?(4|3\.(1[7-9]|[2-9]\d))", manual):
            return f"the manual asks for {stated[0]}"
        get = [
            "micromamba",
            "create",
            "-qy",
            "-p",
            folder / "old",
            "-c",
            "conda-forge",
            "kubernetes-helm=3.15",
        ]
        subprocess.run(get, check=True, capture_output=True)
        helm = folder / "old/bin/helm"
    words = [
        helm,
        "template",
        "layerfold",
        rig.CHART,
        "--kube-version=1.30.0",
        f"--set-file=hosts={certs}/hosts.toml",
    ]
    done = subprocess.run(
        [*words, "--set=image=layerfold:1"], env={"HOME": folder}, capture_output=True, text=True
    )
    if done.returncode:
        raise rig.Bug(f"Helm 3.15 renders 0 objects: {re.search('Error: .*', done.stderr)[0]}")
    return f"{done.stdout.count('kind:')} objects are rendered"


rig.run(case)
