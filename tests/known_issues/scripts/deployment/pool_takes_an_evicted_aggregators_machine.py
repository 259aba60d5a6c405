"""Two named aggregators and a pool of one fill three machines, since no two aggregators may share one.

The pool wants a second pod, as its autoscaler may at a peak. In an upgrade, that pod takes the machine of the first
named aggregator that the chart's job evicts. --control has three more machines.
It needs `scripts/install-kubernetes.sh`.
"""

import asyncio

from tests.known_issues.rigs import kubernetes as rig
from tests.known_issues.rigs.kubernetes import Bug, say


async def case(folder):
    async with rig.control_plane(folder) as kubernetes:
        kubernetes.furnish(1 + rig.CONTROL, ["pool.fl.svc"])
        kubernetes.helm("image=layerfold:1,pool.least=1")
        await rig.until(lambda: kubernetes.count("ready") == 6)
        kubernetes.run("kubectl", "scale", "deployment", "pool", "--replicas=2", "-n=fl")
        await rig.until(lambda: len(kubernetes.pods()) == 7)
        kubernetes.helm("image=layerfold:2,pool.least=1")
        done = await kubernetes.hook(45)
        say(f"the job exits with {done.status}:", " ".join(done.out.split()), done.why)
        deadline_s = rig.now() + 60
        while rig.now() < deadline_s:
            if set((pods := kubernetes.pods()).values()) == {("layerfold:2", "ready")}:
                return f"all {len(pods)} pods have the new image"
            await asyncio.sleep(1)
    say(pods)
    old = [name for name, (image, _) in pods.items() if image == "layerfold:1"]
    if homeless := [
        name for name, (_, state) in pods.items() if state == "unplaced" and not name.startswith("pool")
    ]:
        raise Bug(
            f"the pool has taken the machine of {homeless[0]}, which stays Pending. The job says: {done.why}"
        )
    if old and "unplaced" in [state for _, state in pods.values()]:
        raise Bug(f"the job exits with {done.status}, and a minute later {old} still run the old image")
    raise RuntimeError("the pool is still rolling")


rig.run(case)
