"""`make phone-demo`: phones with no Python in them train distilgpt2 through a local cluster.

This program is the operator, the makers and the tokenizer. Each turn is one run of `layerfold-phone`.
"""

import argparse
import asyncio
import importlib.util
import json
import sys
import tempfile
from asyncio.subprocess import PIPE
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from pydoc_data.topics import topics
from urllib.parse import urlsplit

from transformers import AutoTokenizer

from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.trust.keys import create_key

HERE = Path(__file__).parent
PROGRAM = HERE.parents[1] / "build/phone/layerfold-phone"
RUNTIME = next(Path(importlib.util.find_spec("onnxruntime").origin).parent.glob("capi/libonnxruntime.*"))
PHONES, AT_ONCE = 6, 3  # The first is the goal in settings.toml.


async def output_of(process):
    out, _ = await process.communicate()
    return out.decode().strip()


async def layerfold(cluster, *arguments):
    command = sys.executable, "-m", "layerfold", *map(str, arguments), "--config", cluster.config_path
    printed = await output_of(process := await asyncio.create_subprocess_exec(*command, stdout=PIPE))
    if process.returncode:
        raise RuntimeError(f"`layerfold {arguments[0]}` failed")
    return printed


class Phone:
    def __init__(self, folder, settings):
        self.name, self.folder, self._path = folder.name, folder, folder.with_suffix(".json")
        self._settings = settings | {"folder": str(folder)}

    async def turn(self, urls):
        """None if it is killed."""
        self._path.write_text(json.dumps(self._settings | {"urls": urls}))
        while True:
            self.process = await asyncio.create_subprocess_exec(PROGRAM, "turn", self._path, stdout=PIPE)
            if not (printed := await output_of(self.process)):
                return None
            if (result := json.loads(printed))["status"] != "not_now":
                return result
            await asyncio.sleep(result["next_turn_s"])


@asynccontextmanager
async def killing_link(url, phone):
    """Gives an address for that server. It kills the phone once half of its update has passed."""
    sent_bytes, body = 0, phone.folder / "body"

    async def relay(reader, writer, is_upward):
        nonlocal sent_bytes
        with suppress(ConnectionError), closing(writer):
            while data := await reader.read(4096):
                if (
                    is_upward
                    and body.exists()
                    and sent_bytes <= body.stat().st_size // 2 < (sent_bytes := sent_bytes + len(data))
                ):
                    print(f"Killing {phone.name} after {sent_bytes / 1e6:.1f} MB of its upload.", flush=True)
                    return phone.process.kill()
                writer.write(data)
                await writer.drain()
        return None

    async def connect(from_phone, to_phone):
        from_server, to_server = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        await asyncio.gather(relay(from_phone, to_server, True), relay(from_server, to_phone, False))

    async with await asyncio.start_server(connect, "127.0.0.1") as server:
        yield f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def take_part(cluster, phone, is_killed, slots):
    async with slots:
        if is_killed:
            async with killing_link(cluster.urls[0], phone) as url:
                if survived := await phone.turn([url]):
                    raise RuntimeError(f"{phone.name} was not killed: {survived}")
                result = await phone.turn([url])
        else:
            result = await phone.turn(cluster.urls)
    if not result or result["status"] != "ok":
        raise RuntimeError(f"{phone.name} got no receipt: {result}")
    receipt, did = result["receipt"], "sent the rest of" if is_killed else "trained"
    layers = [each["layer"] for each in receipt["layers"]]
    print(
        f"Round {receipt['round']}: {phone.name} {did} layers {layers} "
        f"in {result['seconds']:.1f} s and {result['peak_bytes'] / 1e6:.0f} MB",
        flush=True,
    )


async def main(options, folder):
    texts = [" ".join(text.split()) for _, text in sorted(topics.items())]
    (held_out := folder / "held-out").mkdir()
    (held_out / "topics.txt").write_text("\n".join(texts[::8]), "utf-8")
    del texts[::8]
    tokenizer = AutoTokenizer.from_pretrained(options.model)
    ids = [[*tokenizer(text, verbose=False).input_ids, tokenizer.eos_token_id] for text in texts]

    async def loss():
        printed = await layerfold(
            cluster, "evaluate", "--text", held_out, "--once", "--sequences", 8, "--json"
        )
        return json.loads(printed)["overall"]["loss"]

    def phone(index):
        maker, name = f"maker-{index % 2}", f"phone-{index}"
        token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=name)
        own = [{"name": str(number), "tokens": ids[number]} for number in range(index, len(ids), PHONES)]
        return Phone(folder / name, app | {"token": token, "texts": own})

    async with LocalCluster(
        folder / "cluster", aggregators=2, storage_nodes=1, ledger="sqlite", tls=True
    ) as cluster:
        app = {"root_key": tokens.public_hex(create_key(folder / "root.pem")), "runtime": str(RUNTIME)}
        await layerfold(cluster, "init", options.model, "--settings", HERE / "settings.toml")
        await cluster.ready()
        await layerfold(cluster, "keys", "endorse", folder / "root.pem")
        app |= {"cluster": await cluster.operator.cluster_id(), "app_version": "demo", "budget": 3}
        made, before = await asyncio.gather(layerfold(cluster, "kit"), loss())
        print(made, flush=True)
        phones, slots = [*map(phone, range(PHONES))], asyncio.Semaphore(AT_ONCE)
        for number in range(1, options.rounds + 1):
            await asyncio.gather(
                *(take_part(cluster, each, (number, each) == (1, phones[0]), slots) for each in phones)
            )
            async with asyncio.timeout(600):
                while (status := await cluster.operator.status()).version < number:
                    await asyncio.sleep(0.5)
            print(f"Version {number} counted {status.history[-1].phones} phones.", flush=True)
        after = await loss()
    print(f"The loss on held-out text went from {before:.3f} to {after:.3f}.")
    return after < before and all(each.phones == PHONES for each in status.history[1:])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--rounds", type=int, default=3)
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not asyncio.run(main(parser.parse_args(), Path(scratch))))
