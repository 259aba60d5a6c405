"""Tries the manual's table of a rolling upgrade against backups, a suspended vote and a rescue.

It prints what each command says. Receipts, numbers and the budget are judged.
"""

import asyncio
import shutil

import rig

OLD, NEXT = "layerfold", rig.NEXT
PLAIN = rig.ROUNDS | {"goal": 4, "quorum": 3, "deadline_s": 900}
PRIVATE = {k: v for k, v in PLAIN.items() if k != "privacy"} | {"simulated_phones": "true"}
PRIVATE |= {"privacy.epsilon": 30, "privacy.rounds": 40, "privacy.turns": 1, "privacy.layers": 1}
MODELS = {"plain": PLAIN, "private": PRIVATE}


async def case(folder, control):
    wrong, highest, spent = [], dict.fromkeys(MODELS, 0), 0
    async with rig.Cluster(folder, 0, 2, 3, storage_settings={"suspend_vote_after_s": 2}) as cluster:
        for name, settings in MODELS.items():
            await cluster.load(settings, name)
        backups, nodes = folder / "backups", cluster.storage

        async def run(program, *words):
            code, text = await cluster.command(*words, check=False, program=program)
            rig.say(f"$ {'next' if program == NEXT else 'old'}", *words, f"-> {code}\n{text[-400:]}")
            return not code

        async def play(when):
            nonlocal spent
            for name in MODELS:
                got = await cluster.visits(4, "a", 40, name, masked=False)
                manifest = got and await cluster.published(got[0].round, 40, name)
                if not manifest or manifest.round.phones != 4 or manifest.version <= highest[name]:
                    wrong.append(f"{when}: {name} has {len(got)} receipts. {await cluster.words(name)}")
                    return rig.say("WRONG", wrong[-1])
                highest[name] = manifest.version
            wrong.extend([f"{when}: budget came back"] * (manifest.privacy.rho <= spent))
            rig.say(when, highest, "rho", spent := manifest.privacy.rho)

        async def restart(servers, program, emptied=()):
            await asyncio.gather(*(one.kill() for one in servers))
            for one in emptied:
                shutil.rmtree(one.data_dir)
            for one in servers:
                cluster.install(one, program)
                await one.start(wait=False)

        async def resume(program, *of_private):
            for name in MODELS:
                await asyncio.gather(*(one.start() for one in cluster.aggregators))
                words = ["--name", name, "--last-version", highest[name], "--yes", "--without-masks"]
                for _ in range(3):
                    if await run(
                        program,
                        "resume",
                        *words,
                        *(of_private if name == "private" else ["--without-privacy"]),
                    ):
                        break
                    await asyncio.sleep(4)

        await play("at first")
        await restart(cluster.nodes, NEXT)
        await play("upgraded")
        await run(NEXT, "backup", backups)
        await restart(cluster.nodes, OLD, cluster.nodes)
        rig.need(await run(OLD, "restore", backups), "the old release restores an unfinished one's backup")
        await resume(OLD)
        await play("restored by the old release")
        await run(OLD, "backup", backups)

        await nodes[2].kill()
        shutil.copytree(nodes[2].data_dir, folder / "missed")
        await asyncio.sleep(15)
        await restart([*nodes[:2], *cluster.aggregators], NEXT)
        await play("beside a suspended node")
        await run(NEXT, "upgrade", "finish")
        rig.need(await run(NEXT, "upgrade", "finish", "--yes"), "a finish")
        await play("finished")
        for _ in range(2):  # As systemd would.
            await nodes[2].start(wait=False)
            await asyncio.sleep(8)
            rig.say("the old node runs:", nodes[2].running, nodes[2].log_path.read_text()[-200:])
        await asyncio.sleep(10)
        await restart(nodes[:2], NEXT)
        await play("a power cut after the old node came and went")
        await restart(nodes[2:], NEXT)
        await nodes[2].ready(60)
        await run(OLD, "backup", backups)
        await run(OLD, "status")
        await run(NEXT, "backup", backups)
        await run(OLD, "restore", "--check", backups)

        await nodes[2].kill()
        shutil.rmtree(nodes[2].data_dir)
        (folder / "missed").rename(nodes[2].data_dir)
        await restart(cluster.nodes, NEXT, nodes[:2])
        await asyncio.sleep(5)
        await run(NEXT, "nodes", "declare-lost", nodes[0].name, nodes[1].name)
        await resume(NEXT)
        await play("rescued from a disk that missed the finish")
        await run(NEXT, "upgrade", "check")

        await restart(cluster.nodes, OLD, cluster.nodes)
        await run(OLD, "restore", backups)
        rig.need(await run(OLD, "restore", sorted(backups.glob("backup-*"))[-2]), "going back")
        await resume(OLD, "--spent", 30)  # The numbers have jumped, so they do not tell.
        await run(OLD, "settings", "--set", "privacy.epsilon=50", "--name", "private", "--yes")
        await play("after going back")
    return bool(wrong), str(wrong)


rig.main(case, 600)
