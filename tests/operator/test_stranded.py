"""An upgrade waits for a masked round that only the old release's apps could fill."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator import installing, settings, stranded
from layerfold.protocol import tokens
from layerfold.protocol.masking import TERMS_FORMAT, MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.sim.phones.clients import masking


async def upload_masked(cluster, name):
    key = cluster.maker_keys["maker-0"]
    token = tokens.sign(key, "phone", maker="maker-0", subject=name)
    async with Client(cluster.urls, token, masking=masking(cluster.seats, key, "maker-0", name)) as client:
        invitation = await client.invitation(Profile(2), ["de"])
        await client.submit(invitation, {0: np.full(72, 0.01, np.float32)}, 1)


async def test_an_upgrade_that_changes_the_terms_is_refused_while_a_masked_round_has_receipts(
    start_cluster, tiny_checkpoint, maskable_settings, monkeypatch, tmp_path
):
    cluster = await start_cluster(maskable_settings, holders=3)
    await cluster.add_model("de", tiny_checkpoint, replace(maskable_settings, goal=100, masks=MaskSettings()))
    operators, calls, late_phones = settings.load(cluster.config_path), [], []

    async def on_host(_, script):
        calls.append(re.search(r"systemctl (\w+) layerfold-(\w+)", script).expand(r"\1 \2"))
        while late_phones:
            await upload_masked(cluster, late_phones.pop())

    async def stop(is_upgrade=True):
        calls.clear()
        await installing._stop(tmp_path, ["one"], is_upgrade)
        assert calls == ["stop aggregator", "stop storage"]

    monkeypatch.setattr(installing, "_run", on_host)
    monkeypatch.setattr(settings, "load", lambda _: operators)
    monkeypatch.setattr(stranded, "TERMS_FORMAT", TERMS_FORMAT + 1)
    await stop()

    late_phones.append("between-the-check-and-the-stop")
    for due in ["stop aggregator", "start aggregator"], []:
        with pytest.raises(LayerfoldError, match="not upgraded: round 1 of de is masked"):
            await stop()
        assert calls == due
    await stop(is_upgrade=False)

    monkeypatch.setattr(stranded, "TERMS_FORMAT", TERMS_FORMAT)
    await stop()  # The new release's apps can fill it.

    await cluster.storage[0].kill()
    with pytest.raises(LayerfoldError, match="nothing shows whether"):
        await stop()
    assert not calls
