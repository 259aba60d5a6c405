"""One holder of nine lists only other keys for the makers, as if it had an old settings file.

The other eight are sound, and rounds go on with two holders down. `--control` stops that holder instead.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, new_key, say


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load(MASKED | {"deadline_s": 600})
        need(await cluster.invites(), "nobody is invited")
        if control:
            await cluster.holders[-1].kill()
        for maker in "" if control else "ab":
            await cluster.holders_pin("makers", maker, [new_key()], cluster.holders[-1:])
        await cluster.command("end-round")
        say((await cluster.command("holders", "list"))[1])
        if not (receipts := await cluster.fill("ab", 10, 20)):
            return True, f"eight of nine holders are sound, and nobody is invited: {await cluster.words()}"
        return False, fate(need(await cluster.published(receipts[0].round, 30), "no version"))


main(case)
