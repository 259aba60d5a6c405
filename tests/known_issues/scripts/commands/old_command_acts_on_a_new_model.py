"""The request of `settings --set privacy=off --name de` is delayed. Meanwhile de is deleted, and a new model
with a budget takes the name. That is another model, so the old command must fail and change nothing, and the
budget must stay on. --control delays nothing.

About 30 s.
"""

from tests.known_issues.rigs.history import ROUNDS, Cluster, main, overtake

BUDGET = {k: v for k, v in ROUNDS.items() if k != "privacy"} | {"privacy.epsilon": 8, "privacy.layers": 1}


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        await cluster.load(ROUNDS)
        await cluster.load(BUDGET, "de")

        async def replace():
            await cluster.command("models", "delete", "de", "--yes")
            await cluster.load(BUDGET, "de")

        first = ["settings", "--set", "privacy=off", "--name", "de", "--yes"]
        code, _ = await overtake(
            cluster, first, lambda one: one.method != "GET", None if control else replace
        )
        if control:
            await replace()
        budget = (await cluster.operator_of("de").status()).next_settings.budget
        return (
            not budget,
            f"the command for the deleted model exited with {code}, and the new model's budget is {'on' if budget else 'OFF'}",
        )


main(case)
