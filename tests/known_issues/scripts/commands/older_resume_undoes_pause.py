"""Two models. The request of `resume --name de` is delayed. Meanwhile `pause` pauses every model, and says
so. The older `resume` must then fail and change nothing, so nobody is invited. --control delays nothing.

About 30 s.
"""

from tests.known_issues.rigs.history import ROUNDS, Cluster, main, overtake, say


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        await cluster.load(ROUNDS)
        await cluster.load(ROUNDS, "de")
        await cluster.command("pause", "--name", "de")

        async def pause():
            say("pause:", await cluster.command("pause"))

        said = await overtake(
            cluster, ["resume", "--name", "de"], lambda one: one.method != "GET", None if control else pause
        )
        say("resume:", said)
        if control:
            await pause()
        paused = (await cluster.operator_of("de").status()).paused
        receipt = await cluster.visit("a", 5, "de", masked=False)
        return (
            not paused,
            f"after the confirmed `pause`, de has paused={paused} and a new phone got {'a' if receipt else 'no'} receipt. The older `resume` said {said}",
        )


main(case)
