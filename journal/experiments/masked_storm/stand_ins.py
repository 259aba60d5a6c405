"""One maker has all the phones of a masked model with a budget, and its holder fails in several ways.

Every phone sends the same vector, so each step splits into a part along it, which must not change, and noise.
"""

import asyncio

import rig

# isort: split
import aiohttp
import numpy as np

WIDTH, GOAL = 128, 20
SETTINGS = {k: v for k, v in rig.MASKED.items() if k != "privacy"} | {
    "privacy.epsilon": 50,
    "privacy.rounds": 60,
}
SETTINGS |= {
    "privacy.layers": 1,
    "simulated_phones": "true",
    "masks.bits": 12,
    "deadline_s": 9,
    "max_maker_share": 1,
}


async def case(folder, control):
    async with rig.Cluster(folder, 9, 3, 1, ("a", "b")) as cluster:
        rig.write_model(path := folder / "model.safetensors", 1, WIDTH)
        for name in ("first", "noised", "m2", "m3"):
            own = SETTINGS if name == "noised" else rig.ROUNDS
            await cluster.command(
                "init", path, "--yes", "--name", name, *(f"--set={k}={v}" for k, v in own.items())
            )
        vector, wrong, errors, own = rig.delta(1, 0, WIDTH**2), [], set(), cluster.holder["a"]

        async def visit():
            async with cluster.phone("a") as client:
                for _ in range(70):
                    try:
                        if isinstance(
                            got := await client.check_in(rig.Profile(budget=1), ["noised"]), rig.Invitation
                        ):
                            return await client.submit(got, {0: vector}, 50)
                    except rig.LayerfoldError as error:
                        errors.add(repr(error)[:150])
                    await asyncio.sleep(1)

        async def weights(number):
            client = cluster.operator_of("noised")
            manifest = await client.manifest(number)
            async with rig_session.get(
                f"{cluster.urls[0]}/v1/files/{scope}/{manifest.layers[0].float32.name}"
            ) as got:
                data = await got.read()
            return np.frombuffer(data, "<f4", offset=8 + int.from_bytes(data[:8], "little")).astype("f8")

        async def play(when, midway=None):
            began, operator = rig.now(), cluster.operator_of("noised")
            await operator.resume()
            number = (await operator.version()).version + 1
            if not all(await asyncio.gather(*(visit() for _ in range(2)))):
                wrong.append(when)
                return rig.say(when, "NOT INVITED", await cluster.words("noised"), errors)
            if midway:
                await operator.pause()
                await midway()
                await cluster.operator_of("noised").resume()
            while (
                (await operator.status()).round.counted < GOAL
                and (await operator.version()).version < number
                and rig.now() < began + 90
            ):
                await visit()
                await asyncio.sleep(0.1)
            if not (manifest := await cluster.published(number, 70, "noised")):
                wrong.append(when)
                return rig.say(when, "NOT PUBLISHED", await cluster.words("noised"))
            await asyncio.gather(*(node.start() for node in cluster.aggregators))
            step = await weights(number) - await weights(number - 1)
            along = step @ vector / (vector @ vector)
            noise = np.std(step - along * vector) / np.std(vector)
            rig.say(
                when,
                f"{rig.now() - began:.0f} s, along {along:.3g} +- {noise / WIDTH:.2g}, noise {noise:.2g},",
                rig.fate(manifest),
                f"rho {manifest.privacy.rho:.2f}",
            )
            wrong.extend([when] * (not manifest.round.layers[0].applied))
            rig.say("   ", [w for w in (await cluster.words("noised")).split(". ") if "holders' noise" in w])

        async def kill(*nodes):
            await asyncio.gather(*(node.kill() for node in nodes))

        async def power_cut():
            await kill(*cluster.aggregators, *cluster.storage)
            await asyncio.gather(*(node.start() for node in cluster.aggregators + cluster.storage))

        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as rig_session:
            scope = (await cluster.operator_of("noised").version()).model.partition(".")[2]
            await play("sound")
            await play("sound")
            await kill(own)
            await play("own holder dies")
            await play("stand-ins")
            await play("stand-ins again")
            await play("a power cut in the round", power_cut)
            await play("a stand-in dies in the round", lambda: kill(cluster.holders[1]))
            await play("and stays dead")
            await play("it is back in the round", cluster.holders[1].start)
            await play("own holder is back in the round", own.start)
            await play("sound again")
            await play("sound again")
            own.pause()
            await play("own holder is frozen")
            await play("still frozen")
            own.resume()
            await play("thawed")
        rig.say(errors)
    return bool(wrong), str(wrong)


rig.main(case, 800)
