"""An aggregator's door on loopback, with a handler of the test's own."""

import asyncio
import contextlib
import socket

from aiohttp import web

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import door as doors
from layerfold.aggregator.settings import AggregatorSettings
from tests.aggregator.connection import Connection
from tests.kit.ports import free_address


@contextlib.asynccontextmanager
async def serving(handler, load=None, **settings):
    door, server = (
        doors.Door(own := AggregatorSettings(storage=["unused"], **settings), load or Load(own), 1000),
        web.Server(handler),
    )
    address = free_address()
    door.listen(*address, lambda connection: connection.attach(server()))
    watching = asyncio.create_task(door.watch() if load else asyncio.sleep(0))
    await asyncio.sleep(0)
    try:
        yield address
    finally:
        watching.cancel()
        door.stop_listening()
        await server.shutdown(0.1)
        door.close()


def ask(address, opening):
    """This blocks the loop, as a busy server's own work would."""
    phone = socket.create_connection(address, 30)
    phone.sendall(f"{opening} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    return phone


async def answer(phone):
    reader, writer = await asyncio.open_connection(sock=phone)
    with contextlib.closing(writer):
        return await Connection(reader, writer).answer()
