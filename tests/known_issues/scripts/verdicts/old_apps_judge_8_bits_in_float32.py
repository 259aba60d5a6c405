"""After the upgrade, apps of 0.4.0 answer `compare --precision int8` with scores of the float32 weights.

Needs etcd and the repository's history. Eight bits ruin the trial. The comparison is asked for in 8 bits, and
calls it better, so `promote` ships it without asking. `--control` has apps of 0.5.0 do the scoring.
"""

import asyncio
import os
import sys

import numpy as np
from tests.known_issues.rigs.operator import CONTROL, SHAPE, Bug, require, run

from layerfold.client import Client
from layerfold.protocol import tokens

APPS = """
import asyncio, os, pathlib, sys
import numpy as np
from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.scores import Score
from layerfold.trust import keys

def score(model):
    loss = 3 + np.mean([np.mean((w[w < 100] - 1.1) ** 2) for w in model.tensors.values()])
    return Score(float(loss + np.random.normal(0, 1e-3)), 0.2, 0.4)

async def phone(maker):
    key = keys.load_key(pathlib.Path(f"{maker}.key"))
    token = tokens.sign(key, "phone", maker=maker, subject=os.urandom(6).hex())
    async with Client(sys.argv[1:], token, ca="certs/operator/ca.crt") as client:
        while not isinstance(invitation := await client.check_in(Profile(4)), Invitation):
            await asyncio.sleep(0.1)
        scores = await compare(client, invitation, score)
        await client.submit(invitation, {n: np.full(8192, 0.55, "f4") for n in range(4)}, 1, scores)

async def main():
    await asyncio.gather(*map(phone, ["acme", "bolt"] * 4))

asyncio.run(main())
"""


async def case(rig):
    rig.use(None if CONTROL else "0.4.0")
    apps, weights = rig.env, np.full(SHAPE, 0.7, "f4")
    weights[:, ::32] = 300  # A few outsized weights, as real models have.
    rig.env = dict(os.environ)
    await rig.lay_out(1, 1)
    await rig.start()
    plain = "learning.optimiser=mean", "learning.first_clip=1000", "recipe.wire=float32"
    await rig.init("privacy=off", *plain, weights=weights)
    url = rig.aggregators[0].url

    async def play(number):
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", APPS, url, env=apps, cwd=rig.folder
        )
        require(await process.wait() == 0 and await rig.published(number), "the apps did not fill a round")

    async def shipped_loss():
        token = tokens.sign(rig.keys["acme"], "phone", maker="acme", subject="user")
        async with Client([url], token, ca=rig.config.with_name("ca.crt")) as client:
            model = await client.download((await client.release()).target)
        return 3 + np.mean([np.mean((w[w < 100] - 1.1) ** 2) for w in model.tensors.values()])

    await play(1)
    await rig.cli("release", 0)
    before = await shipped_loss()
    await rig.cli("release", 1, "--share", "0.001%", "--precision", "int8")
    await rig.cli("compare", "trial", "--precision", "int8")
    await play(2)
    await play(3)
    verdict = (await rig.cli("compare", "--wait", 20)).out.partition("\n")[0]
    done = await rig.cli("promote", check=False)
    words = f"'{verdict}' `promote` exited with {done.status}"
    if (after := await shipped_loss()) > before:
        raise Bug(f"{words}, and the loss of what a new app gets went from {before:.2f} to {after:.2f}")
    return words


run(case)
