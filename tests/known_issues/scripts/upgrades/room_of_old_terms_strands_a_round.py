"""After the upgrade, a masked private round that 0.7.0 opened can never reach its quorum.

Needs `--old FOLDER`, a built checkout of 0.7.0.
Promise: rounds go on during an upgrade, and a maker's limit is lifted while a due round has no layer at Q.
Trigger: one maker's phones train one layer each of four, and a goal of 40 leaves each layer short of Q = 30.
The servers are upgraded once the round has ten receipts. With `--control` they stay on 0.7.0. With `--new` they
have this release from the start.
"""

import asyncio
import os
import sys
import time

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tests.known_issues.rigs.learning import CONTROL, OLD, SetupFailed, finish, running, say

from layerfold.client import Client
from layerfold.client.masking import Masking
from layerfold.client.servers import open_session
from layerfold.errors import LayerfoldError
from layerfold.masks import vouchers
from layerfold.protocol.messages import Invitation, Profile

MAKER, WIDTH, WAIT_S = "acme", 32, 45
SETTINGS = {"goal": 40, "quorum": 30, "deadline_s": 10, "phone_s": 2, "masks.bits": 12}
SETTINGS |= {"privacy.epsilon": 8, "privacy.rounds": 12, "privacy.layers": 4, "simulated_phones": "true"}


async def case():
    if not OLD:
        raise SetupFailed("this needs --old FOLDER")
    if "--new" in sys.argv:
        os.environ["PYTHONPATH"] = os.getcwd()
    receipts, answers = [], []
    async with running(holders=3) as rig, open_session() as session:
        tensors = {f"blocks.{index}.weight": np.zeros((WIDTH, WIDTH), "f4") for index in range(4)}
        await rig.init(tensors, SETTINGS, "--yes")
        pins = {name: list(seat.keys) for name, seat in rig.cluster.seats.items()}

        async def phone():
            name, key = f"p{next(rig.names)}", Ed25519PrivateKey.generate()
            voucher = vouchers.sign(rig.cluster.maker_keys[MAKER], MAKER, name, key.public_key(), 86_400)
            token, masking = rig.token(MAKER, name), Masking(pins, key, voucher)
            async with Client(rig.cluster.urls, token, session=session, masking=masking) as client:
                try:
                    answers.append(answer := await client.check_in(Profile(budget=1)))
                    if not isinstance(answer, Invitation):
                        return await asyncio.sleep(0.2)
                    deltas = {at: np.full(WIDTH**2, 0.01, "f4") for at in answer.private_layers}
                    receipts.append(await client.submit(answer, deltas, 1))
                except LayerfoldError as error:
                    answers.append(error)

        while len(receipts) < 10:
            await phone()
        if not CONTROL:
            os.environ["PYTHONPATH"] = os.getcwd()
            for node in rig.cluster.storage + rig.cluster.aggregators:
                await node.stop()
                node.env = {**node.env, "PYTHONPATH": os.getcwd()}
                await node.start()
            await rig.cluster.ready()
        end = time.monotonic() + WAIT_S
        while time.monotonic() < end and not await rig.latest():
            await phone()
        if await rig.latest():
            return False, f"the round was published with {(await rig.manifest(1)).round.phones} phones"
        say("status:", (await rig.cluster.status()).waiting_for)
    return (
        True,
        f"after {WAIT_S} s the round is open with {len(receipts)} receipts, and phones hear {answers[-1]}",
    )


finish(case)
