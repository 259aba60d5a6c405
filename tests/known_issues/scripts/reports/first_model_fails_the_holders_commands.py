"""While the first model is not served, `holders list` fails, and so does a `holders remove` that acted.

It takes about a minute. `--control` swaps the two models, so the second is left out.
"""

from tests.known_issues.rigs.review import CONTROL, MASKS, Bug, Rig, require, run


async def case(folder):
    async with Rig(folder, holders=4) as rig:
        for name in ("small", "large") if CONTROL else ("large", "small"):
            await (rig.load(name=name, side=2048) if name == "large" else rig.load(*MASKS, name=name))
        await rig.cli("pause", "--name", "large")
        await rig.restart_aggregators(memory_gb=0.65)
        require(await rig.round("small", masks=True), "the small model does not train")
        listed = await rig.cli("holders", "list", check=False)
        removed = await rig.cli("holders", "remove", "holder-3", check=False)
        seats = len((await rig.operator_of("small").status(0)).holders)
        figures = f"small trains under masks. `holders list` gave {listed.status}, `holders remove` {removed.status}"
        figures += f", and {seats} of 4 seats are left"
        if listed.status or removed.status:
            raise Bug(f"{figures}: {(removed.err or listed.err).partition('serve: ')[2]:.100}")
        return figures


run(case)
