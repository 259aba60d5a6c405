"""Three models. The first request of `resume --all` is delayed. Meanwhile `pause` pauses every model, and
says so. The older command is overtaken, so it must fail and change nothing. --control delays nothing.

About 30 s.
"""

from tests.known_issues.rigs.history import ROUNDS, Cluster, main, overtake, say

NAMES = "default", "de", "fr"


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        for name in NAMES:
            await cluster.load(ROUNDS, name)
        await cluster.command("pause")

        async def pause():
            say("pause:", await cluster.command("pause"))

        said = await overtake(
            cluster, ["resume", "--all"], lambda one: one.method != "GET", None if control else pause
        )
        if control:
            await pause()
        running = [name for name in NAMES if not (await cluster.operator_of(name).status()).paused]
        return bool(
            running
        ), f"after the confirmed `pause`, these models run: {running}. The older `resume --all` said {said}"


main(case)
