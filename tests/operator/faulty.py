"""`python -m tests.operator.faulty ROLE --config FILE`: a real server, with faults that a test cannot cause.

Each acts while a file of its name lies beside FILE.
"""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

from layerfold.cli import main
from layerfold.errors import Unavailable
from layerfold.learning import optimiser
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.client.peers import Peers
from layerfold.storage.node import disk, keeper, refill

FOLDER = Path(sys.argv[-1]).parent


def around(owner, name):
    def plant(fault):
        sound = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **named: fault(sound, *arguments, **named))

    return plant


@around(disk.Disk, "free_bytes")
def full_disk(sound, own):
    return disk.RESERVE_BYTES if (FOLDER / "full disk").exists() else sound(own)


@around(disk.Disk, "free_bytes")
def small_disk(sound, own):
    """The file says how many bytes of blobs the disk has room for."""
    if not (path := FOLDER / "small disk").exists():
        return sound(own)
    used_bytes = 0
    for blob in own.root.glob("[sv]*/*"):
        with contextlib.suppress(FileNotFoundError):
            used_bytes += blob.stat().st_size
    return disk.RESERVE_BYTES + int(path.read_text()) - used_bytes


@around(optimiser, "step")
def failing_step(sound, *arguments, **named):
    if (FOLDER / "failing step").exists():
        raise ZeroDivisionError("planted")
    return sound(*arguments, **named)


@around(keeper.Keeper, "_is_due")
async def failing_loop(sound, own):
    if (FOLDER / "failing loop").exists():
        raise ZeroDivisionError("planted")
    return await sound(own)


@around(refill.Refill, "copy")
async def slow_link(sound, *arguments, **named):
    if (FOLDER / "slow link").exists():
        return await asyncio.sleep(0.1, set())
    return await sound(*arguments, **named)


@around(Peers, "call")
async def firewall(sound, own, url, *arguments, **named):
    """The file lists the addresses that this server's own calls cannot reach."""
    try:
        closed = tuple((FOLDER / "firewall").read_text().split())
    except FileNotFoundError:
        closed = ()
    if url.startswith(closed):
        raise Unavailable("no answer")
    return await sound(own, url, *arguments, **named)


@around(LedgerClient, "write")
async def death_in_a_command(sound, own, transaction):
    """The file says whether that is just "before" or just "after" the command lands."""
    if (
        transaction.label in ("operate", "revert", "forget")
        and (path := FOLDER / "death in a command").exists()
    ):
        if path.read_text() == "after":
            await sound(own, transaction)
        path.unlink()
        os._exit(1)
    return await sound(own, transaction)


if __name__ == "__main__":
    main()
