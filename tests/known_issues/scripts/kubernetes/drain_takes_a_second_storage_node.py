"""With one of three storage nodes stopped, the chart's disruption budget lets a drain evict a second.

Needs .tools/kubernetes (scripts/install-kubernetes.sh). About 30 s. The node is stopped as the runbook asks
for `fsck`, by scaling its StatefulSet to 0. --control: the node is down in another way: its pod exists, and
is not ready.
"""

import time

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    async with rig.kubernetes_in(folder) as kubernetes:
        release = rig.Release(kubernetes, "fl", rig.tutorial_certs(folder / "certs"))
        release.install()
        release.report_ready(5)
        assert rig.until(lambda: all(one[2] for one in release.budgets().values()), 30)
        rig.say("expected, healthy, allowed:", release.budgets())
        if rig.CONTROL:
            kubernetes.report("fl", "storage-1-0", "198.51.100.9", False)
        else:
            release.must("kubectl", "scale", "statefulset", "storage-1", "--replicas=0")
            assert rig.until(lambda: "storage-1" not in release.zones("storage"), 30)
            release.report_ended("storage-1-0")
        time.sleep(5)
        rig.say("with storage-1 down:", release.budgets())
        machine = release.get("pods")["storage-2-0"]["spec"]["nodeName"]
        drain = kubernetes.attempt("kubectl", "drain", machine, "--delete-emptydir-data", "--timeout=4s")
        rig.say(f"kubectl drain {machine}:", (drain.stdout + drain.stderr)[:300])
        left = sorted(release.zones("storage").keys() - {"storage-1"})
        if len(left) < 2:
            raise rig.Bug(
                f"storage-1 was down and the drain evicted storage-2: {len(left)} of 3 nodes is left"
            )
        assert "disruption budget" in drain.stderr, drain.stderr
        return "the budget held the drain, and 2 of 3 nodes are left"


rig.run(case)
