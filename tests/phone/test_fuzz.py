"""Files that are as their names say, and hostile. `make test-phone-sanitized` runs more, under sanitizers."""

import json
import os
import random
import subprocess
import tarfile

import msgspec
import numpy as np
import onnx
import pytest

from benchmarks.phone_task import BUILD, Task, run
from layerfold.kit.graphs import OPERATORS
from layerfold.models import tensor_files
from layerfold.protocol import tensors
from layerfold.protocol.messages import Profile, SignedKit
from layerfold.protocol.privacy import Bound
from tests.kit.masked import Parties, budget
from tests.kit.mutations import mutated
from tests.kit.native import needs_library
from tests.kit.phones import LAYERS, text
from tests.kit.stored_clusters import FIXTURES, OF_SEVERAL_MODELS
from tests.transcripts.player import body_of
from tests.transcripts.stage import Stage, refused

pytestmark = needs_library
RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 60))


def with_header_mutated(data, rng):
    end = 8 + int.from_bytes(data[:8], "little")
    header = mutated(data[8:end], rng)
    return len(header).to_bytes(8, "little") + header + data[end:]


def with_graph_mutated(data, rng):
    """Another operator, input, attribute or constant."""
    graph = (model := onnx.load_from_string(data)).graph
    node, numbers = rng.choice(graph.node), [-1, 0, 1, 2, 7, 2**20, 2**31, -(2**63)]
    way, whole = (
        rng.random(),
        [each for each in graph.initializer if each.data_type == onnx.TensorProto.INT64],
    )
    if way < 0.25 and whole:
        values = onnx.numpy_helper.to_array(constant := rng.choice(whole)).copy()
        values.flat[rng.randrange(values.size)] = rng.choice(numbers)
        constant.raw_data = values.tobytes()
    elif way < 0.5 and node.attribute:
        attribute = rng.choice(node.attribute)
        attribute.i, attribute.ints[:] = rng.choice(numbers), [rng.choice(numbers) for _ in attribute.ints]
    elif way < 0.75 and node.input:
        node.input[rng.randrange(len(node.input))] = rng.choice(
            [x for each in graph.node for x in each.input]
        )
    else:
        node.op_type = rng.choice(sorted(OPERATORS))
    return model.SerializeToString()


def changed(version, described, part, rng):
    def with_manifest(data):
        return {
            "invitation": described["invitation"].replace(
                version.base.manifest, version.add("v0-manifest", data)
            )
        }

    manifest = msgspec.json.encode(version.manifest)
    if part == "invitation":
        return {"invitation": mutated(described["invitation"], rng).decode()}
    if part == "manifest":
        files = [{"int6": msgspec.to_builtins(each.int6)} for each in version.manifest.layers]
        return with_manifest(mutated(json.dumps(json.loads(manifest) | {"layers": files}), rng))
    if part == "weights":
        name = rng.choice([version.manifest.frozen, *version.manifest.layer_files("int6")]).name
        other = version.add("v0-weights", with_header_mutated((version.folder / name).read_bytes(), rng))
        return with_manifest(manifest.replace(name.encode(), other.encode()))
    if part == "kit":
        return {"kit": version.add("kit", with_header_mutated(version.kit.encode(), rng))}
    parts = tensor_files.decode(version.kit.encode())
    name, change = (
        (rng.choice([*version.kit.graphs]), with_graph_mutated) if part == "graph" else ("plan", mutated)
    )
    parts[name] = np.frombuffer(change(parts[name].tobytes(), rng), np.uint8)
    return {"kit": version.add("kit", tensor_files.encode(parts))}


@pytest.mark.parametrize("part", ["invitation", "manifest", "weights", "kit", "plan", "graph"])
def test_one_changed_value_gives_a_refusal_or_a_body_and_never_a_crash(version, part):
    task = Task(
        version.invitation(usual_norms=[1e-4] * LAYERS, steps=2, wire="int4", factors=True),
        Profile(3),
        text(9, 41),
        text(5),
    )
    seen = set()
    for seed in range(RUNS // 3):
        task.seed, task.spare_memory_bytes = seed, seed % 3 * 200_000
        described = version.described(task)
        done = run(described | changed(version, described, part, random.Random(f"{part} {seed}")))
        assert tensors.view(done.body).tensors if done.status == "ok" else done.message and not done.body
        seen.add(done.status)
    assert {"ok"} != seen <= {"ok", "unusable", "damaged", "bad_argument", "diverged", "runtime"}


def answers():
    """The first letter of each name picks its parser."""
    stage = Stage()
    stage.replace_key()
    stage.invited_with = {"kit": SignedKit(stage.asset.name, 1), "budget": Bound(8, 1e-7)}
    routes = {"check-in": "check-in", "Release": "release", "Info": "info"}
    found = {
        name: body_of(stage({"method": "GET", "url": f"http://a/v1/{route}"}))
        for name, route in routes.items()
    }
    found["Masked terms"] = (parties := Parties(holders=2, makers=["acme"])).round().data
    found["Masked terms with a budget"] = parties.round(budget=budget()).data
    found["voucher"] = found["Masked terms"] + b"\n" + parties.sender("acme", "p").voucher.encode()
    with tarfile.open(FIXTURES / OF_SEVERAL_MODELS[-1]) as stored:
        found["notes"], turns = (  # Without their hashes, which would stop every changed copy.
            stored.extractfile(f"./native/{name}").read().partition(b"\n")[2] for name in ("notes", "turns")
        )
    found["saved turns"] = found["check-in"] + b"\n" + turns
    found |= {"receipt": body_of(stage.receipt("0")), "Problem": body_of(refused("overloaded"))}
    return found | {
        "keyring": msgspec.json.encode(stage.ring),
        "Ticket": json.loads(found["check-in"])["ticket"].encode(),
    }


ANSWERS = answers()


@pytest.mark.skipif(not (BUILD / "fuzz-parsers").exists(), reason="only the sanitized build has the fuzzer")
@pytest.mark.parametrize("parser", ["invitation", "manifest", "plan", "onnx", "tensors", *ANSWERS])
def test_libfuzzer_finds_nothing_in_a_parser(version, parser, tmp_path, tmp_path_factory):
    kinds = {"F64": "f8", "F32": "f4", "F16": "f2", "U8": "u1", "I32": "i4"}
    first = {
        "invitation": msgspec.json.encode(version.invitation(usual_norms=[1] * LAYERS, private_layers=(1,))),
        "manifest": msgspec.json.encode(
            msgspec.structs.replace(
                version.manifest,
                layers=version.manifest.layers[-1:],
                layout=msgspec.structs.replace(version.layout, layers=version.layout.layers[-1:]),
            )
        ),
        "plan": msgspec.json.encode(version.kit.plan),
        "onnx": version.kit.graphs["backward/0"],
        "tensors": tensor_files.encode({name: np.ones((2, 26), kind) for name, kind in kinds.items()}),
    }
    (tmp_path / "first").write_bytes(parser[0].encode() + (first | ANSWERS)[parser])
    command = [
        *["timeout", "600"],  # As a grandchild, it does not count our peak memory as its own.
        BUILD / "fuzz-parsers",
        "-seed=1",
        f"-runs={50 * RUNS}",
        f"-artifact_prefix={tmp_path}/",
        tmp_path,
    ]
    environment = os.environ | {"LAYERFOLD_FUZZ_MANIFEST": str(version.folder / version.base.manifest)}
    environment["LAYERFOLD_FUZZ_NOTES"] = str(tmp_path_factory.mktemp("saved") / "notes")
    done = subprocess.run(command, env=environment, capture_output=True)
    assert done.returncode == 0, done.stderr.decode(errors="replace")[-4000:]
    assert len([*tmp_path.iterdir()]) > 10
