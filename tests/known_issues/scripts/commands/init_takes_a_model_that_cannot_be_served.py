"""Aggregators have `memory_gb = 0.65`, and three models are added. `init` must refuse or warn of one that no
aggregator has room for, as `settings` and `makers add` do.

With `--control` they have `memory_gb = 2`.
"""

import asyncio
import contextlib

from tests.known_issues.rigs.shipping import CONTROL, Bug, LayerfoldError, Rig, require, run


async def case(folder):
    async with Rig(folder, memory_gb=2 if CONTROL else 0.65) as rig:
        await rig.load()
        for name in "abc":
            done = await rig.load(name=name, check=False)
            if "memory" in done.out + done.err:
                return f"`init --name {name}` exited {done.status}, and spoke of memory"
            require(not done.status, done.err)
            async with rig.client() as client:
                with contextlib.suppress(TimeoutError, LayerfoldError):
                    if await asyncio.wait_for(rig.invited(client, name), 20):
                        continue
            await rig.cli("models", "list")
            raise Bug(
                f"`init` said '{next(line for line in done.out.splitlines() if 'Published' in line)}' No aggregator has "
                f"room for it, and no phone was invited in 20 s. `models list` calls it '{(await rig.row(name)).state}'"
            )
    return "every model that was added invites phones"


run(case)
