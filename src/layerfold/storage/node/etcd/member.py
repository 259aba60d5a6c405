"""Keeps this node's etcd member running: it makes the calls that `step.py` asks for, and decides nothing."""

import asyncio
import math
import random
import time
from functools import partial

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin
from layerfold.storage.node.etcd.hands import RELAYED_S, Hands
from layerfold.storage.node.etcd.running import GLANCE_EVERY_S
from layerfold.storage.node.etcd.states import Next, Record, Running, State, Stopped, Voting
from layerfold.storage.node.etcd.step import step
from layerfold.storage.node.etcd.turn import Answer, Call, Me
from layerfold.storage.node.state import NodeState


class Member:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._node, self._peers, self._hands = state, peers, Hands(state, peers)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._node.life_of = lambda name: asyncio.run_coroutine_threadsafe(self._life_of(name), loop).result(
            TIMEOUT_S
        )
        self._node.relay = partial(self._relay, loop)
        state: State = Stopped(Record())
        self._hands.greet_the_voters()
        try:
            while True:
                state, pause_s = await self._turn_or_ending(state)
                ending = self._hands.ending
                if isinstance(state, Voting) and ending and pause_s:
                    next_s = min(math.ceil(GLANCE_EVERY_S), self._node.settings.scrub_interval_s)
                    await self._node.lull.pause(pause_s, next_s, ending)
                elif ending:
                    await asyncio.wait([ending], timeout=pause_s)
                else:
                    await asyncio.sleep(pause_s)
        finally:
            await self._hands.halt()

    async def _turn_or_ending(self, state: State) -> Next:
        """No call to a member is waited for once that has ended."""
        ending = self._hands.ending
        if not (isinstance(state, Running) and ending and not ending.done()):
            return await self._turn(state)
        turn = asyncio.create_task(self._turn(state))
        try:
            await asyncio.wait([turn, ending], return_when=asyncio.FIRST_COMPLETED)
            return turn.result() if turn.done() else Next(state)
        finally:
            turn.cancel()

    async def _turn(self, state: State) -> Next:
        me, answers = self._me(), list[Answer]()
        while isinstance(call := step(state, me, answers), Call):
            try:
                value = await self._make(call)
            except (LayerfoldError, OSError) as error:
                value = error
            answers.append(Answer(value, self._me()))
        return call

    async def _make(self, call: Call) -> object:
        match call.on:
            case "node":
                return call.function(self._node, *call.args, **call.kwargs)
            case "disk":
                return await asyncio.to_thread(call.function, self._node.data, *call.args, **call.kwargs)
        target = EtcdAdmin(self._peers, call.url) if call.on == "etcd" else self._hands
        return await call.function(target, *call.args, **call.kwargs)

    def _me(self) -> Me:
        node, ending = self._node, self._hands.ending
        return Me(
            node.settings,
            node.data.memory,
            node.listing,
            node.life,
            now_s=time.monotonic(),
            listening_since_s=node.listening_since_s,
            chance=random.random(),
            lost=node.lost,
            unlisted_callers=node.unlisted_callers,
            reached=node.reached,
            is_copy=node.is_copy,
            serving=node.serving,
            is_settled=node.is_settled,
            is_doubted=node.is_doubted,
            is_asked_to_stop=node.life_to_end == node.life,
            has_damaged_folder=node.watch.is_damaged,
            ending=ending.result() if ending and ending.done() else None,
        )

    def _relay(self, loop: asyncio.AbstractEventLoop, call: messages.Relayed) -> object:
        """Never from a cache: two nodes that race for a place must each see what the other has just said."""
        if not (url := self._node.map.voters.get(call.name)):
            raise Unavailable(f"{call.name} is no voter in the lists of {self._node.settings.name}")
        calling = self._peers.call(url + call.route, call.body, msgspec.Raw, RELAYED_S[call.route])
        try:
            return asyncio.run_coroutine_threadsafe(calling, loop).result(RELAYED_S[call.route] + TIMEOUT_S)
        except TimeoutError:  # An OSError would be taken for the disk's.
            raise Unavailable(f"it could not call {call.name} in time") from None

    async def _life_of(self, name: str) -> str:
        listed = {one: url for one, url in self._node.map.everyone.items() if one == name}
        found = await self._peers.survey(listed, strangers=True)
        return found[name].life if found else ""
