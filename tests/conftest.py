"""Fixtures for every test: a tiny model, and real clusters that hold it."""

import itertools
import os
import uuid
from contextlib import AsyncExitStack

import hypothesis
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.settings import RoundSettings

pytest.register_assert_rewrite("tests.kit")
# By default an example fails if it takes 200 ms, and each run draws others.
hypothesis.settings.register_profile(
    "steady",
    deadline=None,
    derandomize="LAYERFOLD_SEED" not in os.environ,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("steady")


@pytest.fixture(autouse=True)
def own_state_home(tmp_path_factory, monkeypatch):
    """Where a phone keeps its notes by default. It is made only if one does."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.getbasetemp() / f"state-{uuid.uuid4().hex}"))


@pytest.fixture(autouse=True)
def own_ports():
    from tests.kit import ports

    yield
    ports.OF_THIS_TEST.release()


@pytest.fixture
def only_loopback():
    from tests.kit.loopback import fenced_in

    with fenced_in() as refused:
        yield
    assert not refused, "the test tried to reach other hosts"


@pytest.fixture
def tiny_checkpoint():
    """Four blocks of 72 values, a frozen embedding and one asset."""
    layers = tuple(
        Layer(f"blocks.{i}", (TensorSpec(f"blocks.{i}.weight", (8, 8)), TensorSpec(f"blocks.{i}.bias", (8,))))
        for i in range(4)
    )
    layout = Layout(layers, (TensorSpec("embedding", (16, 8)),))
    rng = np.random.default_rng(0)
    specs = [spec for layer in layers for spec in layer.tensors] + list(layout.frozen)
    tensors = {spec.name: rng.standard_normal(spec.shape, np.float32) for spec in specs}
    return Checkpoint(layout, tensors, {"config.json": b"{}"})


@pytest.fixture
def tiny_gpt2(tmp_path):
    """The model and its checkpoint."""
    from tests.kit.tiny_gpt2 import save  # The servers' tests also run without PyTorch.

    return save(tmp_path)


@pytest.fixture
def tiny_settings():
    """A round that invites at once, closes at four phones of any makers, and takes the plain mean."""
    return RoundSettings(
        goal=4,
        quorum=2,
        quorum_wait_s=0,
        invite_s=0,
        return_rate=0.1,
        max_maker_share=1,
        learning=LearningSettings(optimiser="mean", weights="examples"),
    )


@pytest.fixture
def maskable_settings(tiny_settings):
    """Masks cannot give the mean weighted by examples."""
    return replace(tiny_settings, learning=LearningSettings(optimiser="mean"))


@pytest.fixture
async def start_cluster(tmp_path, tiny_checkpoint, tiny_settings):
    """`await start_cluster(settings, checkpoint, **options of LocalCluster)`. It stops with the test.

    The default is the cheapest real cluster: one aggregator, and one storage node with SQLite.
    `checkpoint=None` leaves it without a model.
    """
    numbers = itertools.count()
    async with AsyncExitStack() as stack:

        async def start(settings=tiny_settings, checkpoint=tiny_checkpoint, **options):
            options.setdefault("ledger", "etcd" if options.get("storage_nodes", 1) > 1 else "sqlite")
            options.setdefault("aggregators", 1)
            options.setdefault("aggregator_settings", {"commit_interval_s": 0.05, "poll_s": 0.1})
            directory = tmp_path / f"cluster-{next(numbers)}"
            cluster = await stack.enter_async_context(LocalCluster(directory, **options))
            for node in cluster.storage + cluster.aggregators:
                stack.push_async_callback(node.kill)
            if checkpoint:
                await cluster.init(checkpoint, settings)
            return cluster

        yield start


@pytest.fixture
async def cluster(start_cluster):
    """Three storage nodes with etcd and two aggregators, holding the tiny model."""
    return await start_cluster(storage_nodes=3, aggregators=2)
