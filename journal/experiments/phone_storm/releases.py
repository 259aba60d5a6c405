"""C, Java and Python phones follow a maker's channel through a CDN and a sealed place that often misbehave.

Run it from the checkout with PYTHONPATH=. and a seed.
"""

import collections
import random
import sys
from pathlib import Path

from aiohttp import web
from blake3 import blake3

from layerfold.errors import Unavailable
from tests.known_issues.rigs.clients import Bug, Front, Phone, Rig, llama, run, say

rng, counts = random.Random(int(sys.argv[1])), collections.Counter()


async def misbehave(request, forward):
    answer = await forward()
    counts[fault := rng.choice(["flip", "short", "page", "503", "404", "cut", *[""] * 14])] += 1
    if fault == "flip" and answer.body:
        answer.body = answer.body[:-1] + bytes([answer.body[-1] ^ 1])
    elif fault == "short" and answer.body:
        answer.body = answer.body[: len(answer.body) // 2]
        answer.enable_chunked_encoding()
    elif fault == "cut":
        request.transport.abort()
    elif fault in ("page", "503", "404"):
        return web.Response(status=200 if fault == "page" else int(fault), text="<html>Sorry</html>")
    return answer


async def case(folder):
    async with Front() as cdn:
        places = {"files_url": cdn.url + "/v1/files/", "sealed_url": cdn.url + "/v1/sealed/"}
        async with Rig(folder, cdn_file_mb=1, **places) as rig:
            cdn.target, path = rig.urls[0], llama(folder / "model", width=256)
            for name, text in {
                "LICENSE": "",
                "chat_template.jinja": "",
                "NOTICE": "same",
                "merges.txt": "same",
            }.items():
                (path / name).write_text(text)
            await rig.add(None, "return_rate=0.02", path=path)
            while await rig.round() < 4:
                pass
            cdn.hook, phones = misbehave, [Phone(rig, "c"), Phone(rig, "java", java=True)]
            maker = (
                "--maker",
                "acme",
                "--key",
                rig.directory / "keys/makers/acme.pem",
                "--server",
                rig.urls[0],
            )
            general, own = None, None
            for step in range(14):
                what = rng.choice(["release", "release", "hold", "approve", "follow"]) if step else "release"
                chosen = rng.randrange(5), rng.choice(["int8", "average"])
                words = chosen[0], "--precision", chosen[1]
                if what == "release":
                    await rig.command("release", *words, "--yes")
                    general = chosen
                else:
                    await rig.command("channel", what, *words * (what == "approve"), *maker)
                    own = {"hold": own or general, "approve": chosen, "follow": None}[what]
                version, precision = own or general
                async with rig.client("python", cache_dir=folder / "cache") as client:
                    while True:
                        try:
                            model = await client.download((await client.release()).target)
                            break
                        except Unavailable as error:
                            say(error)
                            counts["unavailable"] += 1
                wanted = {file.name for file in model.manifest.layer_files(precision)}
                for phone in phones:
                    while (done := await phone.release()).status == "unavailable":
                        counts["unavailable"] += 1
                    given = getattr(done, "files", vars(done))
                    paths = [Path(each) for role, each in given.items() if "/" in role]
                    is_sound = all(blake3(each.read_bytes()).hexdigest() == each.name[-64:] for each in paths)
                    if {done.version, model.manifest.version} != {version} or not (
                        is_sound and wanted <= {each.name for each in paths}
                    ):
                        raise Bug(f"{phone.name} got {done} for {version} in {precision}")
    return counts


run(case)
