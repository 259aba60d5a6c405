"""The storage nodes' certificates end while they run, and are renewed two minutes later. Open connections outlast
that, and so does etcd's quorum. No node should take its own etcd for frozen because a new handshake fails.

--dead kills one node of three as the certificates end: the other two should go on after the renewal, with no command.
--control lets no certificate end. Needs `unshare --net --mount`. About four minutes.
"""

import asyncio
import datetime
import os
import sys
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, run, say, settings_of, states

LEFT_S, LAPSE_S = 15, 130
os.environ.setdefault("RIG_LIMIT_S", "400")


def sign_again(node, life_s):
    path = Path(settings_of(node)["cluster_tls"]["cert"])
    old, now = x509.load_pem_x509_certificate(path.read_bytes()), datetime.datetime.now(datetime.UTC)
    key = serialization.load_pem_private_key(path.with_name("ca.key").read_bytes(), None)
    ends = now + datetime.timedelta(seconds=life_s)
    draft = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), x509.random_serial_number(),
        old.not_valid_before_utc.replace(tzinfo=None), ends.replace(tzinfo=None), list(old.extensions),
    )  # fmt: skip
    signed = draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    path.with_suffix(".new").write_bytes(signed)
    path.with_suffix(".new").rename(path)


async def case(folder):
    async with Rig(folder, tls=True, goal=10) as rig:
        nodes, sent = list(rig.cluster.storage), []
        assert await rig.round()
        for node in nodes:
            sign_again(node, 86_400 if CONTROL else LEFT_S)

        async def load():
            while True:
                sent.extend(filter(None, [await rig.upload(10)]))
                await asyncio.sleep(0.2)

        loads = [asyncio.create_task(load()) for _ in range(3)]
        await asyncio.sleep(LEFT_S)
        if "--dead" in sys.argv:
            await nodes.pop().kill()
        for _ in range(LAPSE_S // 26):
            await asyncio.sleep(26)
            say(len(sent), "receipts.", await states(nodes))
        for task in loads:
            task.cancel()
        for node in nodes:
            sign_again(node, 86_400)
        goes_on = await rig.round(70)
        logs = [(node.directory / "log.txt").read_text() for node in nodes]
        stops = [log.count("etcd_stopped") for log in logs]
        if not goes_on:
            raise Bug(
                f"no round in 70 s after the renewal. etcd was stopped {stops} times. {await states(nodes)}"
            )
        assert all([await rig.look_up(one) == one["receipt"] for one in sent])
        if any("has stopped answering" in log for log in logs):
            raise Bug(f"sound members were ended as frozen: {stops}")
        return f"rounds go on, and etcd was stopped {stops} times"


run(case)
