"""Phones get receipts in a round that changes nothing, and it costs budget.

The fleet has 510 phones, each with one turn in a period of four rounds. Three rounds take 150 each, and the
last 60 come to the fourth. Aggregators say `proxy_ends_tls`, so the cluster counts as a real one. `--control`
brings 150 to the fourth round.
"""

from tests.known_issues.rigs.masked import CONTROL, delta, each, finish, running


async def case():
    async with running(proxy_ends_tls=True) as rig:
        budget = {"privacy.epsilon": 30, "privacy.rounds": 4, "privacy.turns": 1, "privacy.layers": 2}
        await rig.init({"weight": (64, 128)}, {"goal": 150, "fleet": 510} | budget)

        def train(*_):
            return {layer: delta(8192) for layer in (0, 1)}, 1

        for number in range(3):
            if number == 2:
                await rig.settings({"deadline_s": 20})
            before = await rig.round(each(50), train)
        try:
            last = await rig.round(each(50 if CONTROL else 20), train, patience_s=40)
        except TimeoutError:
            return False, "the thin round stayed open"
        except RuntimeError as error:
            return False, str(error)
        changed = sum(bool(last.change(layer).any()) for layer in (0, 1))
        return not changed, (
            f"round 4 gave {len(last.sent)} receipts and changed {changed} of 2 layers. "
            f"Epsilon went from {before.manifest.privacy.epsilon:.2f} to {last.manifest.privacy.epsilon:.2f}"
        )


finish(case)
