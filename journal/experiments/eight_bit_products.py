"""Times distilgpt2's 25 products alone, by each of ONNX Runtime's ways to multiply in 8 bits, in turn."""

import time

import numpy as np
from onnx import TensorProto, helper, numpy_helper

from layerfold.kit.reference import onnxruntime

SHAPES = [(768, 2304), (768, 768), (768, 3072), (3072, 768)] * 6 + [(768, 50257)]
rng = np.random.default_rng(0)


def session(kind):
    nodes, weights = [], {"zero": np.uint8(64)}
    for n, (inputs, outputs) in enumerate(SHAPES):
        codes, given = rng.integers(-127, 127, (inputs, outputs), np.int8), [f"x{inputs}", f"w{n}"]
        if kind == "MatMulInteger":
            weights[f"w{n}"] = codes
            nodes.append(helper.make_node(kind, [*given, "zero"], [f"y{n}"]))
            continue
        weights[f"w{n}"] = codes.view(np.uint8).reshape(outputs, -1, 128)
        weights[f"s{n}"] = np.ones((outputs, inputs // 128), np.float32)
        options = dict(K=inputs, N=outputs, bits=8, block_size=128, accuracy_level=int(kind[-1]))
        nodes.append(
            helper.make_node("MatMulNBits", [*given, f"s{n}"], [f"y{n}"], domain="com.microsoft", **options)
        )
    types = (TensorProto.UINT8, TensorProto.INT32) if kind == "MatMulInteger" else (TensorProto.FLOAT,) * 2
    graph = helper.make_graph(
        nodes,
        "products",
        [helper.make_tensor_value_info(f"x{size}", types[0], [None, size]) for size in (768, 3072)],
        [helper.make_tensor_value_info(f"y{n}", types[1], None) for n in range(len(SHAPES))],
        [numpy_helper.from_array(np.asarray(value), name) for name, value in weights.items()],
    )
    opsets = [helper.make_opsetid("", 18), helper.make_opsetid("com.microsoft", 1)]
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 3
    model = helper.make_model(graph, opset_imports=opsets, ir_version=9)
    return onnxruntime.InferenceSession(model.SerializeToString(), options)


for kind in "MatMulInteger", "MatMulNBits, level 4", "MatMulNBits, level 1":
    made, is_ours = session(kind), kind == "MatMulInteger"
    for tokens in 1, 4, 48:
        rows, dtype = (2 * tokens, np.uint8) if is_ours else (tokens, np.float32)
        given, seconds = {f"x{size}": np.ones((rows, size), dtype) for size in (768, 3072)}, []
        for _ in range(9):
            began = time.perf_counter()
            made.run(None, given)
            seconds.append(time.perf_counter() - began)
        print(f"{kind}, {tokens} tokens: {1000 * np.median(seconds):.1f} ms")
