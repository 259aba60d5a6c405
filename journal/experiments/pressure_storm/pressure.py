"""`masked_storm/core_storm.py`, with badly behaved phones, slow storage and failed scratch disks.

It takes the same options. `run.sh` runs a new seed and judges it.
"""

import asyncio
import contextlib
import json
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "masked_storm"))
import core_storm
import rig
import xxhash

LIMIT_S = 100


class Pressure(core_storm.Storm):
    async def connect(self, server):
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        plain.setblocking(False)
        address = "127.0.0.1", rig.port_of(self.cluster.urls[server])
        await asyncio.get_running_loop().sock_connect(plain, address)
        return await asyncio.open_connection(
            sock=plain, ssl=self.cluster.ssl_context, server_hostname=address[0], limit=4096
        )

    async def misbehave(self, model, way):
        """None of these bodies is an update, so none may get a receipt."""
        rng, maker = self.rng, self.rng.choice(core_storm.MAKERS)
        who = {"model": model, "maker": maker, "phone": f"bad-{next(self.seeds)}"}
        key = self.cluster.maker_keys[maker]
        token = rig.tokens.sign(key, "phone", maker=maker, subject=who["phone"], valid_s=9999)
        asked = {"profile": {"budget": 3}, "models": [{"model": model}], "masks": True, "terms_format": 2}
        got = await self.http("check_in", who, "POST", "/v1/check-in", token, json.dumps(asked))
        if got["status"] != 200 or got["reply"]["status"] != "invited":
            return
        ticket, body, who = got["reply"]["ticket"], rng.randbytes(70_000), who | {"way": way}
        path = f"/v1/updates/{xxhash.xxh3_128_hexdigest(body)}"
        url = self.cluster.urls[server := rng.randrange(len(self.cluster.urls))]
        if way in ("garbage", "forged", "hammer"):
            ticket = ticket[:20] + ticket[21:] if way == "forged" else ticket
            for _ in range(25 if way == "hammer" else 1):
                await self.http("bad", who, "PUT", path, ticket, body[way == "hammer" :], url)
            return
        got, writer = {"t0": time.time(), "status": None}, None
        try:
            async with asyncio.timeout(LIMIT_S):
                reader, writer = await self.connect(server)
                size = 1 << 30 if way == "huge" else len(body)
                head = f"PUT {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ticket}\r\n"
                writer.write(f"{head}Content-Length: {size}\r\n\r\n".encode())
                writer.write(body[: {"last_byte": -1, "stall": 3000}.get(way, 0)])
                while True:
                    with contextlib.suppress(TimeoutError):
                        head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 0.7)
                        break
                    writer.write(b"x" * (way == "trickle"))
                size = int(head.lower().split(b"content-length:")[1].split()[0])
                reply = json.loads(await reader.readexactly(size))
                got |= {"status": int(head.split()[1]), "reply": reply}
                got |= {name: reply.get(name) for name in ("reason", "final")}
        except (OSError, EOFError) as error:
            got["error"] = type(error).__name__
        finally:
            if writer:
                writer.transport.abort()
        self.note("bad", **who, **got, t1=time.time(), server=server)

    async def read_badly(self):
        if not self.known["plain"]:
            return
        manifest = self.known["plain"][self.rng.choice(list(self.known["plain"])[-5:])]
        name, server = manifest["layers"][0]["float32"]["name"], self.rng.randrange(len(self.cluster.urls))
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(LIMIT_S):
                reader, writer = await self.connect(server)
                try:
                    writer.transport.pause_reading()
                    writer.write(f"GET /v1/files/{name} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                    await asyncio.sleep(self.rng.choice([2, 15, 45]))
                    writer.transport.resume_reading()
                    head = await reader.readuntil(b"\r\n\r\n")
                    size = int(head.lower().split(b"content-length:")[1].split()[0])
                    data = await reader.readexactly(size)
                    digest = sys.modules["core_check"].blake3(data).hexdigest()
                    self.note("slow_read", name=name, code=int(head.split()[1]), digest=digest)
                finally:
                    writer.transport.abort()

    async def flood(self):
        await asyncio.gather(super().flood(), self.nuisance())

    async def nuisance(self):
        ways, tasks = ["garbage", "forged", "hammer", "huge", "stall", "silent", "last_byte", "trickle"], []
        while not self.is_calm:
            model = self.rng.choice(list(core_storm.MODELS))
            jobs = self.misbehave(model, self.rng.choice(ways)), self.read_badly(), self.read_badly()
            tasks += map(asyncio.create_task, jobs)
            for node in self.cluster.aggregators:
                with contextlib.suppress(OSError, IndexError, AssertionError):
                    words = Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()
                    self.note("memory", node=node.name, bytes=1024 * int(words[0]), t0=time.time())
            await asyncio.sleep(0.5)
        self.tasks.update(tasks)
        for task in tasks:
            if task.done() and task.exception():
                self.note("driver_error", words=repr(task.exception()))

    async def fault(self, what, nodes, others=()):
        t0, length_s, cluster = time.time(), self.rng.choice([10, 30, 70, 125]), self.cluster
        if nodes[0] in cluster.holders or self.rng.random() < 0.6:
            return await super().fault(what, nodes, others)
        if nodes[0] in cluster.storage:
            what, nodes = "slow_storage", cluster.storage
            groups = ",".join(str(cluster.groups[node.name]) for node in cluster.aggregators)
            rate = self.rng.choice([8, 24])
            begin = [
                "tc qdisc add dev lo root handle 1: htb",
                f"tc class add dev lo parent 1: classid 1:5 htb rate {rate}mbit quantum 65536",
            ]
            ports = ",".join(str(rig.port_of(node.url)) for node in nodes)
            rule = f'meta skgid {{{groups}}} tcp dport {{{ports}}} meta priority set "1:5";'
            begin.append(f"nft table ip slow {{ chain c {{ type filter hook output priority 0; {rule} }}; }}")
            end = ["nft delete table ip slow", "tc qdisc del dev lo root"]
        else:
            what, nodes = "failed_scratch", nodes[:1]
            begin, end = (
                [f"mount -t tmpfs -o ro failed {nodes[0].data_dir}"],
                [f"umount -l {nodes[0].data_dir}"],
            )
        rig.say(what, [node.name for node in nodes], length_s)
        for line in begin:
            subprocess.run(line.split(), check=True)
        await self.sleep(length_s)
        for line in end:
            subprocess.run(line.split(), check=True)
        return self.note("fault", what=what, nodes=[node.name for node in nodes], t0=t0, t1=time.time())


core_storm.Storm = Pressure
rig.main(core_storm.case, 1.5 * core_storm.options.seconds + 600, isolated=True)
