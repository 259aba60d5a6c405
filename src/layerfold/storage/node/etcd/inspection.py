"""Reads this member's copy of the ledger and its witnesses', for `comparison.py` to judge."""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.storage import messages, paging, protobuf
from layerfold.storage.client.peers import Peers
from layerfold.storage.gateway import KeyValue
from layerfold.storage.interfaces import Span, under
from layerfold.storage.messages import NodeInfo
from layerfold.storage.node.etcd import comparison, folder
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin
from layerfold.storage.node.etcd.comparison import Copy, Witness
from layerfold.storage.node.etcd.folder import COPIED
from layerfold.storage.node.etcd.states import Survey
from layerfold.storage.node.state import NodeState
from layerfold.support.sharing import spawn

_PAGES_AT_A_START = 16
"""Each costs two round trips, and a round of many models has hundreds. A member that serves reads one."""


class Finding(NamedTuple):
    verdict: comparison.Verdict
    differing: list[str]


class _Page(NamedTuple):
    span: Span
    found: list[KeyValue]
    copy: Copy
    decode: protobuf.Decoder


class Inspection:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers, self._data = state, peers, state.data
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)

    def before_start(self, is_founder: bool) -> None:
        """A founder's database, and one that an older release left, is taken to be the member's own."""
        if is_founder or not folder.database_id(self._data):
            self._data.remember(database_id=0 if is_founder else COPIED)
        self._note_database()

    def _note_database(self) -> int:
        found, noted = folder.database_id(self._data), self._data.memory.database_id
        self._data.remember(database_id=found if noted in (0, found) else COPIED)
        return found

    @property
    def has_new_database(self) -> bool:
        return self._data.memory.database_id not in (COPIED, folder.database_id(self._data))

    async def may_become_original(self) -> bool:
        """Whether it is a copy, and enough members now serve for a comparison to end that."""
        if self._data.memory.database_id != COPIED:
            return False
        others = {
            name: url for name, url in self._state.map.voters.items() if url != self._state.settings.url
        }
        serving = [info for info in (await self._peers.survey(others)).values() if info.serving]
        originals = sum(map(_is_original, serving))
        return originals >= 2 or len(serving) + 1 == len(self._state.map.voters)

    async def of_everything(self, others: Survey) -> Finding:
        """Also has the members whose copies differ or are damaged look at their own."""
        state, voters = self._state, self._state.map.voters
        running = [info for info in others.values() if info.running]
        running.sort(key=lambda info: (not info.serving, not _is_original(info), random.random()))
        for asked in (running[:2], running):
            witnesses = [EtcdAdmin(self._peers, one.ledger_url) for one in asked]
            mine, theirs = await copies(self._own, witnesses, 1 if state.serving else _PAGES_AT_A_START)
            answers = zip(asked, theirs, strict=True)
            heard = {info.name: Witness(copy, _is_original(info)) for info, copy in answers if copy}
            differing = [
                name for name, one in heard.items() if not (mine.damaged or mine.is_confirmed_by(one.copy))
            ]
            originals = sum(one.is_original for one in heard.values())
            if len(asked) == len(running) or (originals == 2 and not differing):
                break
        database_id = self._note_database()
        me = Witness(mine, self._data.memory.database_id != COPIED)
        state.amend_report(original=me.is_original)
        for name, witness in heard.items():
            if others[name].serving and (witness.copy.damaged or name in differing):
                with contextlib.suppress(Unavailable):
                    await self._peers.call(voters[name] + messages.DOUBT, True, bool, TIMEOUT_S)
        verdict = comparison.judge(me, heard.values(), len(voters) == 1)
        if verdict == "sound" and not differing and (originals >= 2 or len(heard) + 1 == len(voters)):
            self._data.remember(database_id=database_id)
            state.amend_report(original=True)
        return Finding(verdict, sorted(differing))

    async def finds_damage(self) -> bool:
        """By the checksums alone."""
        return bool((await copies(self._own, []))[0].damaged)

    async def agrees_on_live_keys(self, witness: NodeInfo) -> bool:
        """A wrong revision makes a guard fail on one member alone, and all its later revisions differ."""
        revision, mine = await self._own.page(under(records.LIVE), 0, TIMEOUT_S)
        theirs = await EtcdAdmin(self._peers, witness.ledger_url).page(
            under(records.LIVE), revision, TIMEOUT_S
        )
        return (revision, mine) == theirs and not Copy.of(revision, mine).damaged


def _is_original(info: NodeInfo) -> bool:
    return bool(info.report and info.report.original)


async def copies(
    own: EtcdAdmin, witnesses: Sequence[EtcdAdmin], pages_at_once: int = 1
) -> tuple[Copy, list[Copy | None]]:
    """None for a witness that fails. Each page has its own revision, since etcd keeps old ones for 30 s."""
    mine, theirs = list[Copy](), {witness: list[Copy]() for witness in witnesses}
    room = asyncio.Semaphore(pages_at_once)

    async def confirm(witness: EtcdAdmin, page: _Page) -> None:
        try:
            if not (confirmed := theirs.get(witness, [])):
                await witness.ping()  # A member that is still starting accepts calls, and holds them.
            answer = await witness.page(page.span, page.copy.revision, decode=page.decode)
            confirmed.append(page.copy if answer == (page.copy.revision, page.found) else Copy.of(*answer))
        except Unavailable:
            theirs.pop(witness, None)

    async def compare(span: Span) -> None:
        """The spans that follow need only this member's page, so they do not wait for the witnesses'."""
        async with room:
            revision, found = await own.page(span, decode=(decode := protobuf.page_decoder()))
            mine.append((page := _Page(span, found, Copy.of(revision, found), decode)).copy)
            if len(found) >= span.limit:
                keys = [one.key.decode(errors="replace") for one in found]
                tasks.extend(spawn(compare(rest)) for rest in paging.rest_of(span, min(keys), max(keys)))
            await asyncio.gather(*(confirm(witness, page) for witness in list(theirs)))

    await own.ping()
    spans = paging.parts_of(FIRST_SCOPE)
    tasks = deque(
        spawn(compare(span)) for span in (paging.side_by_side(spans) if pages_at_once > 1 else spans)
    )
    try:
        while tasks:
            await tasks[0]
            tasks.popleft()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return Copy.joined(mine), [Copy.joined(theirs[one]) if one in theirs else None for one in witnesses]
