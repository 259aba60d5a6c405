"""Keeps telling a changed cluster's first voters, and all former ones, who the voters are now.

One that gets back its disk and its settings from before the change knows of no other node to ask.
"""

import asyncio

from layerfold.storage.client.peers import Peers
from layerfold.storage.node.lull import LONG_PAUSE_S
from layerfold.storage.node.state import NodeState
from layerfold.support.sharing import tick

EVERY_S = 1.0
UNCHANGED_EVERY_S = 2.0


async def keep_telling(state: NodeState, peers: Peers) -> None:
    while True:
        urls = state.data.memory.former_voters.union(state.listing.elders) - {state.settings.url}
        if urls and state.is_member and peers.cluster:
            await asyncio.gather(tick(EVERY_S), *(peers.tell(url, state.listing, EVERY_S) for url in urls))
        else:
            await state.lull.pause(UNCHANGED_EVERY_S, LONG_PAUSE_S)
