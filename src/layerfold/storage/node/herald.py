"""Keeps telling a grown cluster's first nodes that it has grown.

One that gets back its disk and its settings from before then knows of no other node to ask.
"""

import asyncio

from layerfold.storage.client.peers import Peers
from layerfold.storage.node.state import NodeState
from layerfold.support.sharing import tick

EVERY_S = 1.0
UNCHANGED_EVERY_S = 2.0


async def keep_telling(state: NodeState, peers: Peers) -> None:
    while True:
        elders = [url for url in state.listing.elders if url != state.settings.url]
        if elders and state.is_member and peers.cluster:
            await asyncio.gather(tick(EVERY_S), *(peers.tell(url, state.listing, EVERY_S) for url in elders))
        else:
            await tick(UNCHANGED_EVERY_S)
