"""A node's looks do not wait a second time for a host that drops packets, and use no old answer."""

import asyncio
from types import SimpleNamespace

from layerfold.storage.node.etcd import asker


async def test_a_host_that_timed_out_is_awaited_again_only_once_it_has_answered(monkeypatch):
    clock, calls, is_mended = SimpleNamespace(monotonic=lambda: now_s), [], asyncio.Event()
    now_s = 0.0

    async def ask(urls, strangers):
        nonlocal now_s
        calls.extend(urls)
        if urls == ["far"] and calls.count("far") == 1:
            now_s += asker.INFO_S
            return [None]
        await (is_mended.wait() if urls == ["far"] else asyncio.sleep(0))
        return [f"answer {calls.count(urls[0])}"]

    monkeypatch.setattr(asker, "time", clock)
    asking = asker.Asker(SimpleNamespace(ask=ask))
    for look in 1, 2, 3:
        assert await asking.ask(["near", "far"]) == {"near": f"answer {look}"}
    assert calls.count("far") == 2
    is_mended.set()
    await asyncio.sleep(0)
    assert await asking.ask(["far"]) == {"far": "answer 3"}


async def test_a_host_that_was_greeted_in_vain_is_not_awaited_by_the_first_look(monkeypatch):
    clock, calls = SimpleNamespace(monotonic=lambda: now_s), []
    now_s = 0.0

    async def ask(urls, strangers):
        nonlocal now_s
        calls.extend(urls)
        if urls == ["far"]:
            now_s += asker.INFO_S
            return [None] if calls.count("far") == 1 else await asyncio.Future()
        return [f"answer {calls.count('near')}"]

    monkeypatch.setattr(asker, "time", clock)
    asking = asker.Asker(SimpleNamespace(ask=ask))
    asking.greet(["near", "far"])
    async with asyncio.timeout(50):
        assert await asking.ask(["near", "far"]) == {"near": "answer 2"}
    asking.close()
