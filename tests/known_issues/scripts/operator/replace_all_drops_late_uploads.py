"""Without --yes, `keys replace-all` must drop no counted update.

Four phones are counted on layers 0 and 1, with Q = 4. A fifth has sent layers 2 and 3, and waits for its
receipt while the aggregator is frozen. `--control` lets it have its receipt before the command.
"""

import asyncio

import msgspec
import numpy as np
from blake3 import blake3
from tests.known_issues.rigs.operator import CONTROL, SHAPE, Bug, require, run, say

from layerfold.protocol.layout import Layout
from layerfold.protocol.update import encode_update


async def trained(rig, layers):
    phone = await rig.invited()
    layout = msgspec.convert((await rig.manifest(phone.invitation["base"]["manifest"]))["layout"], Layout)
    deltas = {layer: np.random.normal(0, 1e-6, SHAPE).astype("f4").ravel() for layer in layers}
    phone.body = encode_update(layout, deltas, 4, "float32")
    phone.path = f"/v1/updates/{blake3(phone.body).hexdigest()}"
    return phone


async def case(rig):
    await rig.lay_out(1, 1)
    await rig.start()
    await rig.init("quorum=4")
    await rig.endorse()
    for _ in range(4):
        require((await rig.upload(await trained(rig, (0, 1)))).receipt, "no receipt")
    late = await trained(rig, (2, 3))
    if CONTROL:
        await rig.upload(late)
    rig.aggregators[0].pause()
    sending = asyncio.create_task(rig.upload(late))
    command = asyncio.create_task(
        rig.cli("keys", "replace-all", "certs", "root.key", "--wait", 8, check=False)
    )
    await asyncio.sleep(2)
    rig.aggregators[0].resume()
    require((await sending).receipt, f"the fifth phone was told {late.reason}")
    if "--yes" in (await command).err:
        return "it asked first"
    manifest = msgspec.json.decode(next((rig.folder / "data").rglob("v1-manifest*")).read_bytes())
    say(outcomes := [(one["phones"], one["applied"]) for one in manifest["round"]["layers"]])
    if any(phones and not applied for phones, applied in outcomes):
        raise Bug(f"a counted update was dropped, with no question and no word: {outcomes}")
    return "every update was applied"


run(case)
