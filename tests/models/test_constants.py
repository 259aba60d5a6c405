"""A buffer that `init` takes for a weight reaches the phone exactly, or the phone says why it cannot."""

import pytest
import torch
from msgspec import structs
from safetensors.torch import save_file
from torch import nn

from layerfold.client import Client
from layerfold.client.training import Trainer
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.recipe import Recipe
from tests.models.tiny import opened, saved


def model(seed):
    """The table is the same in every module, and the projection is drawn."""
    torch.manual_seed(seed)
    module = nn.Sequential(nn.Linear(32, 32), nn.Linear(32, 32))
    module[0].register_buffer("table", torch.arange(1024.0).view(32, 32).sin().relu())
    module[1].register_buffer("projection", torch.randn(32, 32))
    return module


@pytest.fixture
def checkpoint(tmp_path):
    save_file(model(0).state_dict(), tmp_path / "own.safetensors")
    return opened(tmp_path / "own.safetensors")


async def test_a_rounded_file_never_changes_a_buffer(checkpoint, start_cluster):
    cluster = await start_cluster(checkpoint=checkpoint)
    async with Client(cluster.urls, cluster.operator_token) as client:
        ref = await client.latest()
        exact, *lean = [
            (await client.download(ref, each)).tensors for each in ("float32", "int6", "bfloat16")
        ]
    for tensors in lean:
        trainer = Trainer(module := model(1), checkpoint.layout, module)
        with pytest.raises(LayerfoldError, match=r"'1\.projection' is a buffer.*--freeze"):
            trainer.load(tensors)
        torch.testing.assert_close(module.state_dict(), model(1).state_dict(), rtol=0, atol=0)

        trainer.load(exact)
        trainer.load(tensors)
        torch.testing.assert_close([*module.buffers()], [*model(0).buffers()], rtol=0, atol=0)
        assert module[0].weight.equal(torch.tensor(tensors["0.weight"]))


def test_a_phone_sends_nothing_to_a_private_round_that_would_noise_a_buffer(checkpoint):
    blank = dict.fromkeys(field.name for field in structs.fields(Invitation))
    invitation = Invitation(**blank | {"recipe": Recipe(), "private_layers": (1,)})
    trainer = Trainer(module := model(0), checkpoint.layout, lambda batch: module(batch).sum())
    with pytest.raises(LayerfoldError, match=r"'0\.table' is a buffer.*noise"):
        trainer.follow(invitation, Profile(2), [torch.ones(32)])


def test_the_buffers_of_apertus_are_frozen(tmp_path):
    module = saved(tmp_path, "apertus", num_key_value_heads=2)
    in_layers = {spec.name for layer in opened(tmp_path).layout.layers for spec in layer.tensors}
    assert not in_layers & dict(module.named_buffers()).keys()
