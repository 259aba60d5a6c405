"""The ways out of a round that cannot finish, on real servers."""

import asyncio
import json
from pathlib import Path

import msgspec

from tests.kit.operating import status_says, upload


async def test_a_quorum_above_the_goal_is_refused(cli, start_cluster):
    cli.use(await start_cluster())
    assert "quorum (200) is above goal (4)" in await cli.error("settings", "--set", "quorum=200")
    assert "quorum (20) is above goal (5)" in await cli.error("init", "standin", "--set", "goal=5")
    assert (await cli.json("settings"))["quorum"] == 2


async def test_a_flipped_bit_in_the_only_copy_of_a_sum_costs_only_its_layer(cli, start_cluster, tmp_path):
    cli.use(cluster := await start_cluster())
    taken = await upload(cluster, "unlucky", 0)
    [path] = cluster.storage[0].data_dir.glob("blobs/sums/sum-*")
    data = path.read_bytes()
    path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
    await cluster.aggregators[0].kill()  # which had the sum in memory too
    await cluster.aggregators[0].start()
    await cluster.ready()
    others = await asyncio.gather(*(upload(cluster, phone, 1) for phone in "abc"))
    await status_says(cli, "`layerfold end-round`")
    assert "has not opened" in await cli.error("end-round", 2)
    ended = await cli.json("end-round", "--yes")
    unhonoured = {"maker": "maker-0", "phone": "unlucky", "digest": taken.digest, "layers": [0]}
    assert ended == {"version": 1, "phones": 4, "layers_changed": 1, "unhonoured": [unhonoured]}
    assert await cli.json("end-round", "--yes", 1) == ended
    assert (await cli.json("status"))["round"]["number"] == 2

    root, proof, held = (tmp_path / name for name in ("root", "proof", "held"))
    await cli.text("keys", "generate", root)
    await cli.text("keys", "endorse", root)
    await cli.text("receipts", 1, "--maker", "maker-0", "--proof", proof)
    for given, in_doubt in ((others, []), ([taken, *others], ["unlucky"])):
        held.write_bytes(msgspec.json.encode(given))
        code, out = await cli.run("check-receipts", proof, held, "--root-key", f"{root}.pub", "--json")
        found = json.loads(out)
        assert (code, found["lost_layers"], found["in_doubt"]) == (len(in_doubt), [0], in_doubt)


async def test_a_lost_seal_key_costs_only_the_open_round(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await upload(cluster, "sealed-away", 0)
    [aggregator] = cluster.aggregators
    await aggregator.kill()
    Path(cluster.directory, "keys/seal.key").write_bytes(b"\xef\xbb\xbf" + b"AB" * 32 + b"\r\n")
    await aggregator.start()
    await status_says(cli, "replace-seal-key")
    assert "nothing changed" in await cli.error("replace-seal-key")
    await cli.text("replace-seal-key", "--lose-updates")
    await aggregator.ready()
    assert [one["phone"] for one in (await cli.json("end-round", "--yes"))["unhonoured"]] == ["sealed-away"]
    assert {receipt.round for _, receipt in await train_round(cluster)} == {2}
