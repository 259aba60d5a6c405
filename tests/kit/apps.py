"""Apps that take turns with the phone library: `layerfold-phone`, or App.java. Each call is a new process."""

import asyncio
import base64
import functools
import itertools
import json
import shutil
import subprocess
from asyncio.subprocess import PIPE
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from onnx import TensorProto, helper, numpy_helper

from benchmarks.phone_task import RUNTIME
from layerfold.client.training import Trainer
from layerfold.errors import Unavailable
from layerfold.kit.making import make_kit
from layerfold.masks import vouchers
from layerfold.models import tensor_files
from layerfold.operator import kits, rekey
from layerfold.operator import settings as operator_settings
from layerfold.protocol import tokens
from layerfold.protocol.model_ids import scope_of
from layerfold.protocol.recipe import RecipeSettings
from layerfold.sim.standin import model as standin
from layerfold.storage import connect, scopes
from tests.client.front_end import front_end
from tests.kit.native import BUILD
from tests.trust.callers import model_of, published, until

ROOT = Ed25519PrivateKey.from_private_bytes(b"r" * 32)
SHAPE = standin.Shape(width=92, blocks=3, words=1100, context=12, heads=2)
"""Any two of its layers take 800 kB in float32."""
EXACT = RecipeSettings(wire="float32", precision="float32", rate=0.01, steps=2)
TEXTS = [[(start + 3 * place) % 40 for place in range(30)] for start in range(80)]
JARS = [Path("/usr/share/java", name) for name in ("okhttp.jar", "okio.jar")]
needs_java = pytest.mark.skipif(
    not (shutil.which("javac") and JARS[0].exists()), reason="needs a JDK and libokhttp-java"
)
by_both_hosts = pytest.mark.parametrize("host", ["curl", pytest.param("java", marks=needs_java)])


@functools.cache
def model():
    checkpoint = standin.checkpoint(standin.StandIn(SHAPE))
    module = standin.StandIn(SHAPE)
    kit = make_kit(module, module, checkpoint.layout, checkpoint.tensors, window=SHAPE.context).kit.encode()

    def loss(batch):
        return torch.nn.functional.cross_entropy(module(batch[:, :-1]).flatten(0, 1), batch[:, 1:].flatten())

    return SimpleNamespace(
        checkpoint=checkpoint, kit=kit, trainer=Trainer(module, checkpoint.layout, loss, rate=EXACT.rate)
    )


def kit_with(nodes, **constants):
    """With one more graph, from the tokens `i0` to as many numbers `o0`. It has the constant `shape` too."""
    parts = dict(tensor_files.decode(model().kit))
    plan, number = json.loads(parts["plan"].tobytes()), sum(name.startswith("forward/") for name in parts)
    shape = [plan["sequences"], plan["window"]]
    used = {name for node in nodes for name in node.input}
    constants |= {"shape": np.int64(shape)}
    graph = helper.make_graph(
        nodes,
        "more",
        [helper.make_tensor_value_info("i0", TensorProto.INT64, shape)],
        [helper.make_tensor_value_info("o0", TensorProto.FLOAT, shape)],
        [
            numpy_helper.from_array(np.asarray(value), name)
            for name, value in constants.items()
            if name in used
        ],
    )
    added = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)], ir_version=9)
    step = {"kind": "graph", "graph": number, "inputs": [None], "outputs": [len(plan["slots"])]}
    plan["blocks"][0].append(step)
    plan["slots"].append(shape[0] * shape[1])
    more = {"plan": json.dumps(plan).encode(), f"forward/{number}": added.SerializeToString()}
    return tensor_files.encode(parts | {name: np.frombuffer(data, np.uint8) for name, data in more.items()})


def failing_from(token):
    """A kit that looks every token up in a table of that length."""
    return kit_with([helper.make_node("Gather", ["table", "i0"], ["o0"])], table=np.zeros(token, np.float32))


def report_of(phone):
    return json.loads((phone.folder / "notes").read_text().partition("\n")[2])["kept"]["last_turn"]


def loss_of(tensors, texts=TEXTS):
    model().trainer.load(tensors)
    return float(model().trainer.loss(torch.tensor(texts)[:, : SHAPE.context + 1]).detach())


@functools.cache
def java_classes(parent):
    """The binding is compiled against Java 8's classes alone."""
    folder, binding = parent / "classes", Path(__file__).parents[2] / "phone/java/layerfold"
    path = ":".join(map(str, [folder, *JARS]))
    javac = ["javac", "-J-XX:TieredStopAtLevel=1", "-cp", path, "-d", folder]
    subprocess.run([*javac, "--release", "8", *binding.glob("*.java")], check=True)
    subprocess.run([*javac, Path(__file__).with_name("App.java")], check=True)
    return path


def _storage(cluster):
    return connect(cluster.storage_urls, operator_settings.load(cluster.config_path).cluster_tls)


async def endorse(cluster, new_keys=False):
    async with _storage(cluster) as nodes:

        async def is_up():
            try:
                return await nodes.ledger.read("any")
            except Unavailable:
                return False

        await until(is_up)
        authorities = Path(cluster.identity.ca).read_text() if cluster.identity else ""
        await rekey.endorse(nodes.ledger, ROOT, authorities, new_keys=new_keys)


async def publish_kit(cluster, data, model_id=""):
    async with _storage(cluster) as nodes:
        return await kits.publish(*scopes.of(nodes.ledger, nodes.blobs, scope_of(model_id)), data, 128)


async def add_de(cluster):
    """A second model, like the first. A masked round's terms name its kit, so that needs the next round."""
    added = await cluster.add_model("de", model().checkpoint, (await cluster.status()).next_settings)
    await publish_kit(cluster, model().kit, added.model)
    await (operator := cluster.operator_of("de")).status()
    if cluster.seats:
        await operator.end_round(1)
        await published(operator, 1)


async def saved_update(cluster, phone, **changes):
    """Kills the phone as it begins its upload, and gives the update's digest."""
    digests = []

    async def kill(request, forward):
        if request.method != "PUT":
            return await forward()
        digests.append(request.path.rpartition("/")[2])
        phone.process.kill()
        return web.Response(status=503)

    async with front_end(cluster.urls[0], kill) as url:
        assert (await phone.turn(urls=[url], **changes)).status == "killed"
    return digests[0]


class App:
    def __init__(self, cluster, folder, classes, settings):
        self._cluster, self._classes, self._settings, self._calls = (
            cluster,
            classes,
            settings,
            itertools.count(),
        )
        self.folder, self.java_flags, self.process = folder, [], None

    @classmethod
    async def of(cls, cluster, parent, classes=None, name="phone"):
        settings = {
            "urls": cluster.urls,
            "keeps_order": True,
            "root_key": tokens.public_hex(ROOT),
            "cluster": await cluster.operator.cluster_id(),
            "token": tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name),
            "folder": str(parent / name),
            "runtime": str(RUNTIME),
            "app_version": "1.0 \N{GRINNING FACE}",
            "budget": 2,
            "texts": [{"name": f"text-{n}", "tokens": text} for n, text in enumerate(TEXTS)],
        }
        if cluster.seats:
            key = Ed25519PrivateKey.generate()
            settings |= {"phone_key": key.private_bytes_raw().hex(), "public_key": tokens.public_hex(key)}
            settings["voucher"] = vouchers.sign(
                cluster.maker_keys["maker-0"], "maker-0", name, key.public_key()
            )
            settings["holders"] = [(holder, *seat.keys) for holder, seat in cluster.seats.items()]
        return cls(cluster, parent / name, classes, settings)

    async def another(self, name):
        return await App.of(self._cluster, self.folder.parent, self._classes, name)

    async def turn(self, **changes):
        """It comes back for as long as a server tells it to."""
        while (done := await self.call("turn", **changes)).status == "not_now" and done.next_turn_s < 30:
            await asyncio.sleep(done.next_turn_s)
        return done

    async def release(self, **changes):
        return await self.call("release", **changes)

    async def call(self, call, prefix=(), **changes):
        settings, path = self._settings | changes, self.folder.with_suffix(f".{next(self._calls)}")
        program = [BUILD / "layerfold-phone"]
        if self._classes:
            flags = [
                "-XX:TieredStopAtLevel=1",
                "-Xcheck:jni",
                "-XX:+DisplayVMOutputToStderr",
                *self.java_flags,
            ]
            program = ["java", *flags, f"-Djava.library.path={BUILD}", "-cp", self._classes, "App"]
        path.write_text(_properties(settings) if self._classes else json.dumps(settings), "utf-8")
        process = self.process = await asyncio.create_subprocess_exec(
            *prefix, *program, call, path, stdout=PIPE, stderr=PIPE
        )
        try:
            out, errors = await asyncio.wait_for(process.communicate(), 180)
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode == -9:
            return SimpleNamespace(status="killed")
        assert process.returncode == 0 and b"JNI" not in errors, errors.decode()[-4000:]
        return SimpleNamespace(**(_printed_by_java(out) if self._classes else json.loads(out)))

    async def check_round(self, done, layers=2):
        """The phone was its round's only one, moved its layers and no other, and lowered the loss."""
        assert done.status == "ok", done
        before, after = model().checkpoint, await model_of(self._cluster, done.receipt["round"])
        moved = {
            index
            for index, layer in enumerate(before.layout.layers)
            if any(np.any(after.tensors[spec.name] != before.tensors[spec.name]) for spec in layer.tensors)
        }
        assert moved == {each["layer"] for each in done.receipt["layers"]} and len(moved) == layers
        assert after.manifest.round.phones == 1 and loss_of(after.tensors) < loss_of(before.tensors)
        return after


def _properties(settings):
    flat = settings | {text["name"]: text["tokens"] for text in settings["texts"]} | {"texts": ""}
    flat["models"] = [each["model"] for each in settings.get("models", ())]
    flat |= {f"budget-{each['model']}": each["budget"] for each in settings.get("models", ())}
    flat["holders"] = [word for pair in settings.get("holders", ()) for word in pair]
    return "".join(f"{k}={' '.join(map(str, v)) if isinstance(v, list) else v}\n" for k, v in flat.items())


def _printed_by_java(out):
    pairs = (line.split(" ") for line in out.decode().splitlines())
    found = {name: base64.b64decode(value).decode() for name, value in pairs}
    result = {name: found.pop(name) for name in ("status", "message", "reason", "model")}
    for name in "receipt", "next_turn_s", "release", "version", "files_id":
        result[name] = json.loads(found.pop(name))
    return result | {"files": found}
