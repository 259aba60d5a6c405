"""A body is sent to a visitor that is stopped for 1.1 s as the round closes. Is it counted?

Run it with `pytest -s -p tests.conftest` from the repository's root. It prints each answer.
"""

import asyncio

import pytest

from layerfold.sim import shapes
from tests.aggregator.connection import connect
from tests.aggregator.test_placement import LAYERS, start  # noqa: F401


@pytest.mark.parametrize("tls", [False, True])
async def test_it(start, tls):  # noqa: F811
    de = await start(shapes.filled(shapes.of_sizes([20_000] * 4), 0), tls=tls)
    phones, visitor, told = de.phones, de.cluster.aggregators[de.visitor], []

    async def put(upload, connection):
        await connection.head("PUT", upload.path, upload.ticket, {"Content-Length": len(upload.body)})
        await connection.send(upload.body)
        answer = await connection.answer()
        return answer.reason if answer.status != 200 else "receipt"

    async def put_anew(upload):
        async with connect(phones, de.visitor) as connection:
            return await put(upload, connection)

    for number, is_accepted in enumerate([True, False] * 6):
        *uploads, held = await phones.cohort(*LAYERS, (0, 1), server=de.home, prefix=f"r{number}-")
        async with connect(phones, de.visitor) as connection:
            await asyncio.sleep(0.1)
            visitor.pause()
            sending = asyncio.create_task(put(held, connection) if is_accepted else put_anew(held))
            await asyncio.sleep(0.05)
            await phones.count(uploads, de.home)
            await asyncio.sleep(0.7)
            visitor.resume()
            told.append(("accepted" if is_accepted else "in the backlog", await sending))
        await phones.manifest(number + 1)
    print("TLS" if tls else "plain", sorted(told))
