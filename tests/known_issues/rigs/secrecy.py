"""A real cluster on loopback, real clients, and a proxy that stands for what an operator can tell phones."""

import asyncio
import base64
import contextlib
import importlib.util
import json
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from unittest import mock

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("HF_HUB_OFFLINE", "1")
os.environ.setdefault("HF_HUB_DISABLE_PROGRESS_BARS", "1")

import aiohttp
import msgspec
import numpy as np
from aiohttp import web
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client, Masking
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.masks import _native, vouchers
from layerfold.models import tensor_files
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Reason, Refusal

CONTROL = "--control" in sys.argv
MAKER = "maker-0"
PHONE = Path("build/phone/layerfold-phone").resolve()
QUICK = "invite_s=0", "quorum_wait_s=0", "return_rate=0.02", "max_maker_share=1", "recipe.precision=float32"
MEAN = "learning.optimiser=mean", "masks.bits=16"
"""A version's step is then the mean of what was opened, so the version shows what an aggregator saw."""
_START = time.monotonic()


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"{time.monotonic() - _START:6.1f}", *words, flush=True)


def need(value, why):
    if not value:
        raise SetupFailed(why)
    return value


def refused(why):
    """A refusal of the trigger keeps the promise. In a control it means that the rig is broken."""
    need(not CONTROL, why)
    say("refused:", why)


def main(case):
    """`case(folder)` returns words if the bug shows."""
    folder = Path(tempfile.mkdtemp(prefix="secrecy-"))

    async def run():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        async with asyncio.timeout(225):
            return await case(folder)

    try:
        found = asyncio.run(run())
        code, last = (1, f"BUG: {found}") if found else (0, "OK: the promise held")
    except BaseException as error:
        traceback.print_exc()
        code, last = 2, f"COULD NOT SET UP: {error!r}"
    shutil.rmtree(folder, ignore_errors=True)
    print(last, flush=True)
    sys.exit(code)


def cosine(a, b):
    a, b = np.ravel(a).astype("f8"), np.ravel(b).astype("f8")
    return round(float(a @ b / (np.linalg.norm(a) * np.linalg.norm(b) or 1)), 4)


def plain_model(path, layers=1):
    path.write_bytes(
        tensor_files.encode({f"layers.{n}.weight": np.zeros((64, 64), "f4") + 0.01 for n in range(layers)})
    )
    return path


def gpt2(path, layers=2, change=None, vocabulary=512):
    import torch
    import transformers

    transformers.logging.set_verbosity_error()
    torch.manual_seed(0)
    shape = transformers.GPT2Config(
        vocab_size=vocabulary, n_positions=32, n_embd=32, n_layer=layers, n_head=2, bos_token_id=0, eos_token_id=0,
        resid_pdrop=0, embd_pdrop=0, attn_pdrop=0,
    )  # fmt: skip
    module = transformers.GPT2LMHeadModel(shape).eval()
    if change:
        with torch.no_grad():
            change(module)
    module.save_pretrained(path)
    return module


def loss_of(module):
    import torch

    def loss(ids):
        ids = torch.as_tensor(ids)
        return torch.nn.functional.cross_entropy(
            module(ids[:, :-1]).logits.flatten(0, 1), ids[:, 1:].flatten()
        )

    return loss


def batches_of(seed, count=2):
    """A phone's text."""
    return np.random.default_rng(seed).integers(1, 512, (count, 1, 32)).tolist()


async def output_of(*command):
    child = await asyncio.create_subprocess_exec(*map(str, command), stdin=-3, stdout=-1, stderr=-1)
    try:
        out, errors = await child.communicate()
    finally:
        if child.returncode is None:
            child.kill()
    return child.returncode, out.decode(), errors.decode()


class Rig:
    def __init__(self, folder, cluster):
        self.folder, self.cluster, self.url = folder, cluster, cluster.urls[0]
        self.pins = {name: list(seat.keys) for name, seat in cluster.seats.items()}

    async def run(self, *words, check=True):
        code, out, errors = await output_of(
            sys.executable, "-m", "layerfold", *words, "--config", self.cluster.config_path
        )
        need(not (check and code), f"layerfold {words}: {out} {errors}")
        return out if check else (code, out + errors)

    async def init(self, model, *settings, name=None):
        sets = [word for one in (*QUICK, *settings) for word in ("--set", one)]
        await self.run("init", model, *sets, *(["--name", name] if name else []))
        await self.cluster.ready()

    def token(self, name, maker=MAKER):
        return tokens.sign(self.cluster.maker_keys[maker], "phone", maker=maker, subject=name)

    def key(self, name, maker=MAKER):
        key = Ed25519PrivateKey.from_private_bytes(blake3(f"{self.folder} {maker} {name}".encode()).digest())
        return key, vouchers.sign(self.cluster.maker_keys[maker], maker, name, key.public_key())

    def client(self, name, url=None, maker=MAKER, masks=True, masking={}, **more):
        own = Masking(self.pins, *self.key(name, maker), **masking) if masks and self.pins else None
        return Client(url or self.url, self.token(name, maker), masking=own, **more)

    async def invited(self, client, profile=Profile(budget=1), models=()):
        for _ in range(100):
            if isinstance(answer := await client.check_in(profile, models), Invitation):
                return answer
            await asyncio.sleep(0.2)
        raise SetupFailed(f"not invited: {answer}")

    async def send(self, name, update, examples=1, scores=None, profile=Profile(budget=1), models=(), **more):
        async with self.client(name, **more) as client:
            return await client.submit(
                await self.invited(client, profile, models), {0: update}, examples, scores
            )

    async def published(self, version, patience_s=25, model=None):
        for _ in range(patience_s * 4):
            if (await self.cluster.operator_of(model).version()).version >= version:
                return True
            await asyncio.sleep(0.25)
        return False

    async def model(self, version):
        async with self.client("reader", masks=False) as client:
            return await client.download(await client.version(version), "float32")

    async def step(self, version):
        """Each layer of that version less the one before, flat."""
        old, new = await self.model(version - 1), await self.model(version)
        return [
            np.concatenate(
                [(new.tensors[t.name].astype("f8") - old.tensors[t.name]).ravel() for t in layer.tensors]
            )
            for layer in new.manifest.layout.layers
        ]

    async def for_native_phones(self):
        need(PHONE.exists(), "run `make phone` first")
        await self.endorse("root.key")

    async def endorse(self, key):
        code, *said = await output_of(
            sys.executable, "-m", "layerfold", "keys", "generate", self.folder / key
        )
        need(not code, said)
        await self.run("keys", "endorse", self.folder / key)
        async with aiohttp.ClientSession() as session:
            for _ in range(50):
                async with session.get(self.url + "/v1/info") as answer:
                    self.info = await answer.json()
                if self.info.get("keyring"):
                    return
                await asyncio.sleep(0.3)
        raise SetupFailed("no keyring")

    async def give_kit(self, data, name=None):
        """Stores a kit's file as `layerfold kit` does."""
        from layerfold.cli._operator import load, with_storage
        from layerfold.operator import kits

        settings = load(self.cluster.config_path)
        await asyncio.to_thread(
            with_storage, settings, lambda ledger, blobs: kits.publish(ledger, blobs, data, 128), name
        )

    async def native(self, name, url=None, tries=40, **task):
        """One turn of the phone library's own program."""
        runtime = next(
            Path(importlib.util.find_spec("onnxruntime").origin).parent.glob("capi/libonnxruntime.so*")
        )
        given = {
            "urls": [url or self.url], "root_key": self.info["keyring"]["root_key"], "cluster": self.info["cluster"],
            "token": self.token(name), "runtime": str(runtime), "folder": str(self.folder / name), "budget": 2,
        }  # fmt: skip
        if self.pins:
            key, voucher = self.key(name)
            holders = [[holder, keys[0]] for holder, keys in self.pins.items()]
            given |= {"holders": holders, "phone_key": key.private_bytes_raw().hex(), "voucher": voucher}
        (path := self.folder / f"{name}.json").write_text(json.dumps(given | task))
        for _ in range(tries):
            code, out, errors = await output_of(PHONE, "turn", path)
            need(not code, errors)
            if (got := json.loads(out))["status"] != "not_now":
                break
            await asyncio.sleep(0.5)
        return got


def brief(got):
    return f"{got['status']} {got['message']}".strip()


@contextlib.asynccontextmanager
async def running(folder, holders=9, makers=(MAKER,), name="cluster"):
    async with LocalCluster(folder / name, 1, 1, makers, "sqlite", holders=holders) as cluster:
        yield Rig(folder, cluster)


class Front:
    """A proxy before the rig's aggregator. `edit(invitation, authorization)` may change an invitation.

    With `keeps_bodies` it keeps each upload, and answers `stale`.
    """

    def __init__(self, rig, edit=None, keeps_bodies=False):
        self.rig, self.edit, self.keeps_bodies = rig, edit, keeps_bodies
        self.files, self.bodies, self.check_ins = {}, [], []

    async def __aenter__(self):
        self.session = aiohttp.ClientSession(auto_decompress=False)
        app = web.Application(client_max_size=1 << 28)
        app.router.add_route("*", "/{path:.*}", self._handle)
        self._runner = web.AppRunner(app, shutdown_timeout=1)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0).start()
        self.url = f"http://127.0.0.1:{self._runner.addresses[0][1]}"
        return self

    async def __aexit__(self, *_):
        await self._runner.cleanup()
        await self.session.close()

    async def _handle(self, request):
        data = await request.read()
        for name, content in self.files.items():
            if name in request.path:
                return web.Response(body=content)
        if data and request.method in ("PUT", "PATCH"):
            self.bodies.append(data)
            if self.keeps_bodies:
                return web.json_response(
                    msgspec.to_builtins(Refusal(Reason.STALE, "the round is over").problem), status=409
                )
        own = "host", "content-length", "transfer-encoding", "connection", "expect", "accept-encoding"
        headers = {k: v for k, v in request.headers.items() if k.lower() not in own} | {
            "Accept-Encoding": "identity"
        }
        async with self.session.request(
            request.method, self.rig.url + request.raw_path, data=data or None, headers=headers
        ) as got:
            body = await got.read()
        if request.path == "/v1/check-in" and got.status == 200:
            self.check_ins.append(json.loads(data))
            if (answer := json.loads(body))["status"] == "invited" and self.edit:
                await self.edit(answer, request.headers["Authorization"])
                body = json.dumps(answer).encode()
        return web.Response(
            body=body,
            status=got.status,
            headers={k: v for k, v in got.headers.items() if k.lower() not in own},
        )

    async def real_terms(self, invitation, authorization):
        url = f"{self.rig.url}/v1/files/{invitation['terms']}"
        async with self.session.get(url, headers={"Authorization": authorization}) as got:
            return json.loads(await got.read())

    def serve(self, like, data):
        self.files[name := f"{like.rpartition('.')[0]}.{blake3(data).hexdigest()}"] = data
        return name


def write_class(invitation, device_class):
    """Puts another device class into the ticket, as the aggregator that issues it could."""
    payload, _, tag = invitation["ticket"].partition(".")
    fields = json.loads(base64.urlsafe_b64decode(payload))
    for field in fields:
        if isinstance(field, dict) and "budget" in field:
            field["device_class"] = device_class
    invitation["ticket"] = f"{base64.urlsafe_b64encode(json.dumps(fields).encode()).decode()}.{tag}"


async def open_bucket(rig, terms, bodies, layout, clean=None):
    """Asks the rig's holders for one bucket on layer 0, as an aggregator does. Gives it cleaned and raw, or None if they refuse."""
    from layerfold.holder import messages
    from layerfold.masks import arithmetic, body, committee, plan, sharing
    from layerfold.masks.terms import Round

    round = Round(terms)
    uploads = {name: body.parse(round, bodies[name]) for name in sorted(bodies)}
    rolls = [plan.Roll(MAKER, tuple(uploads), b"".join(one.head.mark for one in uploads.values()))]
    digests, common = {0: plan.digest_of_rolls(0, rolls)}, {"terms_digest": round.digest, "terms": terms}
    urls, votes, shares = [rig.cluster.seats[offer.holder].url for offer in round.terms.holders], [], {}
    async with aiohttp.ClientSession() as session:

        async def ask(url, message, kind):
            async with session.post(url, data=msgspec.msgpack.encode(message)) as got:
                data = await got.read()
            need(got.status not in (404, 405), f"{url}: {data}")
            return msgspec.msgpack.decode(data, type=kind) if got.status == 200 else say(url, data[:200])

        for at, url in enumerate(urls):
            parts = [one.head.part(one.envelope, at) for one in uploads.values()]
            await ask(url + "/v1/hear", messages.Hear(parts=parts, **common), messages.Heard)
            votes.append(
                await ask(
                    url + "/v1/vote",
                    messages.AskVote(plan=plan.digest_of_slots(digests), **common),
                    committee.Vote,
                )
            )
        release = messages.Release(
            digests=digests, votes=[v for v in votes if v], slot=0, rolls=rolls, wanted=[0], **common
        )
        for at, url in enumerate(urls):
            if (
                (got := await ask(url + "/v1/release", release, messages.Released))
                and got.shares
                and got.shares[0]
            ):
                shares[at] = got.shares[0]
    say(f"{len(release.votes)} holders voted, and {len(shares)} gave their share of the bucket")
    if len(shares) < round.thresholds.shares:
        return None
    key = round.packing.unpack(
        next(iter(sharing.candidates(shares, round.thresholds.shares))).row, len(uploads)
    )
    total = bytearray(round.code_bytes(0))
    for one in uploads.values():
        arithmetic.fold(total, one.codes[0], round.terms.bits)
    frame = round.frame(layout, 0, b"")
    frame.unmask(plain := np.empty(arithmetic.padded(frame.values), "f4"), total, key)
    return [frame.restore(view) for view in ([clean(plain), plain] if clean else [plain])]


async def bucket_under_terms(folder, change, phones, clean=None):
    """All phones get the same terms, after `change(terms)`. Returns the cosine of their opened sum with "target".

    A phone is (name, the class that it says, a class for its ticket or None, examples). Those named own* are the
    operator's, and mask zeros whatever their client would do. A refusal is a failure to set up.
    """
    rng, told, bodies, updates = np.random.default_rng(0), {}, {}, {}
    async with running(folder) as rig:
        await rig.init(plain_model(folder / "model.safetensors"), "masks.bits=16")

        async def edit(invitation, authorization):
            if "terms" not in told:
                change(terms := await front.real_terms(invitation, authorization))
                told["terms"] = json.dumps(terms).encode()
            invitation["terms"] = front.serve(invitation["terms"], told["terms"])
            if written is not None:
                write_class(invitation, written)

        async with Front(rig, edit, keeps_bodies=True) as front:
            for name, said, written, examples in phones:
                updates[name], why = (
                    rng.normal(0, 0.01 * (not name.startswith("own")), 4096).astype("f4"),
                    None,
                )
                is_own = name.startswith("own")
                zeros = mock.patch.object(_native, "rounded", lambda plain, *_: plain.fill(0))
                try:
                    with zeros if is_own else contextlib.nullcontext():
                        update = updates[name] + np.float32(0.01 * is_own)
                        await rig.send(name, update, examples, profile=Profile(1, 0, said), url=front.url)
                except LayerfoldError as error:
                    why = error
                need(front.bodies, f"{name} sent nothing: {why}")
                bodies[name] = front.bodies.pop()
        seen = await open_bucket(rig, told["terms"], bodies, (await rig.model(0)).manifest.layout, clean)
    need(seen is not None, "the holders opened no bucket")
    likeness = {name: max(cosine(view, one) for view in seen) for name, one in updates.items()}
    say("cosine of the sum with each update:", likeness)
    return likeness["target"]


def losses(tree):
    """Each (phones, mean loss) in the JSON of `scores` or `compare`."""
    if isinstance(tree, dict) and isinstance(tree.get("loss"), dict) and "phones" in tree:
        yield tree["phones"], tree["loss"]["mean"]
    elif isinstance(tree, dict | list):
        for branch in tree.values() if isinstance(tree, dict) else tree:
            yield from losses(branch)
