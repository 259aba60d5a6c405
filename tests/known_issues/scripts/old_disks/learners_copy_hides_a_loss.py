"""A new node's disk is copied while `nodes add` brings it in. The copy has no ledger. Later one node of three
is down for three rounds. Then the power fails, a second node's disk is lost, and the third gets that copy
back. Only the node that was down has a ledger, so the cluster should wait for `declare-lost`, and be rescued.
The control gives the third node an empty disk in place of the copy.

Needs `unshare --net --mount`.
"""

from tests.known_issues.rigs.nodes import (
    CONTROL,
    Bug,
    Rig,
    all_ready,
    kill,
    put_back,
    run,
    say,
    snapshot_while_joining,
    start,
    states,
    wipe,
)


async def case(folder):
    async with Rig(folder, nodes=2) as rig:
        new = rig.new_host()
        (lost, behind, _), (aggregator,) = (nodes := rig.cluster.storage), rig.cluster.aggregators
        assert await rig.round()
        await new.start()
        adding = await rig.start_command("nodes", "add", new.name, new.url)
        await snapshot_while_joining(new, with_log=False)
        assert await adding.wait() == 0
        rig.copy_folders(nodes)
        assert await all_ready(nodes, 30)
        await behind.kill()
        second, sent = await rig.round(), rig.sent
        assert second and await rig.round() and (before := await rig.round())
        say("latest is", before["version"])
        await kill(*nodes, aggregator)
        await wipe(lost)
        await (wipe(new) if CONTROL else put_back(new))
        await start(*nodes, aggregator)
        await all_ready([aggregator], 45)
        say(await states(nodes))
        if not (latest := await rig.version()):
            return "the nodes wait for the operator, and nothing is served"
        wrong = [f"with no command, latest went from {before['version']} to {latest['version']}"]
        wrong *= latest["version"] < before["version"]
        if (
            (again := await rig.round())
            and again["version"] == second["version"]
            and again["manifest"] != second["manifest"]
        ):
            wrong.append(f"version {again['version']} was published with a second manifest")
        if (found := await rig.look_up(sent[0])) not in (sent[0]["receipt"], None, "no_longer_known"):
            wrong.append(f"a receipt of round 2 is now `{found}`")
        if wrong:
            raise Bug("; ".join(wrong))
        return f"latest is {latest['version']}"


run(case)
