import asyncio

import pytest

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile


@pytest.mark.xfail(reason="an invitation's manifest is fetched before it is returned")
async def test_check_in_answers_while_the_cdn_is_down(start_cluster):
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0) as cdn:
        url = f"http://127.0.0.1:{cdn.sockets[0].getsockname()[1]}/v1/files/"
        cluster = await start_cluster(aggregator_settings={"files_url": url})
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
        async with Client(cluster.urls, token) as client:
            call = asyncio.create_task(client.check_in(Profile(2)))
            done, _ = await asyncio.wait([call], timeout=15)
            call.cancel()
            await asyncio.wait([call])
    assert done and client.next_check_in_at
