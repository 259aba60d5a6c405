"""A fault at a step of a turn or of a release's download, with two models, in both clients.

Once it has gone, each model must give a receipt within three calls, and the release in use must have stayed
whole. The seed draws which steps are tried, and `LAYERFOLD_STRIDE=1` tries them all.
"""

import contextlib
import errno
import itertools
import json
import os
import random
import shutil
import subprocess
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest

from layerfold.client import Client
from layerfold.protocol import model_ids, names, tokens
from layerfold.protocol.messages import Profile
from tests.client.front_end import front_end
from tests.kit.apps import add_de
from tests.kit.native import needs_library
from tests.kit.seeds import SHIFT
from tests.trust.callers import published

pytestmark = needs_library
STRIDE = int(os.environ.get("LAYERFOLD_STRIDE", 7))
by_fault = pytest.mark.parametrize("fault", ["failure", "short", "kill", "full", "ahead", "back"])
MODELS = {"default", "de"}


@pytest.fixture
async def field(phone_in):
    """A phone that has release 1, while release 2 is out. `receipts` has each phone's models."""
    cluster, first = await phone_in({"goal": 1000, "deadline_s": 3600})
    await cluster.operator.release(0)
    in_use = [Path(path).relative_to(first.folder) for path in (await first.release()).files.values()]
    assert (await (await first.another("trainer")).turn()).status == "ok"
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    await cluster.operator.release(1)
    await add_de(cluster)
    receipts = defaultdict(set)

    async def note(request, forward):
        answer = await forward()
        if request.method == "POST":
            answer.body = json.dumps(json.loads(answer.body) | {"next_check_in_s": 0}).encode()
        elif "updates" in request.path and answer.status == 200:
            receipt = json.loads(answer.body)
            receipts[receipt["phone"]].add(model_ids.name_of(receipt.get("model", "")))
        return answer

    async with front_end(cluster.urls[0], note) as url:
        yield cluster, first, in_use, url, receipts


def steps(fault, call):
    return itertools.count(random.Random(f"{SHIFT} {fault} {call}").randint(1, STRIDE), STRIDE)


def is_whole(path):
    return path.exists() and names.matches(path.name, path.read_bytes())


@by_fault
async def test_the_library_recovers_from_a_fault_at_any_point(field, tmp_path, fault):
    _, first, in_use, url, receipts = field
    shim, source = tmp_path / "fault.so", Path(__file__).with_name("planted_fault.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
    given = {"urls": [url], "models": [{"model": name} for name in MODELS]}
    for call in "turn", "release":
        for step in steps(fault, call):
            phone = await first.another(name := f"{call}-{step}")
            shutil.copytree(first.folder, phone.folder)
            planted = f"FAULT={fault}", f"FAULT_STEP={step}", f"FAULT_FOLDER={phone.folder}"
            told = [await phone.call(call, prefix=("env", f"LD_PRELOAD={shim}", *planted), **given)]
            if not (mark := phone.folder.with_suffix(".planted")).exists():
                assert step > STRIDE
                break
            for _ in range(3):
                assert all(is_whole(phone.folder / path) for path in in_use), (mark.read_text(), told)
                if receipts[name] != MODELS:
                    told.append(await phone.turn(**given))
            assert receipts[name] == MODELS, (mark.read_text(), told)
            release = await phone.release()
            assert release.version == 1, (mark.read_text(), release)
            assert all(is_whole(phone.folder / path) for path in (*in_use, *release.files.values()))
            shutil.rmtree(phone.folder)


class Killed(Exception):
    pass


class Disk:
    """As planted_fault.c, for the files that `Path.open` opens. A killed app touches none again."""

    def __init__(self, fault, step):
        self.fault, self.steps_left = fault, step

    def step(self, is_write=False):
        """Whether the call is to be short."""
        self.steps_left -= 1
        if self.fault == "kill" and self.steps_left <= 0:
            raise Killed
        if self.fault == "failure" and not self.steps_left:
            raise OSError(errno.EIO, "planted")
        if self.fault == "full" and self.steps_left <= 0 and is_write:
            raise OSError(errno.ENOSPC, "planted")
        return self.fault == "short" and not self.steps_left

    def unix_s(self):
        return time.time() + 365 * 86_400 * {"ahead": 1, "back": -1}.get(self.fault, 0) * (
            self.steps_left <= 0
        )

    @contextlib.contextmanager
    def under(self, folder):
        def opened(path, *arguments, real=Path.open, **options):
            if not path.is_relative_to(folder):
                return real(path, *arguments, **options)
            self.step()
            file = real(path, *arguments, **options)
            for call in {"write", "readinto"}.intersection(dir(file)):
                setattr(file, call, self._faulty(getattr(file, call), call == "write"))
            return file

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Path, "open", opened)
            patch.setattr("layerfold.client.servers.RealClock.unix_s", self.unix_s)
            yield

    def _faulty(self, call, is_write):
        return lambda data: call(data[: len(data) // 2] if self.step(is_write) else data)


@by_fault
async def test_python_recovers_from_a_fault_at_any_point(field, tmp_path, fault):
    """Its release is in memory, so what a download returns must be whole."""
    cluster, _, _, url, receipts = field

    async def job(call, name, saved):
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
        async with Client(url, token, cache_dir=tmp_path / name, **saved) as client:
            if call == "release":
                return (await client.download((await client.release()).target)).tensors
            invitation = await client.invitation(Profile(2), MODELS)
            saved |= {"seen_models": client.seen_models, "next_check_in_at": client.next_check_in_at}
            layer = (await client.download(invitation)).manifest.layout.layers[0]
            return await client.submit(invitation, {0: np.ones(layer.size, np.float32)}, 1)

    whole = await job("release", "sound", {})
    for call in "turn", "release":
        for step in steps(fault, call):
            name, saved = f"{call}-{step}", {}
            with (disk := Disk(fault, step)).under(tmp_path / name), contextlib.suppress(Killed):
                await job(call, name, saved)
                np.testing.assert_equal(await job("release", name, saved), whole)  # This reads the cache.
            if disk.steps_left > 0:
                assert step > STRIDE
                break
            for _ in range(3):
                if receipts[name] != MODELS:
                    await job("turn", name, saved)
            assert receipts[name] == MODELS
            np.testing.assert_equal(await job("release", name, saved), whole)
            shutil.rmtree(tmp_path / name)
