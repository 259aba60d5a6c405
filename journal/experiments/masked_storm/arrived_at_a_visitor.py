"""A whole body reaches a visitor 0.3 s before the round's last phone. guarantees.md says that it is counted.

arrived_at_a_visitor.py [CASE...]     also runs under release 0.6.0, where every server is a member
"""

# ruff: noqa: E501

import asyncio
import contextlib
import json
import sys

import rig

# isort: split
import aiohttp
import xxhash

WIDTH = 64
CASES = "sound hangs_up peer_port_shut peer_port_shut_earlier frozen frozen_after_passing killed_after_passing cut_from_storage"
SETTINGS = rig.ROUNDS | {
    "goal": 3,
    "quorum": 2,
    "deadline_s": 600,
    "recipe.wire": "float32",
    "return_rate": 0.1,
}


async def prepared(cluster, model):
    async with cluster.phone("a", masked=False) as client:

        async def invited():
            got = await client.check_in(rig.Profile(budget=1), [model])
            return isinstance(got, rig.Invitation) and got

        invitation = rig.need(await rig.within(40, invited), "no invitation")
        body = await client.encode(invitation, {0: rig.delta(next(cluster._numbers), 0, WIDTH**2)}, 50)
    return invitation.ticket, body


async def put(session, url, upload, limit_s=4):
    ticket, body = upload
    headers = {"Authorization": f"Bearer {ticket}", "Prefer": "wait=3"}
    try:
        async with asyncio.timeout(limit_s):
            path = f"{url}/v1/updates/{xxhash.xxh3_128_hexdigest(body)}"
            async with session.put(path, data=body, headers=headers) as got:
                return {"reason": "receipt"} if got.ok else json.loads(await got.read())
    except (aiohttp.ClientError, OSError, TimeoutError) as error:
        return {"reason": type(error).__name__}


async def one_case(cluster, session, model, what):
    early, *others = [await prepared(cluster, model) for _ in range(5)]
    home = await cluster.leader(model)
    members = {one.name for one in (await cluster.operator_of(model).status()).aggregators}
    visitor = min((n for n in cluster.aggregators if n is not home), key=lambda n: n.name in members)
    for upload in others[:2]:
        await put(session, (visitor if "after_passing" in what else home).url, upload)
    told, began = [], rig.now()

    async def phone():
        url = visitor.url
        while rig.now() < began + 60:
            got = await put(session, url, early, 0.1 if what == "hangs_up" and not told else 4)
            told.append(f"{rig.now() - began:.1f} {got['reason']}")
            if got["reason"] == "receipt" or got.get("final"):
                return got["reason"] == "receipt"
            url = home.url
            await asyncio.sleep(max(1, got.get("retry_after_s") or 0))

    with contextlib.ExitStack() as stack:
        if what.startswith("peer_port_shut"):
            stack.enter_context(cluster.cut([visitor], cluster.aggregators))
            stack.enter_context(cluster.cut(cluster.aggregators, [visitor]))
            await asyncio.sleep(3 * what.endswith("earlier"))
        elif what == "cut_from_storage":
            stack.enter_context(cluster.cut([visitor], cluster.storage))
        elif what.startswith(("frozen", "killed")):
            visitor.pause()
        sending = asyncio.create_task(phone())
        await asyncio.sleep(0.3)
        if what.startswith("killed"):
            await visitor.kill()
        await put(session, home.url, others[2])
        is_counted = await sending
    visitor.resume() if visitor.running else await visitor.start()
    rig.say(what, "visitor" * (visitor.name not in members), "COUNTED" if is_counted else "NOT COUNTED", told)
    await asyncio.sleep(14)
    return is_counted


async def case(folder, control):
    cases = [one for one in sys.argv[1:] if one[0] != "-"] or CASES.split()
    async with (
        rig.Cluster(folder, 0, 3, 1, ("a",)) as cluster,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as session,
    ):
        rig.write_model(path := folder / "model.safetensors", 1, WIDTH)
        for name in ["first", *(f"m{at}" for at in range(max(5, len(cases))))]:
            await cluster.command(
                "init", path, "--yes", "--name", name, *(f"--set={k}={v}" for k, v in SETTINGS.items())
            )
        await asyncio.sleep(15)
        lost = [what for at, what in enumerate(cases) if not await one_case(cluster, session, f"m{at}", what)]
    return bool(lost), f"not counted: {lost}"


rig.main(case, 500, isolated=True)
