"""A small private cohort stalls at the upgrade, though the operator does what the changelog's table says.

Needs etcd and the repository's history. Under 0.4.0 its rounds close at the deadline. The table says to set
`simulated_phones=true` afterwards, but the open round keeps its own settings. It never closes, and
`end-round` applies none of its updates. `--control` restarts 0.4.0 in place of the upgrade.
"""

from tests.known_issues.rigs.operator import CONTROL, Bug, require, run, sets


async def case(rig):
    rig.use("0.4.0")
    await rig.lay_out(1, 1, proxy_ends_tls=True)  # So it counts as a cluster off loopback.
    await rig.start()
    await rig.init("privacy.epsilon=8", "privacy.layers=3", "goal=5000", "fleet=2000000", "deadline_s=20")
    await rig.round(12)
    phones = await rig.send(12)
    require(all(phone.receipt for phone in phones) and await rig.latest() == 1, "round 2 is not open")
    await rig.stop()
    rig.use("0.4.0" if CONTROL else None)
    await rig.start()
    await rig.ready()
    await rig.cli("settings", *sets("simulated_phones=true"), quiet=True)
    if await rig.published(2, 45):
        return "the open round was published"
    await rig.cli("status")
    ended = await rig.cli("end-round")
    raise Bug(f"round 2 stayed open with 12 receipts, past its deadline. `end-round` says: {ended.out}")


run(case)
