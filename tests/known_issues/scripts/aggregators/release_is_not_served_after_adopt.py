"""After `adopt` brings another frozen file, an aggregator with modest memory never serves the release.

The model's embedding is its largest file. Version 0 stays released, and a new phone asks an idle server. The
control adopts a model with the same frozen file. Needs `make phone`.
"""

import aiohttp
import torch
import transformers
from tests.known_issues.rigs.clients import CONTROL, Bug, Phone, Rig, require, run, say


def checkpoint(path, seed):
    torch.manual_seed(seed)
    config = transformers.GPT2Config(vocab_size=20_000, n_embd=128, n_layer=3, n_head=2, n_positions=64)
    transformers.GPT2LMHeadModel(config).save_pretrained(path)
    return path


async def case(folder):
    async with Rig(folder, memory_gb=1.2) as rig:
        await rig.add(path=checkpoint(folder / "old", 0))
        await rig.command("release", 0)
        require((await Phone(rig, "early").release()).status == "ok", "the release was never served")
        await rig.add("newer", path=checkpoint(folder / "new", 0 if CONTROL else 1))
        await rig.command("adopt", "newer:0", "--name", "default", "--yes")
        await rig.aggregators[0].stop()  # This empties its cache of files, as two quiet minutes do.
        await rig.aggregators[0].start()
        await rig.ready()
        done = await Phone(rig, "late", patience_s=140).release()
        if done.status == "ok":
            return "the release came"
        say((await rig.command("status")).out)
        async with rig.client() as client, aiohttp.ClientSession() as session:
            frozen = (await client.manifest((await client.release()).target)).frozen
            answer = await session.get(f"{rig.urls[0]}/v1/files/{frozen.name}")
            raise Bug(f"after 140 s the phone has {done.status}, and the frozen file {await answer.text()}")


run(case)
