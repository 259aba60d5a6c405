"""Downloads files that verify themselves, and keeps them in a cache folder if there is one."""

import asyncio
import tempfile
from collections.abc import Collection
from pathlib import Path
from urllib.parse import urljoin

import aiohttp

from layerfold.client.retry import Setback, judge
from layerfold.client.servers import Servers, read_problem
from layerfold.errors import LayerfoldError
from layerfold.protocol import names


class Cache:
    """Holds whole files and the starts of cut ones. Nothing in it is trusted before it is hashed."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def read(self, name: str) -> bytearray:
        try:
            return bytearray((self._directory / name).read_bytes())
        except FileNotFoundError:
            return bytearray()

    def write(self, name: str, data: bytearray) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._directory) as scratch:
            Path(scratch, name).write_bytes(data)
            Path(scratch, name).replace(self._directory / name)

    def keep_only(self, wanted: Collection[str], version: int) -> None:
        """Delete the files that `version` has replaced."""
        for path in self._directory.iterdir():
            parsed = names.parse(path.name)
            older = isinstance(parsed, names.VersionFileName) and parsed.version < version
            if older and path.name not in wanted:
                path.unlink(missing_ok=True)


async def fetch(
    servers: Servers, cache: Cache | None, files_url: str, name: str, most_bytes: int
) -> bytearray:
    if not isinstance(names.parse(name), names.VersionFileName):
        raise LayerfoldError(f"{name!r} is not the name of a version's file")
    data = await asyncio.to_thread(cache.read, name) if cache else bytearray()
    if await asyncio.to_thread(names.matches, name, data):
        return data

    async def attempt(url: str) -> None:
        if len(data) >= most_bytes:
            data.clear()
        await _append_rest(servers, urljoin(url + "/", files_url + name), data, most_bytes)
        if not await asyncio.to_thread(names.matches, name, data):
            data.clear()
            raise Setback(f"the bytes of {name} do not match its hash", hopeless=True)

    try:
        await servers.persist(attempt, servers.timeouts.transfer_patience_s)
    finally:
        if cache and data:
            await asyncio.to_thread(cache.write, name, data)
    return data


async def _append_rest(servers: Servers, address: str, data: bytearray, most_bytes: int) -> None:
    held = len(data)
    headers = {"Range": f"bytes={held}-"} if held else {}
    timeout = aiohttp.ClientTimeout(connect=servers.timeouts.answer_s, sock_read=servers.timeouts.idle_s)
    async with servers.session.get(address, headers=headers, timeout=timeout) as response:
        if response.status in (200, 416):
            data.clear()
        if response.status == 416:
            raise Setback("the part already held is longer than the file")
        if response.status not in (200, 206):
            raise judge(response.status, await read_problem(response))
        async for chunk, _ in response.content.iter_chunks():
            data += chunk
            if len(data) > most_bytes:
                raise Setback(f"a file of over {most_bytes} bytes", hopeless=True)
