"""What `status` says about a late round, and what it warns of."""

import pytest

from layerfold.aggregator.reports import diagnosis
from layerfold.protocol.operator import DroppedLayer, VersionSummary
from tests.simulation.world import counted, simulated, why_late


@simulated
async def test_each_stage_of_a_round_is_named(world):
    [server] = await world.start(servers=1)
    seal, publish = server.link.trap("seal"), server.link.trap("publish")
    await counted(server, world.update("a"))
    assert (await why_late(server)).startswith("Waiting for phones: 1 of 2 counted")
    await counted(server, world.update("b"))
    await seal.sprung.wait()
    assert "is closing" in await why_late(server)
    await seal.release()
    await publish.sprung.wait()
    assert "is sealed" in await why_late(server)
    server.stop()
    await world.until(lambda: world.history.landed["leave"])
    assert "No aggregator leads" in await why_late(server)


@simulated
async def test_a_full_maker_and_missing_keys_are_named(world):
    [server] = await world.start(servers=1, makers=("acme", "bolt", "core"), max_maker_share=0.5)
    await counted(server, world.update("a"))
    assert "At max_maker_share: acme." in await why_late(server)
    world.configure(makers={})
    assert "No maker has a key" in await why_late(server)


def summary(by_layer=(5, 5), **more):
    return VersionSummary(
        version=0,
        published_at=0,
        close_s=0,
        phones=5,
        quorum=2,
        by_layer=list(by_layer),
        evaluation=None,
        **more,
    )


@pytest.mark.parametrize(
    ("history", "expected"),
    [
        ([], None),
        ([summary(()), summary((1, 5)), summary((0, 5))], None),
        ([summary((1, 5)), summary((2, 5)), summary((0, 5))], None),
        ([summary(), summary((1, 5)), summary((0, 1)), summary((1, 5))], "3 rounds running: bottom."),
        ([summary((0, 5), first_layer=1)] * 3, None),
    ],
)
def test_warnings_about_learning(history, expected):
    found = diagnosis.warnings(["bottom", "top"], history)
    assert [expected in warning for warning in found] == [True] if expected else not found


def test_a_layer_whose_buckets_are_dropped_is_not_called_starved():
    usual = {"published_at": 0, "close_s": 0, "phones": 20, "quorum": 10, "evaluation": None}
    dropped = [DroppedLayer(0, "acme", "too_long", 20)]
    history = [VersionSummary(version=n, by_layer=[0, 0], dropped_layers=dropped, **usual) for n in range(3)]
    assert diagnosis.warnings(["a", "b"], history) == [
        "Starved, below quorum for 3 rounds running: b.",
        "Held still by dropped buckets, below quorum for 3 rounds running: a.",
    ]
