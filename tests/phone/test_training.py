"""What the library sends, against what the Python client would."""

import signal
import subprocess
import time
from dataclasses import replace

import msgspec
import numpy as np
import psutil
import pytest
import torch

from benchmarks.phone_task import Spelling, Task, command, deltas_in, distance, outcome, run
from layerfold.protocol import tensors
from layerfold.protocol.messages import Compare, Profile, VersionRef
from layerfold.protocol.scores import BASE, to_metadata
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.protocol.usual_update import UsualUpdates
from tests.kit.native import needs_library
from tests.kit.phones import LAYERS, WINDOW, WORDS, llama, text, version_of

pytestmark = needs_library
BATCHES = text(WINDOW + 1, 2, 33, 34)


def sent(version, task):
    done = version.in_library(task)
    assert done.status == "ok", done.message
    return done.body


def assert_alike(version, task):
    _, wanted = version.in_trainer(task)
    assert distance(deltas_in(version.layout, sent(version, task)), wanted) < 3e-4
    return wanted


def only(*layers):
    return [0 if layer in layers else 1e4 for layer in range(LAYERS)]


@pytest.mark.parametrize("layers", [(0,), (5,), (6,), (1, 4), (0, 3, 6)])
def test_any_layers_get_the_same_deltas_as_in_the_trainer(version, layers):
    task = Task(version.invitation(only(*layers), rate=0.01), Profile(len(layers)), BATCHES)
    assert tuple(assert_alike(version, task)) == layers


def test_the_memory_that_it_may_spare_changes_only_the_disks_traffic(version):
    task = Task(version.invitation(rate=0.01), Profile(3), BATCHES, BATCHES)
    runs = [
        version.in_library(replace(task, spare_memory_bytes=size)) for size in (0, 100_000, 400_000, 1 << 30)
    ]
    assert runs[0].body and {run.body for run in runs} == {runs[0].body}
    written = [run.costs["written_bytes"] for run in runs]
    assert written[0] > written[1] > written[2] == written[3] < len(runs[0].body) + 1000
    assert runs[2].costs["read_bytes"] > runs[3].costs["read_bytes"]


@pytest.mark.parametrize("seed", range(12))
def test_it_chooses_and_corrects_as_the_python_client_does(version, seed):
    rng = np.random.default_rng(seed)
    prices = rng.normal(0, rng.choice([0.1, 3]), LAYERS)
    usual = 3e-4 * rng.lognormal(0, 1.5, LAYERS) * (rng.random(LAYERS) < 0.85) if seed % 4 else ()
    invitation = version.invitation(prices, int(rng.integers(2, 9)), usual, steps=2)
    profile = Profile(int(rng.integers(1, 6)), int(rng.choice([0, 0, 2, 5])))
    assert_alike(version, Task(invitation, profile, BATCHES, seed=seed))


def test_a_layer_that_cannot_win_is_not_probed(version):
    def read_bytes(prices):
        task = Task(version.invitation(prices, usual_norms=[1e-4] * LAYERS, steps=1), Profile(1), BATCHES)
        return version.in_library(task).costs["read_bytes"]

    assert read_bytes([50] * 5 + [1, 0]) < read_bytes([1] + [50] * 5 + [0]) - 100_000


def test_a_cheap_layer_with_no_gradient_gives_way_to_one_that_had_seemed_to_lose(tmp_path):
    module = llama(num_hidden_layers=3)
    for parameter in module.model.layers[1].parameters():
        parameter.data.zero_()
    module.model.layers[1].mlp.down_proj.bias = module.model.layers[1].mlp.gate_proj.bias = None
    version = version_of(module, tmp_path)
    task = Task(version.invitation([40, 0, 20, 60]), Profile(1), BATCHES)
    assert [*assert_alike(version, task)] == [2]


@pytest.mark.parametrize(
    "recipe", [{"wire": "bfloat16"}, {"wire": "int4"}, {"wire": "int4", "factors": True}]
)
def test_it_packs_the_bytes_that_the_python_client_packs(version, recipe):
    task = Task(version.invitation(only(2, 6), usual_norms=[1e-4] * LAYERS), Profile(2), BATCHES)
    deltas = deltas_in(version.layout, sent(version, task))
    task.invitation = version.invitation(only(2, 6), usual_norms=[1e-4] * LAYERS, **recipe)
    body, wanted = (
        sent(version, task),
        encode_update(version.layout, deltas, 4, task.invitation.recipe.known_wire),
    )
    assert tensors.view(body).tensors == tensors.view(wanted).tensors
    assert UpdateFormat(version.layout, 2).parse(body).examples == 4
    assert UsualUpdates(version.layout).read(memoryview(body), 2)


def foreseen(version, length):
    """Text in which many a token is among the model's likeliest."""
    tokens, rng = [3], np.random.default_rng(length)
    with torch.no_grad():
        while len(tokens) < length:
            likeliest = version.logits_of(torch.tensor([tokens]))[0, -1].topk(5).indices
            tokens.append(int(likeliest[rng.choice([0, 0, 0, 1, 2, 3, 4])]))
    return torch.tensor([tokens])


@pytest.mark.parametrize("kind", ["none", "unknown", "dropped"])
def test_it_scores_as_the_python_client_does(version, kind):
    held_out = [foreseen(version, length) for length in (WINDOW + 1, 2, 20)] * 6
    usual = torch.cat(held_out, 1).flatten().bincount().topk(8).indices.tolist()
    spellings = {
        "none": Spelling(),
        "unknown": Spelling([*usual[:3], WORDS + 5], usual[3:]),
        "dropped": Spelling((), usual[:2], 0.25),
    }
    task = Task(version.invitation(steps=1), Profile(1), BATCHES, held_out, spellings[kind])
    wanted, _ = version.in_trainer(task)
    got = UpdateFormat(version.layout, 1).parse(sent(version, task)).report[BASE]
    assert 0.05 < wanted.top1 < wanted.top3 < 0.9
    assert msgspec.structs.astuple(got) == pytest.approx(msgspec.structs.astuple(wanted), abs=1e-5)


def test_a_private_body_has_the_asked_layers_and_one_size_whatever_the_text(version):
    compare = Compare(
        (VersionRef(3, version.base.manifest, ""), VersionRef(4, version.base.manifest, "")), "average"
    )

    def private(batches, **recipe):
        invitation = version.invitation(private_layers=(1, 6), **recipe)
        return Task(msgspec.structs.replace(invitation, compare=compare), Profile(1, 3), batches, batches[:1])

    assert [*assert_alike(version, private(BATCHES))] == [1, 6]
    packed = {"wire": "int4", "factors": True}
    bodies = [sent(version, private(batches, **packed)) for batches in (BATCHES, BATCHES[1:2], [])]
    assert len({*map(len, bodies)}) == 1
    assert {tensors.view(body).metadata["examples"] for body in bodies} == {"1"}
    nothing = to_metadata({BASE: None, 3: None, 4: None})
    assert tensors.view(bodies[2]).metadata == {"examples": "1", **nothing}
    assert not any(each.any() for each in deltas_in(version.layout, bodies[2]).values())


def test_a_loss_that_overflows_is_an_error_and_in_a_private_round_gives_zeros(tmp_path):
    version = version_of(module := llama(num_hidden_layers=1), tmp_path)
    head = version.manifest.layers[1].file("int6").name
    stored = {
        name: each.array().copy()
        for name, each in tensors.view((version.folder / head).read_bytes()).tensors.items()
    }
    stored["lm_head.weight"][:] = 3e38 * module.lm_head.weight.sign().numpy()
    manifest = msgspec.json.encode(version.manifest).replace(
        head.encode(), version.add("v0-weights", tensors.encode(stored)).encode()
    )
    version.base = VersionRef(0, version.add("v0-manifest", manifest), "")
    failed = version.in_library(Task(version.invitation(), Profile(2), BATCHES))
    assert (failed.status, failed.body) == ("diverged", None)
    body = sent(version, Task(version.invitation(private_layers=(0, 1)), Profile(2), BATCHES, BATCHES))
    assert [each.any() for each in deltas_in(version.layout, body).values()] == [False, False]
    assert tensors.view(body).metadata["score"] == "30.000000 00.000000 00.000000"


def test_without_given_luck_it_draws_its_own(version):
    described = version.described(Task(version.invitation(steps=1), Profile(3), BATCHES)) | {"luck": []}
    draws = {(*deltas_in(version.layout, run(described).body),) for _ in range(8)}
    assert len(draws) > 1 and {*map(len, draws)} == {3}


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_cancelled_or_killed_in_the_middle_it_leaves_nothing(version, number):
    task = Task(version.invitation(steps=1000), Profile(LAYERS), BATCHES[:1] * 1000, spare_memory_bytes=0)
    described = version.described(task)
    with subprocess.Popen(command(described), stdout=subprocess.PIPE) as process:
        while psutil.Process(process.pid).io_counters().write_chars < 1e6:
            assert process.poll() is None
            time.sleep(0.002)
        process.send_signal(number)
        printed, _ = process.communicate()
    if number == signal.SIGTERM:
        assert outcome(described, printed).status == "cancelled"
    assert [path.name for path in (version.folder / "out").iterdir()] == ["task.json"]
