"""A kit whose work grows with a token's id, and when a front end then sees the upload.

Copy it into tests/phone/, and run it there with `pytest -s`.
"""

import json
import time

import numpy as np
from onnx import TensorProto, helper, numpy_helper

from layerfold.models import tensor_files
from layerfold.protocol.privacy import BudgetSettings
from tests.client.front_end import front_end
from tests.kit import apps


def slow(kit):
    parts = dict(tensor_files.decode(kit))
    plan, number = json.loads(parts["plan"].tobytes()), sum(name.startswith("forward/") for name in parts)
    shape = [plan["sequences"], plan["window"]]
    nodes = [
        helper.make_node("ReduceSum", ["i0"], ["sum"], keepdims=0),
        helper.make_node("Mul", ["sum", "scale"], ["size"]),
        helper.make_node("Expand", ["one", "size"], ["x0"]),
        *(helper.make_node("Sin", [f"x{n}"], [f"x{n + 1}"]) for n in range(600)),
        helper.make_node("ReduceSum", ["x600"], ["total"], keepdims=0),
        helper.make_node("Expand", ["total", "shape"], ["o0"]),
    ]
    given = {"scale": np.int64([100_000]), "one": np.float32(1), "shape": np.int64(shape)}
    graph = helper.make_graph(
        nodes,
        "slow",
        [helper.make_tensor_value_info("i0", TensorProto.INT64, shape)],
        [helper.make_tensor_value_info("o0", TensorProto.FLOAT, shape)],
        [numpy_helper.from_array(np.asarray(value), name) for name, value in given.items()],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)], ir_version=9)
    step = {"kind": "graph", "graph": number, "inputs": [None], "outputs": [len(plan["slots"])]}
    plan["blocks"][0].append(step)
    plan["slots"].append(shape[0] * shape[1])
    more = {"plan": json.dumps(plan).encode(), f"forward/{number}": model.SerializeToString()}
    return tensor_files.encode(parts | {name: np.frombuffer(data, np.uint8) for name, data in more.items()})


async def test_what_the_time_tells(phone_in):
    cluster, first = await phone_in({"goal": 40, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)})
    await apps.publish_kit(cluster, slow(apps.model().kit))
    await cluster.status()
    at_s = {}

    async def note(request, forward):
        at_s["kit" if "-kit." in request.path else request.method] = time.monotonic()
        return await forward()

    async with front_end(cluster.urls[0], note) as url:
        for token in range(10, 111, 10):
            phone = await first.another(f"p{token}")
            done = await phone.turn(urls=[url], texts=[], batches=[[[0, token, 0, 0]]])
            print(token, done.status, done.message, f"{at_s['PUT'] - at_s['kit']:.2f}")
