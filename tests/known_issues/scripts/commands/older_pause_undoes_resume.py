"""Two models. The request of `pause`, for every model, is delayed. Meanwhile `resume --name de` is confirmed.
The older `pause` must not then stop de. --control delays nothing.

About 30 s.
"""

from tests.known_issues.rigs.history import ROUNDS, Cluster, main, overtake, say


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        await cluster.load(ROUNDS)
        await cluster.load(ROUNDS, "de")
        await cluster.command("pause", "--name", "de")

        async def resume():
            say("resume:", await cluster.command("resume", "--name", "de"))

        said = await overtake(
            cluster, ["pause"], lambda one: one.method != "GET", None if control else resume
        )
        if control:
            await resume()
        paused = (await cluster.operator_of("de").status()).paused
        return (
            paused,
            f"after the confirmed `resume --name de`, de has paused={paused}. The older `pause` said {said}",
        )


main(case)
