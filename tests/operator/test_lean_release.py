"""A release in 8 bits, from the operator's command to a phone's tensors and an export."""

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from safetensors.numpy import load_file

from layerfold.client import Client
from layerfold.protocol import tokens, weights
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.shipping import EVERYONE, Audience, Shipping
from layerfold.sim import shapes


async def test_phones_and_export_get_the_same_8_bit_weights(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster(checkpoint=shapes.filled(shapes.of_sizes([200_000] * 4), 0)))
    await train_round(cluster)
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token) as phone:
        assert "version 1 in 8 bits" in await cli.text("release", 1, "--precision", "int8")
        lean = await phone.download((await phone.release()).target)
        assert "Phones get it in 8 bits" in await cli.text("export", "exact", "--release")
        await cli.text("export", "lean", "--release", "--precision", "int8")
        await cli.text("release", 1)
        exact = await phone.download((await phone.release()).target)
    np.testing.assert_equal(load_file("lean/model.safetensors"), dict(lean.tensors))
    np.testing.assert_equal(load_file("exact/model.safetensors"), dict(exact.tensors))
    for name, tensor in exact.tensors.items():
        error = np.abs(lean.tensors[name] - tensor).max()
        assert error <= np.abs(tensor).max() / 250 and bool(error) == (name in lean.tensors.rounded)
    assert all(layer.int8.size_bytes < 0.28 * layer.float32.size_bytes for layer in lean.manifest.layers)


def test_the_8_bit_file_has_the_average():
    layer = shapes.layout("small").layers[0]
    flat = shapes.generate(layer, 1.0, np.random.default_rng(0))
    files, data = weights.encode_layer(1, layer, flat, None, -flat)
    np.testing.assert_allclose(weights.decode_layer(layer, data[files.int8.name]), -flat, atol=0.05)


def test_a_trial_a_promotion_and_a_rollback_keep_each_versions_precision():
    first, second = (VersionRef(number, f"v{number}-manifest", "") for number in (1, 2))
    tried = Shipping().release(first, EVERYONE, 0).release(second, Audience(share=0.5), 0, True)
    promoted = tried.promote(0)
    for shipping in tried, promoted:
        assert (shipping.is_8_bit(first), shipping.is_8_bit(second)) == (False, True)
    assert not promoted.roll_back(first, 0).is_8_bit(first)
    assert promoted.release(first, EVERYONE, 0).roll_back(second, 0).is_8_bit(second)
    assert promoted.release(second, EVERYONE, 0, True) == promoted
    assert promoted.release(second, EVERYONE, 0).number == promoted.number + 1


async def test_layers_from_before_there_were_8_bit_files_get_them_though_nobody_trains_them(
    cli, start_cluster, train_round, monkeypatch
):
    encode, due = weights.encode_layer, {}

    def as_of_old(version, layer, flat):
        files, data = encode(version, layer, flat)
        due[layer.name] = bytes(data.pop(files.int8.name))
        return replace(files, int8=UNSET), data

    monkeypatch.setattr(weights, "encode_layer", as_of_old)
    cli.use(cluster := await start_cluster(checkpoint=shapes.filled(shapes.of_sizes([200_000] * 4), 0)))
    await train_round(cluster)
    await cli.text("revert", 0, "--yes")
    for version, first_untrained in (1, 1), (2, 0):
        made = await cluster.operator.manifest(version)
        for layer, files in list(zip(made.layout.layers, made.layer_files("int8"), strict=True))[
            first_untrained:
        ]:
            assert await cluster.operator.file(files.name) == due[layer.name]
