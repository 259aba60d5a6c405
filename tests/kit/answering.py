"""A server on loopback that answers each request with whatever bytes a test chooses."""

import asyncio
import contextlib
import re
import ssl

from layerfold.storage.client.calls import Calls
from layerfold.support.wire.credentials import Credentials


def answer(body, status=200):
    return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)


@contextlib.asynccontextmanager
async def answering(reply, identity=None, vouch=None):
    """Gives a client and a URL. `reply` gets a request's body and a writer."""

    async def attend(reader, writer):
        writers.append(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while not writer.is_closing():
                length = re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))
                await reply(await reader.readexactly(int(length[1])) if length else None, writer)

    context, writers = identity and ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), []
    if identity:
        context.load_cert_chain(identity.cert, identity.key)
    server = await asyncio.start_server(attend, "127.0.0.1", 0, ssl=context)
    calls = Calls(identity and Credentials.client(identity), vouch)
    with contextlib.closing(server), contextlib.closing(calls):
        yield calls, f"http{'s' * bool(identity)}://127.0.0.1:{server.sockets[0].getsockname()[1]}/path"
    for writer in writers:
        writer.close()
