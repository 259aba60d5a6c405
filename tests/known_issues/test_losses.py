"""What a rescue cannot know, since no disk that is left has it. The runbook states it."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import records, tokens
from layerfold.storage import connect, garbage
from tests.kit.coming_back import config_of
from tests.kit.rescues import forgotten, rescue
from tests.kit.several import private

known = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk that is left has the change")


@known
async def test_a_key_that_was_revoked_after_the_surviving_disk_stays_revoked(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("makers", "add", "bolt", key := tokens.public_hex(Ed25519PrivateKey.generate()))
    async with forgotten(cli, cluster):
        await cli.text("makers", "revoke", "bolt", tokens.key_id(key))
    assert "bolt" not in (await config_of(cluster, None)).makers


@known
async def test_resume_asks_about_masks_that_left_no_trace(cli, start_cluster):
    """The same bytes as if holders had been seated, and masks turned on, after this disk."""
    cli.use(cluster := await start_cluster())
    await rescue(cli, cluster)
    assert "--without-masks" in await cli.error("resume", "--last-version=0", "--without-privacy")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the blob is stored before the transaction")
async def test_a_declaration_that_never_took_effect_costs_nothing(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    async with connect(cluster.storage_urls) as nodes:  # What the aggregator has done, if it is killed then.
        storage = (await nodes.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
        await nodes.blobs.put(garbage.declaration(1, 0.5), storage)
    await rescue(cli, cluster)
    assert not (await config_of(cluster, None)).declared_rho
