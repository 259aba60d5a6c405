"""Plays masked rounds on the pods that test_chart.py wrote to FOLDER/pods.json."""

import asyncio
import json
import sys
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.client import Client, Masking
from layerfold.errors import Unavailable
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.trust.keys import load_key
from tests.kit.pods import Pods

SETTINGS = "goal=10 quorum=10 invite_s=0 max_maker_share=1 privacy=off learning.optimiser=mean"
SETTINGS += " learning.weights=examples return_rate=0.1"
DELTAS = np.random.default_rng(0).normal(0.001, 0.002, (10, 72)).astype(np.float32)
DELTAS *= np.float32(0.02) / np.linalg.norm(DELTAS, axis=1, keepdims=True)


async def patiently(call, *args):
    async with asyncio.timeout(180):
        while True:
            try:
                return await call(*args)
            except Unavailable:
                await asyncio.sleep(0.2)


async def main(folder):
    given, ca = json.loads((folder / "pods.json").read_text()), str(folder / "certs/operator/ca.crt")
    pods, pins, maker = Pods(folder, given["pods"], ca), given["pins"], load_key(folder / "acme.pem")
    servers = [host for host in given["pods"] if host not in ("operator", "backup")]
    aggregators = [host for host in servers if host.startswith("aggregator")]
    nodes = [host for host in servers if host.startswith(("storage", "ledger"))]

    def operate(command, given=b""):
        return pods.finish("operator", "layerfold", *command.split(), given=given)

    async def start(hosts, ready=servers):
        for host in hosts:
            pods.start(host)
        await asyncio.gather(*map(pods.pass_probes, ready))

    def phone(name):
        key = Ed25519PrivateKey.generate()
        masking = Masking(pins, key, vouchers.sign(maker, "acme", name, key.public_key()))
        token = tokens.sign(maker, "phone", maker="acme", subject=name, cluster=endorsed["cluster"])
        urls = [f"https://{host}:8443" for host in aggregators]
        return Client(urls, token, ca=ca, root_key=endorsed["root_key"], masking=masking)

    async def take_turn(number):
        async with phone(f"p{number}") as client:
            invitation = await patiently(client.invitation, Profile(2))
            await patiently(client.submit, invitation, {0: DELTAS[number], 1: DELTAS[number]}, 1)
            return invitation.round

    async def weights(version):
        async with phone("reader") as client, asyncio.timeout(180):
            while (latest := await patiently(client.latest)).version < version:
                await asyncio.sleep(0.1)
            return (await patiently(client.download, latest)).tensors["blocks.0.weight"].ravel()

    await start(servers, ready=nodes)  # No aggregator is ready without a model.
    save_file({f"blocks.{n}.weight": np.ones((8, 9), "f4") for n in range(2)}, folder / "model.safetensors")
    operate(f"init {folder}/model.safetensors --yes --set {' --set '.join(SETTINGS.split())}")
    await asyncio.gather(*map(pods.pass_probes, servers))
    endorse = "layerfold keys generate root.key >&2; layerfold keys endorse root.key --json"
    endorsed = json.loads(pods.finish("operator", "sh", "-ec", endorse))
    operate("makers add acme /dev/stdin", (folder / "acme.pem.pub").read_bytes())
    for name in pins:
        public = (folder / f"certs/holders/{name}.example/identity.key.pub").read_bytes()
        operate(f"holders add {name} https://{name}.example:7500 /dev/stdin", public)
    operate("settings --set masks.bits=12 --set learning.weights=device")
    operate("end-round 1 --yes")
    await weights(1)
    rounds = await asyncio.gather(*map(take_turn, range(3)))

    # A drain: the others must find these at their new addresses.
    moved = [nodes[0], nodes[-1], aggregators[0]]
    await asyncio.gather(*map(pods.stop, moved))
    await start(moved)
    rounds += await asyncio.gather(*map(take_turn, range(3, 6)))

    # An upgrade.
    for hosts in aggregators, nodes:
        await asyncio.gather(*map(pods.stop, hosts))
    await start(aggregators + nodes)
    rounds += await asyncio.gather(*map(take_turn, range(6, 10)))

    assert rounds == [2] * 10
    step = await weights(2) - 1
    # The rounding has a length of 0.00005, give or take 8%. One phone's part has 0.002.
    assert np.linalg.norm(step - DELTAS.mean(axis=0)) < 0.0008
    pods.finish("backup")
    print(operate("restore /var/lib/layerfold/backups --check"))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
