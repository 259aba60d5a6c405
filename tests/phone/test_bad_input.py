"""Whatever is wrong, the library says what, and leaves no body."""

import dataclasses
import os
import resource
import shutil

import msgspec
import numpy as np
import onnx
import pytest

from benchmarks.phone_task import Task, run
from layerfold.protocol.messages import Profile, VersionRef
from tests.kit.native import needs_library
from tests.kit.phones import LAYERS, WINDOW, WORDS, llama, text, version_of

pytestmark = needs_library


@pytest.fixture
def task(version):
    return Task(version.invitation(steps=2), Profile(2), text(9, 9), text(9))


def refused(described, status, words, **options):
    done = run(described, **options)
    assert (done.status, done.body) == (status, None) and words in done.message, done.message


def flip(path):
    data = bytearray(path.read_bytes())
    data[-len(data) // 3] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("part", ["kit", "manifest", "frozen", "layer"])
def test_a_damaged_file_is_named(version, task, part, tmp_path):
    names = {
        "kit": version.kit_name,
        "manifest": version.base.manifest,
        "frozen": version.manifest.frozen.name,
    }
    name = names.get(part, version.manifest.layers[3].int6.name)
    shutil.copytree(version.folder, tmp_path, dirs_exist_ok=True)
    path, described = tmp_path / name, version.described(task) | {"folder": str(tmp_path)}
    cut, emptied = (lambda path: os.truncate(path, 1000)), (lambda path: os.truncate(path, 0))
    for damage in (flip, cut, emptied, os.unlink, os.mkfifo):
        damage(path)
        refused(described, "damaged", name)


@pytest.mark.parametrize(
    "size", [0, 1, 64, 65, 1024, 1025, 2048, 16_384, 16_385, 131_072, 131_073, 1_000_000]
)
def test_a_file_of_any_size_has_the_hash_that_the_servers_give_it(version, task, size):
    name = version.add("kit", np.random.default_rng(size).bytes(size))
    refused(version.described(task) | {"kit": name}, "unusable", "is not a safetensors file")


@pytest.mark.parametrize("spare_memory_bytes", [0, 1 << 30])
def test_a_full_disk_is_an_error_and_the_earlier_body_stays(version, task, spare_memory_bytes):
    described = version.described(task) | {"spare_memory_bytes": spare_memory_bytes}
    full = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (50_000, 50_000))}
    refused(described, "disk", "cannot write", **full)
    body = run(described).body
    done = run(described | {"budget": 3}, **full)
    assert done.status == "disk" and body and done.body == body
    assert sorted(path.name for path in (version.folder / "out").iterdir()) == ["body", "task.json"]


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"batches": [[[1]]]}, "2 to 41 tokens"),
        ({"batches": [[[]]]}, "2 to 41 tokens"),
        ({"batches": [[[1] * (WINDOW + 2)]]}, "2 to 41 tokens"),
        ({"batches": [[[1, 2], [3, 4]]]}, "1 to 1 sequences"),
        ({"batches": [[[1, 2]], [[1, WORDS]]]}, "the tokenizer is for another model"),
        ({"held_out": [[[-1, 2]]]}, "the tokenizer is for another model"),
        ({"budget": 0}, "the budget must be 1 or more"),
        ({"reach": LAYERS}, "the reach below 7"),
        ({"luck": [0.5]}, "luck needs"),
        ({"invitation": '{"status": "come_back"}'}, "not invited"),
        ({"invitation": "[" * 1_000_000 + "]" * 1_000_000}, "the invitation cannot be used"),
    ],
    ids=lambda value: f"{value!s:.30}",
)
def test_a_wrong_argument_is_named(version, task, change, words):
    refused(version.described(task) | change, "bad_argument", words)


def test_no_text_is_named(version, task):
    refused(version.described(task) | {"batches": []}, "no_text", "too little text")


def test_a_name_cannot_leave_the_folder(version, task):
    refused(version.described(task) | {"kit": f"../phone/{version.kit_name}"}, "unusable", "must be plain")


def with_kit(version, task, **changes):
    return version.described(task) | {
        "kit": version.add("kit", dataclasses.replace(version.kit, **changes).encode())
    }


def test_a_kit_for_another_model_or_a_later_library_is_refused(version, task, tmp_path):
    other = version_of(llama(intermediate_size=100), tmp_path).kit
    refused(with_kit(version, task, plan=other.plan, graphs=other.graphs), "unusable", "another width")
    refused(with_kit(version, task, graphs=other.graphs), "unusable", "a graph does not fit")
    refused(with_kit(version, task, graphs={}), "unusable", "lacks a forward graph")
    later = msgspec.structs.replace(version.kit.plan, format=2)
    refused(with_kit(version, task, plan=later), "unusable", "may need an update")


def test_a_kit_made_while_a_tensor_was_frozen_is_refused_once_it_is_trained(version, task):
    manifest = msgspec.to_builtins(version.manifest)
    manifest["layout"]["layers"] += ({"tensors": manifest["layout"]["frozen"]},)
    manifest |= {"layers": [*manifest["layers"], {"int6": manifest["frozen"]}], "frozen": None}
    base = VersionRef(0, version.add("v0-manifest", msgspec.json.encode(manifest)), "")
    task.invitation = msgspec.structs.replace(version.invitation([0] * (LAYERS + 1)), base=base)
    refused(version.described(task), "unusable", "embed_tokens.weight is frozen")


def test_a_graph_that_reads_a_file_or_loops_is_refused(version, task):
    def with_graph(change):
        change((model := onnx.load_from_string(version.kit.graphs["forward/0"])).graph)
        return with_kit(version, task, graphs={**version.kit.graphs, "forward/0": model.SerializeToString()})

    def external(graph):
        graph.initializer[0].data_location = onnx.TensorProto.EXTERNAL
        graph.initializer[0].external_data.add(key="location", value="task.json")

    refused(with_graph(external), "unusable", "external data")
    refused(with_graph(lambda graph: graph.node.add(op_type="Loop")), "unusable", "an operator")
    refused(
        with_graph(lambda graph: graph.node.add(op_type="Add", domain="com.microsoft")),
        "unusable",
        "never runs",
    )
    refused(with_graph(lambda graph: graph.node[-1].ClearField("input")), "unusable", "ONNX Runtime")


@pytest.mark.parametrize(("operator", "words"), [("Expand", "memory"), ("Div", "zero"), ("Mod", "zero")])
def test_a_graph_that_asks_for_32_gb_or_divides_by_zero_is_an_error(version, task, operator, words):
    graph = (model := onnx.load_from_string(version.kit.graphs["forward/0"])).graph
    for name, value in ("seven", 7), ("other", 2**32 if operator == "Expand" else 0):
        graph.initializer.append(onnx.numpy_helper.from_array(np.array([value]), name))
    last, make = graph.node.pop(), onnx.helper.make_node
    graph.node.extend(
        [
            make(operator, ["seven", "other"], ["many"]),
            make("ReduceMax", ["many"], ["one"]),
            make("Cast", ["one"], ["real"], to=onnx.TensorProto.FLOAT),
            make("Add", [last.input[0], "real"], last.output),
        ]
    )
    done = run(with_kit(version, task, graphs={**version.kit.graphs, "forward/0": model.SerializeToString()}))
    assert done.status in ("runtime", "unusable") and words in done.message and done.costs["peak_bytes"] < 1e9
