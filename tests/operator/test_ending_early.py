"""Commands that end a round say first what that costs its counted updates."""

import sys

from msgspec.structs import replace

from layerfold.operator.ending import cost
from layerfold.protocol.masking import MaskSettings
from tests.kit.operating import Terminal, upload
from tests.kit.several import private
from tests.storage.rig import until


def test_only_a_plain_round_with_no_layer_below_quorum_ends_for_nothing(tiny_settings, maskable_settings):
    masked = replace(maskable_settings, masks=MaskSettings())
    assert cost("round 1", tiny_settings, [0, 2, 3]) is cost("round 1", masked, [0, 0]) is None
    assert "under 2 phones" in cost("round 1", tiny_settings, [1, 2])
    assert "bucket" in cost("round 1", masked, [27, 27])
    assert "privacy budget" in cost("round 1", private(tiny_settings), [27, 27])


async def test_end_round_asks_before_it_drops_an_update(cli, start_cluster, monkeypatch):
    async def is_counted():
        return (await cluster.status()).round.counted

    cli.use(cluster := await start_cluster())
    await upload(cluster, "alone", 0)
    await until(is_counted)
    monkeypatch.setattr(sys, "stdin", Terminal("n\n"))
    assert "nothing was changed" in await cli.error("end-round")
    monkeypatch.setattr(sys, "stdin", Terminal("y\n"))
    assert "Published version 1 from 1 phones" in await cli.text("end-round")
