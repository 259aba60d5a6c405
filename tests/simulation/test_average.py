"""What is shipped is an average of the weights, and the promises hold for it as for them."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.learning import optimiser
from layerfold.models import tensor_files
from layerfold.operator.copies import Source
from layerfold.operator.export import export
from layerfold.protocol import records
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.weights import decode_layer
from tests.simulation.world import counted, simulated


@pytest.fixture(autouse=True)
def averaging_from_the_second_step():
    with mock.patch.object(optimiser, "SEARCH_STEPS", 1):
        yield


async def run_round(world, server, *layer_sets):
    number = world.history.round.number
    for index, layers in enumerate(layer_sets):
        deltas = {layer: np.float32([1, 2, number, index]) for layer in layers}
        receipt = await counted(server, world.update(f"p{index}", deltas=deltas))
    return await world.published(number), receipt


@simulated
async def test_the_average_follows_steps_only_and_is_what_an_export_has(world, tmp_path):
    leader, other = await world.start(quorum=2, learning=LearningSettings())
    first, receipt = await run_round(world, leader, (0, 1), (0, 1))
    assert not first.layers[0].average and [each.agreement for each in receipt.layers] == [0, 0]
    second, receipt = await run_round(world, leader, (0, 1), (0, 1))
    assert all(each.agreement > 5000 for each in receipt.layers)
    leader.crash()
    third, _ = await run_round(world, other, (0, 1), (0,))
    assert third.layers[1] == second.layers[1] and third.layers[1].average
    assert third.layers[2].file("average") == third.layers[2].float32

    fetch, layer = other.core.tracker.blobs.get, third.layout.layers[0]
    files = second.layers[0].average, third.layers[0].float32, third.layers[0].average
    before, weights, after = [decode_layer(layer, await fetch(file.name)) for file in files]
    assert after == pytest.approx(before + 8 / 10 * (weights - before)) and (after != weights).all()
    await export(third, fetch, folder := tmp_path / str(len(list(tmp_path.iterdir()))))
    exported = tensor_files.open_file(folder / "model.safetensors").tensors
    assert exported[layer.tensors[0].name].ravel().tolist() == after.tolist()


async def share_of_the_last_step(server, before, after):
    files = before.layers[0].file("average"), after.layers[0].float32, after.layers[0].file("average")
    fetch, layer = server.core.tracker.blobs.get, after.layout.layers[0]
    old, weights, new = [decode_layer(layer, await fetch(file.name)) for file in files]
    return np.linalg.norm(new - old) / np.linalg.norm(weights - old)


@simulated
async def test_the_average_goes_on_after_a_revert_and_in_a_copy(world):
    [server] = await world.start(servers=1, quorum=2, learning=LearningSettings())
    for _ in range(3):
        third, _ = await run_round(world, server, (0,), (0,))
    tracker = server.core.tracker
    copy = await Source(third, world.config).copied(
        tracker.blobs, tracker.blobs, tracker.state.view.storage, 9
    )
    assert (copy.layers[0].steps, copy.layers[0].known_age) == (0, 3)
    world.configure(revert=records.Revert("id", 4, world.history.round.base), ended_round=4)
    reverted = await world.published(4)
    after, _ = await run_round(world, server, (0,), (0,))
    assert after.layers[0].steps == 1
    assert await share_of_the_last_step(server, reverted, after) == pytest.approx(8 / 11, rel=1e-3)


@simulated
async def test_a_new_optimisers_search_is_not_averaged_by_the_steps_of_the_last(world):
    [server] = await world.start(servers=1, quorum=2, learning=LearningSettings(optimiser="mean"))
    made = []
    for number in range(1, 7):
        if number == 4:
            world.configure(settings=replace(world.config.settings, learning=LearningSettings()))
        made.append((await run_round(world, server, (0,), (0,)))[0])
    assert not made[4].layers[0].average
    assert await share_of_the_last_step(server, *made[4:]) == pytest.approx(8 / 9, rel=1e-3)
