"""Reads this member's copy of the ledger and its witnesses', for `comparison.py` to judge."""

import contextlib
import random
from typing import NamedTuple

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.interfaces import under
from layerfold.storage.messages import NodeInfo
from layerfold.storage.node.etcd import comparison, folder
from layerfold.storage.node.etcd.admin import EVERYTHING, TIMEOUT_S, EtcdAdmin
from layerfold.storage.node.etcd.comparison import Witness
from layerfold.storage.node.etcd.joining import Survey, survey
from layerfold.storage.node.state import NodeState

COPIED = -1
"""As `Memory.database_id`. A later database could have an earlier one's inode."""


class Finding(NamedTuple):
    verdict: comparison.Verdict
    differing: list[str]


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
        serving = [info for info in (await survey(self._state, self._peers)).values() if info.serving]
        originals = sum(bool(info.report and info.report.original) for info in serving)
        return originals >= 2 or len(serving) + 1 == len(self._state.map.voters)

    async def of_everything(self, others: Survey) -> Finding:
        """Also has the members whose copies differ or are damaged look at their own."""
        state, voters = self._state, self._state.map.voters
        mine = await self._own.copy(EVERYTHING)
        database_id = self._note_database()
        me = Witness(mine, self._data.memory.database_id != COPIED)
        state.amend_report(original=me.is_original)

        heard, differing, originals = dict[str, Witness](), list[str](), 0
        running = [info for info in others.values() if info.running]
        for info in sorted(running, key=lambda info: (not info.serving, random.random())):
            with contextlib.suppress(Unavailable):
                copy = await EtcdAdmin(self._peers, info.ledger_url).copy(EVERYTHING, mine.revision)
                heard[info.name] = Witness(copy, bool(info.report and info.report.original))
                originals += heard[info.name].is_original
                differing += [] if mine.damaged or mine.is_confirmed_by(copy) else [info.name]
                if info.serving and (copy.damaged or info.name in differing):
                    await self._peers.call(voters[info.name] + messages.DOUBT, True, bool, TIMEOUT_S)
            if originals == 2 and not differing:
                break
        verdict = comparison.judge(me, heard.values(), len(voters) == 1)
        if verdict == "sound" and not differing and (originals == 2 or len(heard) + 1 == len(voters)):
            self._data.remember(database_id=database_id)
            state.amend_report(original=True)
        return Finding(verdict, sorted(differing))

    async def agrees_on_live_keys(self, witness: NodeInfo) -> bool:
        """A wrong revision makes a guard fail on one member alone, and all its later revisions differ."""
        mine = await self._own.copy(under(records.LIVE))
        theirs = await EtcdAdmin(self._peers, witness.ledger_url).copy(under(records.LIVE), mine.revision)
        return mine == theirs and not mine.damaged
