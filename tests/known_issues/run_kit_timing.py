"""A kit whose work grows with a token's id, and when a front end then sees the upload.

It judges by the clock, so only `make test-known-issues` runs it.
"""

import time

import numpy as np
import pytest
from onnx import helper

from layerfold.protocol.privacy import BudgetSettings
from tests.client.front_end import front_end
from tests.kit import apps
from tests.kit.native import needs_library
from tests.phone.conftest import host, phone_in  # noqa: F401


def slow():
    nodes = [
        helper.make_node("ReduceSum", ["i0"], ["sum"], keepdims=0),
        helper.make_node("Mul", ["sum", "scale"], ["size"]),
        helper.make_node("Expand", ["one", "size"], ["x0"]),
        *(helper.make_node("Sin", [f"x{n}"], [f"x{n + 1}"]) for n in range(600)),
        helper.make_node("ReduceSum", ["x600"], ["total"], keepdims=0),
        helper.make_node("Expand", ["total", "shape"], ["o0"]),
    ]
    return apps.kit_with(nodes, scale=np.int64([100_000]), one=np.float32(1))


@needs_library
@pytest.mark.xfail(reason="a turn's time is only rounded up, since a kit's run cannot be stopped")
async def test_the_time_of_an_upload_tells_nothing_of_a_token(phone_in):  # noqa: F811
    cluster, first = await phone_in({"goal": 40, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)})
    await apps.publish_kit(cluster, slow())
    await cluster.status()
    at_s, taken_s = {}, []

    async def note(request, forward):
        at_s["kit" if "-kit." in request.path else request.method] = time.monotonic()
        return await forward()

    async with front_end(cluster.urls[0], note) as url:
        for token in 10, 110:
            phone = await first.another(f"p{token}")
            await phone.turn(urls=[url], texts=[], batches=[[[0, token, 0, 0]]])
            taken_s.append(at_s["PUT"] - at_s["kit"])
    assert taken_s[1] < 1.5 * taken_s[0]
