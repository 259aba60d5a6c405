"""Finds frozen etcd members for a command, whose own machine may not call their peer ports."""

import asyncio
import itertools

from layerfold.storage.client.peers import Peers
from layerfold.storage.node.etcd.admin import EtcdAdmin, is_frozen

LIMIT_S = 20.0
"""Well over what its calls may take."""


async def members(peers: Peers, ledger_url: str) -> list[str]:
    started = [member for member in await EtcdAdmin(peers, ledger_url).members() if member.name]
    found = await asyncio.gather(*(is_frozen(peers, member.peer_urls[0]) for member in started))
    return [member.name for member in itertools.compress(started, found)]
