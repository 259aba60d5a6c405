"""A proxy before an aggregator, which can hold back a command or lose its answer."""

import aiohttp
from aiohttp import web


class Relay:
    """`on_command(send)` stands for the next command's trip. `send()` passes it on, and gives the answer."""

    def __init__(self, cluster):
        self.cluster, self.on_command = cluster, None

    async def handle(self, request):
        body = await request.read()
        headers = {name: value for name, value in request.headers.items() if name.lower() != "host"}

        async def send():
            url = self.cluster.urls[0] + request.raw_path
            async with aiohttp.request(request.method, url, data=body, headers=headers) as answer:
                return web.Response(status=answer.status, body=await answer.read())

        if request.method == "GET" or not self.on_command:
            return await send()
        trip, self.on_command = self.on_command, None
        return await trip(send) or web.Response(status=502)
