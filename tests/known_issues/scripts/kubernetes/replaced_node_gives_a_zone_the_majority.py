"""Replacing a storage node on Kubernetes can put two of three nodes in one zone, and leave a zone with none.

Needs .tools/kubernetes (scripts/install-kubernetes.sh). About a minute. Three zones have three machines each,
and those of zone c are smaller. Three clusters in turn replace their node in zone c as docs/storage.md says:
`certs --storage storage-4 --forget OLD`, then secrets.sh and `helm upgrade`. --control: the old node's pod is
gone before the upgrade.
"""

from collections import Counter

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    async with rig.kubernetes_in(folder, cpus={"c": 8}) as kubernetes:
        bad = []
        for number in range(1, 4):
            release = rig.Release(kubernetes, f"fl{number}", rig.tutorial_certs(folder / f"certs{number}"))
            release.install()
            assert rig.until(lambda: len(release.zones("")) == 5, 60), "the pods were not placed"
            before = release.zones("storage")
            assert len(set(before.values())) == 3, before
            old = next(name for name, zone in before.items() if zone == "c")
            if rig.CONTROL or rig.manual_tells_how_to_replace():
                release.must("kubectl", "delete", "statefulset", old, "--wait=false")
                release.report_ended(f"{old}-0")
            done = release.new_hosts("--storage", "storage-4", "--forget", old)
            if done.returncode:
                assert "execution error" in done.stderr, done.stderr
                return f"the chart refused: {done.stderr.strip()[:200]}"
            if old not in release.get("statefulsets"):
                assert rig.until(lambda: old not in release.zones("storage"), 30)
                release.report_ended(f"{old}-0")
            rig.until(lambda: "storage-4" in release.zones("storage"), 15)
            after = release.zones("storage")
            rig.say(before, "->", after)
            if 2 * max(Counter(after.values()).values()) > max(3, len(after)):
                bad.append(after)
            release.must("helm", "uninstall", "layerfold")
            release.attempt("kubectl", "delete", "pods", "--all", "--force")
        if bad:
            raise rig.Bug(
                f"in {len(bad)} of {number} replacements one zone got 2 of the 3 storage nodes: {bad[0]}"
            )
        return f"in {number} replacements no zone got a majority"


rig.run(case)
