"""A holder keeps no round's shares after that round, even if it is never told that it has finished."""

import contextlib
import time

import pytest

from layerfold.holder import messages
from layerfold.holder.core import Holder, Trust
from layerfold.holder.notebook import FOLDER_NAME, UNUSED_S
from layerfold.holder.settings import HolderSettings
from tests.kit.masked import Operator, Parties

PARTIES = Parties(1)


def started(folder):
    settings = HolderSettings(
        name="h0", data_dir=str(folder), identity_keys=("",), holders=PARTIES.pins, makers={}
    )
    return contextlib.closing(Holder(Trust(settings, [PARTIES.identities["h0"]], PARTIES.makers)))


async def opened(holder, **terms):
    round = PARTIES.round([holder.greet().offer], **terms)
    named = {"terms_digest": round.digest, "terms": round.data}
    await holder.keep(messages.Request(**named))
    [sent] = Operator(PARTIES, round).play("acme", 1).sent.values()
    await holder.hear(messages.Hear(**named, parts=[sent.upload.head.part(sent.upload.envelope, 0)]))
    return round.digest.hex()


async def kept(holder, folder):
    await holder.sweep()
    return {path.name for path in (folder / FOLDER_NAME).iterdir()}


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_models_next_round_ends_its_earlier_ones_and_no_others(tmp_path, restarts):
    with contextlib.ExitStack() as stack:
        holder = stack.enter_context(started(tmp_path))
        await opened(holder, round=7)
        others = {await opened(holder, round=3, model="other"), await opened(holder, round=8)}
        if restarts:
            stack.close()
            holder = stack.enter_context(started(tmp_path))
        others.add(await opened(holder, round=8))
        assert await kept(holder, tmp_path) == others


async def test_a_round_that_nobody_asks_for_goes_after_a_day(tmp_path, monkeypatch):
    with started(tmp_path) as holder:
        terms, monotonic = await opened(holder), time.monotonic
        assert await kept(holder, tmp_path) == {terms}
        monkeypatch.setattr(
            "layerfold.holder.shelf.time", type("", (), {"monotonic": lambda: monotonic() + UNUSED_S + 1})
        )
        assert not await kept(holder, tmp_path)
