"""values.yaml says "To grow one, edit its claim". After that is done to the backups' disk, `helm upgrade`
fails.

Needs .tools/kubernetes (scripts/install-kubernetes.sh). About 20 s. --control: the claim that is grown is a
storage node's.
"""

import json
import re

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    async with rig.kubernetes_in(folder) as kubernetes:
        head = {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": {"name": "growing"}}
        kubernetes.create(head | {"provisioner": "example.com/disks", "allowVolumeExpansion": True})
        disk = {
            "capacity": {"storage": "500Gi"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": "/unused"},
        }
        disk["storageClassName"] = "growing"
        kubernetes.create(
            *({"kind": "PersistentVolume", "metadata": {"name": f"g{n}"}, "spec": disk} for n in range(4))
        )
        release = rig.Release(kubernetes, "fl", rig.tutorial_certs(folder / "certs"))
        release.install("backup.disk.class=growing,storage.disk.class=growing")
        claim = "data-storage-1-0" if rig.CONTROL else "layerfold-backup"
        assert rig.until(
            lambda: release.get("pvc").get(claim, {}).get("status", {}).get("phase") == "Bound", 60
        )
        advice = (rig.CHART / "values.yaml").read_text()
        about_backups = re.search(r"^backup:\n(  .*\n)+", advice, re.M)[0]
        has_own_advice = "grow" in about_backups.lower() or re.search(
            r"(?i)grow.*backup|backup.*grow", advice
        )
        if not rig.CONTROL and ("edit its claim" not in advice or has_own_advice):
            assert release.upgrade("--set", "backup.disk.size=800Gi").returncode == 0
        else:
            larger = {"spec": {"resources": {"requests": {"storage": "800Gi"}}}}
            release.must("kubectl", "patch", "pvc", claim, "-p", json.dumps(larger))
        steps = {stop: release.upgrade("--set", f"stop={stop}") for stop in ("aggregators", "all", "none")}
        if failed := [done for done in steps.values() if done.returncode]:
            why = failed[0].stderr.strip().splitlines()[-1][:260]
            raise rig.Bug(f"{len(failed)} of the 3 steps of an upgrade failed after {claim} was grown: {why}")
        return f"all 3 steps of an upgrade passed after {claim} was grown"


rig.run(case)
