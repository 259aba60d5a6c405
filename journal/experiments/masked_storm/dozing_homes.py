"""Nobody calls a cluster with six models for minutes, and two of its three aggregators fail meanwhile.

Each round has its quorum, and must close soon after its deadline. Then commands and phones come to one server.
"""

# ruff: noqa: E501

import asyncio
import json

import rig

DEADLINE_S = 150
SETTINGS = rig.ROUNDS | {"goal": 9, "quorum": 2, "deadline_s": DEADLINE_S, "max_maker_share": 1}
MODELS = ["first", *(f"m{at}" for at in range(5))]


async def case(folder, control):
    async with rig.Cluster(folder, 0, 3, 1, ("a",)) as cluster:
        began_s, late_s = {}, {}
        for name in MODELS:
            await cluster.load(SETTINGS, name)
            began_s[name] = rig.now()
        await asyncio.sleep(12)
        for name in MODELS:
            rig.need(len(await cluster.visits(2, "a", 30, name, masked=False)) == 2, "no receipts")
        leader = await cluster.leader()
        await asyncio.sleep(110)
        second, survivor = (node for node in cluster.aggregators if node is not leader)
        leader.pause()
        await second.kill()
        rig.say("two have failed")
        while len(late_s) < len(MODELS) and rig.now() < began_s["first"] + DEADLINE_S + 150:
            for line in survivor.log_path.read_text().splitlines():
                if (said := json.loads(line))["event"] == "published":
                    name = said.get("model", "first")
                    late_s.setdefault(name, round(rig.now() - began_s[name] - DEADLINE_S))
            await asyncio.sleep(1)
        rig.say("seconds late:", late_s)
        leader.resume()
        await second.start()
        await asyncio.sleep(125)
        for name, node in zip(MODELS[1:], cluster.aggregators * 2, strict=False):
            began = rig.now()
            code, text = await cluster.command(
                "revert", 0, "--name", name, "--yes", urls=[node.url], check=False
            )
            receipt = await cluster.visit("a", 30, name, masked=False, urls=[node.url])
            rig.say(
                name,
                node.name,
                code,
                text[-60:],
                "then round",
                receipt and receipt.round,
                f"in {rig.now() - began:.1f} s",
            )
            late_s[name] = late_s.get(name, 999) if receipt and receipt.round == 3 else 999
    return len(late_s) < len(MODELS) or max(late_s.values()) > 90, str(late_s)


rig.main(case, 600)
