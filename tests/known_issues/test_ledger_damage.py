"""What a damaged member of the ledger can still do."""

import pytest

from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from tests.storage.rig import Rig, until
from tests.storage.test_damage import misread_a_revision, preferring


@pytest.mark.xfail(
    reason="a read is believed from one member, until a comparison finds that it missed a write"
)
async def test_a_member_with_a_wrong_revision_answers_no_read_from_the_past(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        rotten, sound, _ = rig.nodes
        right = await misread_a_revision(rig, rotten) ^ 64
        assert await LedgerClient(rig.peers, only=sound.url).write(
            Transaction("publish", {"x": right}, {"x": b"2"})
        )
        reader = preferring(rig, rotten, monkeypatch)
        assert (await until(lambda: reader.read("x"))).entries["x"].value == b"2"
