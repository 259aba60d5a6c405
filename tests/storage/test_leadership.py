import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from layerfold.storage.node.etcd import leadership
from layerfold.storage.node.lull import Lull
from layerfold.storage.settings import StorageSettings
from layerfold.support.config import load
from tests.storage.rig import Rig, until


async def test_a_leader_that_is_slow_but_alive_hands_over(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(leadership, "SLOW_S", 0.0)
    async with Rig(tmp_path, 3) as rig:
        slow = await rig.etcd_leader()
        settings = load(StorageSettings, tmp_path / f"{slow.name}.toml", {})
        state = SimpleNamespace(settings=settings, map=settings.map, serving=True, lull=Lull())
        watching = asyncio.create_task(leadership.resign_when_slow(state, rig.peers))

        async def has_handed_over():
            await rig.set({"x": b""})
            return "ledger_lead_handed_over" in caplog.text

        await until(has_handed_over, 30)
        watching.cancel()
        assert await rig.etcd_leader() is not slow


async def test_when_every_node_is_slow_the_lead_does_not_go_round(monkeypatch):
    leaders = [1, 2, 2, 2]

    async def status():
        peers.ledger_wait_s = 1.0
        return SimpleNamespace(leader=leaders.pop(0), header=SimpleNamespace(member_id=2))

    peers, hand_over = SimpleNamespace(ledger_wait_s=1.0), AsyncMock()
    monkeypatch.setattr(leadership, "POLL_S", 0)
    monkeypatch.setattr(leadership, "EtcdAdmin", lambda *_: SimpleNamespace(status=status))
    monkeypatch.setattr(leadership, "_stays_slow", AsyncMock(return_value=True))
    monkeypatch.setattr(leadership, "_hand_over", hand_over)
    with pytest.raises(IndexError):
        await leadership.resign_when_slow(Mock(lull=Lull()), peers)
    hand_over.assert_not_awaited()
