"""A new phone's whole turn through a local cluster with TLS, without masks and then with them."""

import asyncio
import json
import subprocess
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.phone_task import BUILD, RUNTIME
from layerfold.local import LocalCluster
from layerfold.masks import vouchers
from layerfold.operator import kits, rekey, settings
from layerfold.protocol import tokens
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect


async def whole_turns(version, task, folder):
    key, root = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()

    async def turn(name):
        maker_key, path = cluster.maker_keys["maker-0"], folder / f"{name}.json"
        given = {"urls": cluster.urls, "folder": str(folder / name), "runtime": str(RUNTIME)}
        given |= {"root_key": tokens.public_hex(root), "cluster": await cluster.operator.cluster_id()}
        given["token"] = tokens.sign(maker_key, "phone", maker="maker-0", subject=name)
        given["voucher"] = vouchers.sign(maker_key, "maker-0", name, key.public_key())
        given["holders"] = [(holder, *seat.keys) for holder, seat in cluster.seats.items()]
        given |= {"phone_key": key.private_bytes_raw().hex(), "are_optional": True}
        path.write_text(json.dumps(version.described(task) | given))
        while True:
            done = json.loads(
                await asyncio.to_thread(subprocess.check_output, [BUILD / "layerfold-phone", "turn", path])
            )
            if done["status"] != "not_now":
                break
            await asyncio.sleep(done["next_turn_s"])
        assert done["status"] == "ok" and len(done["receipt"]["layers"]) == task.profile.budget, done
        return {f"{kind}_mb": done[f"{kind}_bytes"] / 1e6 for kind in ("peak", "read", "written")}

    async with LocalCluster(
        folder / "cluster", aggregators=1, storage_nodes=1, ledger="sqlite", tls=True, holders=3
    ) as cluster:
        await cluster.init(version.checkpoint, RoundSettings(goal=100, quorum=2, invite_s=0))
        async with connect(cluster.storage_urls, settings.load(cluster.config_path).cluster_tls) as nodes:
            await rekey.endorse(nodes.ledger, root, Path(cluster.identity.ca).read_text(), new_keys=False)
            await kits.publish(nodes.ledger, nodes.blobs, version.kit.encode(), version.kit.plan.window)
        plain = await turn("plain")
        await cluster.operator.change_settings({"masks": {"bits": 12}})
        await cluster.operator.end_round(1)
        async with asyncio.timeout(300):
            while not (await cluster.operator.version()).version:
                await asyncio.sleep(0.2)
        return {"plain": plain, "masked": await turn("masked")}
