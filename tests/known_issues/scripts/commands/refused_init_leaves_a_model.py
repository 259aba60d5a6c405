"""On a cluster for real phones, `exp` spends epsilon 8 and is deleted. `init --name exp` with a budget of 8.1
is then refused, since too little is left. A refusal must leave no model behind.

With `--control` the `init` is refused for too low a goal.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, budget, require, run

from layerfold.errors import LayerfoldError
from layerfold.operator.client import OperatorClient


async def case(folder):
    async with Rig(folder, proxy_ends_tls=True) as rig:
        await rig.load("privacy=off")
        await rig.load(*budget(8, 2), "simulated_phones=true", name="exp")
        await rig.rounds(2, "exp")
        await rig.cli("models", "delete", "exp", "--yes")
        done = await rig.load(
            *budget(8.1, 6), f"goal={10 if CONTROL else 500}", "fleet=2000000", name="exp", check=False
        )
        require(done.status, "`init` was not refused")
        await rig.cli("models", "list")
        if row := await rig.row("exp"):
            try:
                told = await OperatorClient(rig.urls, rig.client().token, model="exp", patience_s=1).version()
            except LayerfoldError as error:
                told = error
            await rig.cli("backup", folder / "backup", check=False)
            raise Bug(f"`init` was refused, and left exp listed as '{row.state}'. Its phones hear: {told}")
    return "`init` was refused, and left nothing"


run(case)
