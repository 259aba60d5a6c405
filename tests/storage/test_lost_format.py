"""What a node makes of a format that a rescued ledger has lost."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.json import encode

from layerfold.protocol import records
from layerfold.storage.interfaces import Entry, Snapshot
from layerfold.storage.node import enrolment

NEXT = records.LEDGER_FORMAT + 1


@pytest.mark.parametrize(
    ("rescue", "forgets"),
    [(None, False), (records.Rescue("r"), False), (records.Rescue("r", is_finished=True), True)],
    ids=["no rescue", "under way", "finished"],
)
async def test_a_node_forgets_it_once_the_rescue_is_finished(monkeypatch, rescue, forgets):
    entries = {records.FORMAT: Entry(b"6", 1)} | (
        {records.RESCUE: Entry(encode(rescue), 2)} if rescue else {}
    )
    client = Mock(read=AsyncMock(side_effect=lambda *_, **__: Snapshot(2, dict(entries), False)))
    monkeypatch.setattr(enrolment, "LedgerClient", lambda *_: client)
    (state := Mock()).data.memory.seen_format = 7
    await enrolment.Enrolment(state, Mock()).ledger.read(records.STORAGE)
    await asyncio.sleep(0)
    assert [call.kwargs for call in state.data.remember.call_args_list] == [{"seen_format": 6}] * forgets


@pytest.mark.parametrize(
    ("own", "theirs", "synced_epoch", "believes"),
    [("", "", 0, True), ("r", "", 9, False), ("r", "r", 0, False), ("r", "r", 9, True)],
    ids=["no rescue", "it missed one", "it has yet to read the ledger", "it has read it"],
)
async def test_a_starting_node_does_not_take_it_from_another(
    monkeypatch, own, theirs, synced_epoch, believes
):
    (state := Mock(has_ledger=False)).data.memory.follows = frozenset(own)
    info = Mock(seen_format=NEXT, follows=frozenset(theirs), synced_epoch=synced_epoch)

    async def survey(_):
        state.has_ledger = True
        return {"other": info}

    monkeypatch.setattr(enrolment, "FOLLOW_S", 0)
    await enrolment.hear_of_the_format(state, Mock(survey=survey))
    assert state.note_format.called == believes
