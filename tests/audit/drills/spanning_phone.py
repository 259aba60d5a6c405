"""Calls of this release's Python client that span `keys replace`. It prints how each ended."""

import asyncio
import collections
import json
import sys

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Profile

REPLACEMENTS = 4
CALLS = {
    "invitation": lambda client: client.invitation(Profile(budget=2)),
    "latest": lambda client: client.latest(),
    "version": lambda client: client.version(0),
    "release": lambda client: client.release(),
}


async def main(urls, ca, root_key, tokens, replace):
    outcomes, tokens = collections.Counter(), iter(tokens)

    def new_client():
        return Client(urls, next(tokens), ca=ca, root_key=root_key)

    async def download(client, kind, when, reference=None):
        try:
            reference = reference or await CALLS[kind](client)
            await client.download(reference.target if kind == "release" else reference)
            outcomes[kind, when, "done"] += 1
        except LayerfoldError as error:
            outcomes[kind, when, f"{type(error).__name__}: {error}"] += 1

    async def replace_keys():
        process = await asyncio.create_subprocess_exec(*replace, stdout=asyncio.subprocess.DEVNULL)
        assert not await process.wait()

    async def hold(kind, has_keyring, held):
        async with new_client() as client:
            if has_keyring:
                await client.download(await client.latest())
            reference = await CALLS[kind](client)
            await held.wait()
            await held.wait()
            await download(client, kind, f"held, with{'out' * (not has_keyring)} the old keyring", reference)
            await download(client, "latest", "afterwards")

    async def race(kind, stays):
        token = next(tokens)
        while not replacing.done():
            async with Client(urls, token, ca=ca, root_key=root_key) as client:
                for _ in range(20 if stays else 1):
                    await download(client, kind, "racing")

    async def replace_again_and_again():
        for _ in range(REPLACEMENTS):
            await replace_keys()
            await asyncio.sleep(2)

    held = asyncio.Barrier(2 * len(CALLS) + 1)
    async with asyncio.TaskGroup() as group:
        for kind in CALLS:
            for has_keyring in (False, True):
                group.create_task(hold(kind, has_keyring, held))
        await held.wait()
        await replace_keys()
        await asyncio.sleep(2)
        await held.wait()
    replacing = asyncio.ensure_future(replace_again_and_again())
    kinds = ("latest", "version", "release")
    await asyncio.gather(replacing, *(race(kind, stays) for kind in kinds for stays in (False, True)))
    print(json.dumps([[*key, count] for key, count in outcomes.items()]))


if __name__ == "__main__":
    asyncio.run(main(**json.load(sys.stdin)))
