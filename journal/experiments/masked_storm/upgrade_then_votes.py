"""A cluster of 0.6.0 with six models is upgraded in mid-round, and then loses a node, power and disks.

OLD_PYTHON upgrade_then_votes.py before FOLDER; PYTHON upgrade_then_votes.py after FOLDER
"""

import asyncio
import json
import shutil
import sys
from pathlib import Path

import rig

# isort: split
import aiohttp
import xxhash

PHASE, FOLDER = sys.argv[1], Path(sys.argv[2])
PLAIN = rig.ROUNDS | {"goal": 4, "quorum": 2, "deadline_s": 3000}
NOISED = {k: v for k, v in rig.MASKED.items() if k != "privacy"} | {
    "privacy.epsilon": 50,
    "privacy.rounds": 400,
}
NOISED |= {"privacy.layers": 1, "simulated_phones": "true", "masks.bits": 12, "deadline_s": 3000}
MODELS = {"first": PLAIN, "m1": PLAIN, "m2": PLAIN, "m3": PLAIN, "noised": NOISED}
MODELS["masked"] = rig.MASKED | {"deadline_s": 3000}


async def case(_, control):
    saved, wrong = FOLDER / "uploads.json", []
    uploads = json.loads(saved.read_text()) if PHASE == "after" else []
    own = {"suspend_vote_after_s": 4} if PHASE == "after" else {}
    cluster = rig.Cluster(FOLDER, 9, 3, 3, ("a",), storage_settings=own)
    async with cluster, aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as session:

        async def visit(model, limit_s):
            number, end = len(uploads) + 1000 * next(cluster._numbers), rig.now() + limit_s
            async with cluster.phone("a", f"{PHASE}{number}", masked="masks.bits" in MODELS[model]) as client:
                while rig.now() < end:
                    try:
                        if isinstance(
                            got := await client.check_in(rig.Profile(budget=1), [model]), rig.Invitation
                        ):
                            body = await client.encode(got, {0: rig.delta(number, 0)}, 50)
                            receipt = await client.upload(got, body)
                            uploads.append(
                                [model, receipt.round, got.ticket, xxhash.xxh3_128_hexdigest(body)]
                            )
                            return True
                    except rig.LayerfoldError:
                        pass
                    await asyncio.sleep(1)

        async def play(when, share=0.5, limit_s=70):
            began = rig.now()
            got = await asyncio.gather(
                *(visit(m, limit_s) for m, s in MODELS.items() for _ in range(int(s["goal"] * share)))
            )
            rig.say(when, f"{sum(map(bool, got))} of {len(got)} counted in {rig.now() - began:.0f} s")
            if not all(got):
                wrong.append(when)
                rig.say((await cluster.command("status", check=False))[1][:1500])

        async def verify(when, may_be_lost=()):
            await asyncio.sleep(4)
            told, rounds = {}, {}
            for at, (model, number, ticket, digest) in enumerate(uploads):
                for _ in range(20):
                    url = cluster.urls[at % 3] + f"/v1/updates/{digest}"
                    async with session.get(url, headers={"Authorization": f"Bearer {ticket}"}) as got:
                        said = "receipt" if got.ok else (await got.json())["reason"]
                    if got.status != 503:
                        break
                    await asyncio.sleep(1)
                told[said] = told.get(said, 0) + 1
                wrong.extend(
                    [f"{when}: {said}"]
                    * (said != "receipt" and not (at in may_be_lost and said == "no_longer_known"))
                )
                rounds.setdefault((model, number), []).append(said)
            closed = 0
            for (model, number), own in rounds.items():
                if (
                    set(own) == {"receipt"}
                    and not may_be_lost
                    and (manifest := await cluster.published(number, 0, model))
                ):
                    closed += 1
                    outcome = manifest.round.layers[0]
                    if manifest.round.phones != len(own) or not outcome.applied:
                        wrong.append(f"{when}: {model} {len(own)} {rig.fate(manifest)}")
            rig.say(when, told, closed, "of", len(rounds), "rounds closed", wrong)

        async def restart(nodes, **disks):
            await asyncio.gather(*(node.kill() for node in nodes))
            for node in nodes:
                if disk := disks.get(node.name.replace("-", "")):
                    shutil.rmtree(node.data_dir)
                    node.data_dir.mkdir() if disk == "empty" else shutil.copytree(
                        node.directory / disk, node.data_dir
                    )
            await asyncio.gather(*(node.start(wait=False) for node in nodes))

        async def silence(node):
            await node.kill()
            await asyncio.sleep(22)

        async def command(*words):
            code, text = await cluster.command(*words, check=False)
            rig.say(*words, "->", code, text[-500:])

        a, b, c = cluster.storage
        if PHASE == "before":
            for name, settings in MODELS.items():
                await cluster.load(settings, name)
            await play("0.6.0", 1.5)
            await verify("0.6.0")
            saved.write_text(json.dumps(uploads))
            return bool(wrong), str(wrong)
        await play("upgraded")
        await verify("upgraded")
        await silence(c)
        await play("c is suspended")
        await restart([a, b, *cluster.aggregators], storage0="of-0.6.0")
        await play("power cut, and a on its disk of 0.6.0")
        await restart([c], storage2="of-0.6.0")
        await cluster.ready()
        await verify("c is back on its disk of 0.6.0")
        await silence(c)
        await (d := cluster.add_storage()).start()
        await command("nodes", "replace", c.name, d.name, d.url)
        for node in (a, b, d):
            cluster.edit(
                node, lambda values: values["nodes"].pop(c.name) and values["nodes"].update({d.name: d.url})
            )
        await play("c is replaced")
        await restart([a, b, c, d])
        await play("power cut, and c returns unwanted")
        await verify("replaced")
        await c.kill()
        await silence(d)
        first = len(uploads)
        await play("d is suspended", 1)
        await asyncio.sleep(5)
        highest = {m: (await cluster.operator_of(m).version()).version for m in MODELS}
        await restart([a, b, d], storage0="empty", storage1="empty")
        await asyncio.sleep(25)
        await command("nodes", "list")
        wrong += ["served with two disks lost"] * bool(await visit("m1", 1))
        await command("nodes", "declare-lost", a.name, b.name)
        for model, settings in MODELS.items():
            words = ["--without-privacy"] * ("privacy" in settings) + ["--without-masks"] * (
                "masks.bits" not in settings
            )
            for _ in range(6):
                await asyncio.gather(*(node.start() for node in cluster.aggregators), return_exceptions=True)
                code, text = await cluster.command(
                    "resume", "--name", model, "--yes", "--last-version", highest[model], *words, check=False
                )
                if not code:
                    break
            now = (await cluster.operator_of(model).version()).version
            rig.say(model, highest[model], "->", now, code, text[-200:] * bool(code))
            wrong += [f"{model} went back"] * (now <= highest[model])
        await verify("rescued from the suspended node", range(first - 30, len(uploads)))
        await play("rescued")
    return bool(wrong), str(wrong)


if PHASE == "after":
    for disk in FOLDER.glob("cluster/storage-*/data"):
        shutil.copytree(disk, disk.with_name("of-0.6.0"))
rig.main(case, 900)
