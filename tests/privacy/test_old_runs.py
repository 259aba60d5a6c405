"""Which rounds of release 0.2.0 were private, from the manifests that are left."""

import itertools
from types import SimpleNamespace

from layerfold.migrations import old_runs
from layerfold.protocol.privacy import Spending


def history(kinds):
    """`p` is a private round of 0.2.0, `-` a plain one, and `n` one of a later release."""
    spent, manifests = None, [SimpleNamespace(version=0, privacy=None, is_private=False)]
    for version, kind in enumerate(kinds, 1):
        rho, since = (spent.rho, spent.private_since) if spent else (0.0, None)
        if kind != "-" or spent:
            rho, since = (rho, None) if kind == "-" else (rho + (since is None), since or version)
            listed = () if kind == "n" else None
            period = since and SimpleNamespace(first_version=since)
            done = {"period": period, "rounds": version - since + 1} if since else {}
            spent = Spending(epsilon=1, delta=1e-7, rho=rho, private_since=since, unprotected=listed, **done)
        manifests.append(SimpleNamespace(version=version, privacy=spent, is_private=kind != "-"))
    return manifests


async def listed(manifests, last, reads):
    async def read(manifest):
        reads.append(manifest.version)
        return manifest

    runs = old_runs.without(((1, last),), await old_runs.private(manifests, read))
    return [number for first, end in runs for number in range(first, end + 1)]


async def test_exactly_the_plain_rounds_stay_listed_and_a_lost_manifest_unlists_none():
    for kinds in itertools.product("p-", repeat=7):
        plain, manifests = [i for i, kind in enumerate(kinds, 1) if kind == "-"], history([*kinds, "n", "n"])
        assert await listed(manifests, 7, []) == plain
        for step in (2, 3):
            assert set(await listed(manifests[::step], 7, [])) >= set(plain)


async def test_a_long_history_takes_few_reads():
    kinds, reads = "-" * 3000 + "p" * 3000 + "-" * 3000 + "p" * 3000 + "n" * 3000, []
    assert len(await listed(history(kinds), 12_000, reads)) == 6000 and len(reads) < 60


async def test_the_rounds_that_a_restore_skipped_stay_listed():
    manifests = history("pppp-")
    for manifest in manifests[3:]:
        manifest.version += 10
    assert await listed(manifests, 15, []) == [*range(3, 13), 15]
