"""A model that `init --from NAME:0` made is exported as float32, although nothing was ever trained.

An untrained version should come back bit for bit. `--control` exports the first model.
"""

import json

import ml_dtypes
import numpy as np
from tests.known_issues.rigs.operator import CONTROL, SHAPE, Bug, run


async def case(rig):
    await rig.lay_out(1, 1)
    await rig.start()
    await rig.init("privacy=off", weights=np.zeros(SHAPE, ml_dtypes.bfloat16))
    await rig.cli("init", "--from", "default:0", "--name", "trial", quiet=True)
    await rig.cli("export", "exported", "--name", "default" if CONTROL else "trial")
    data = (rig.folder / "exported/model.safetensors").read_bytes()
    kind = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])["blocks.0.w"]["dtype"]
    if kind != "BF16":
        raise Bug(f"an untrained BF16 model came back as {kind}")
    return "it came back as BF16"


run(case)
