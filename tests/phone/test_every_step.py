"""A fault at a step of a turn or of a release's download, with two models, in both clients.

Once it has gone, each model must give a receipt within three calls, and the release in use must have stayed
whole. In a private round, a server must see the same of two phones whose texts differ. The seed draws which
steps are tried, and `LAYERFOLD_STRIDE=1` tries them all.
"""

import contextlib
import errno
import functools
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from layerfold.client import Client, used_text
from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, names, tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.sim.phones.clients import masking
from tests.client.front_end import front_end
from tests.kit.apps import add_de
from tests.kit.native import needs_library
from tests.kit.seeds import SHIFT
from tests.trust.callers import published

pytestmark = needs_library
STRIDE = int(os.environ.get("LAYERFOLD_STRIDE", 7))
FAULTS = "failure", "short", "kill", "full", "ahead", "back"
MODELS = {"default", "de"}
MASKED, PRIVATE = (
    {"masks": MaskSettings(bits=16)},
    {"privacy": BudgetSettings(epsilon=4, rounds=12, layers=2)},
)
by_round_and_fault = pytest.mark.parametrize(
    ("settings", "faults"),
    [*(({}, [fault]) for fault in FAULTS), (MASKED, FAULTS), (PRIVATE, FAULTS), (MASKED | PRIVATE, FAULTS)],
    ids=[*FAULTS, "masked", "private", "both"],
)


@pytest.fixture
async def field(phone_in, settings):
    """A phone that has release 1, while release 2 is out. `receipts` has each phone's models."""
    cluster, first = await phone_in(
        {"goal": 5000, "deadline_s": 3600} | settings, holders=3 * ("masks" in settings)
    )
    await cluster.operator.release(0)
    in_use = [Path(path).relative_to(first.folder) for path in (await first.release()).files.values()]
    assert (await (await first.another("trainer")).turn()).status == "ok"
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    await cluster.operator.release(1)
    await add_de(cluster)
    receipts, seen = defaultdict(set), []

    async def note(request, forward):
        answer = await forward()
        if request.method == "POST":
            seen.append((await request.json()).get("last_turn"))
            answer.body = json.dumps(json.loads(answer.body) | {"next_check_in_s": 0}).encode()
        elif "updates" in request.path:
            seen.append((request.method, request.content_length))
            if answer.status == 200:
                receipt = json.loads(answer.body)
                receipts[receipt["phone"]].add(model_ids.name_of(receipt.get("model", "")))
        else:
            seen.append(request.path)
        return answer

    async with front_end(cluster.urls[0], note) as url:
        yield SimpleNamespace(
            cluster=cluster, first=first, in_use=in_use, url=url, receipts=receipts, seen=seen
        )


def cases(faults):
    """Each call and fault, with its steps. Releases are the same in every kind of round."""
    stride = STRIDE * len(faults) if STRIDE > 1 else 1
    for call, fault in itertools.product(("turn",) if faults[1:] else ("turn", "release"), faults):
        yield (
            call,
            fault,
            itertools.count(random.Random(f"{SHIFT} {fault} {call}").randint(1, stride), stride),
        )


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    path, source = tmp_path_factory.mktemp("shim") / "fault.so", Path(__file__).with_name("planted_fault.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, source, "-ldl"], check=True)
    return path


async def with_a_fault(field, shim, name, call, fault, step, **given):
    """A copy of the first phone after that call, and where its fault was. None if it had no such step."""
    phone = await field.first.another(name)
    shutil.copytree(field.first.folder, phone.folder)
    planted = f"FAULT={fault}", f"FAULT_STEP={step}", f"FAULT_FOLDER={phone.folder}"
    told = await phone.call(call, prefix=("env", f"LD_PRELOAD={shim}", *planted), **given)
    mark = phone.folder.with_suffix(".planted")
    return phone, [fault, mark.read_text(), told] if mark.exists() else None


def texts(seed, count=40):
    rows = np.random.default_rng(seed).integers(1, 1000, (count, 30)).tolist()
    return [{"name": str(number), "tokens": row} for number, row in enumerate(rows)]


def is_whole(path):
    return path.exists() and names.matches(path.name, path.read_bytes())


@by_round_and_fault
async def test_the_library_recovers_from_a_fault_at_any_point(field, shim, settings, faults):
    tasks = [{"model": name, "texts": texts(len(name))} for name in sorted(MODELS)]
    given, tried = {"urls": [field.url], "models": tasks, "max_epsilon": 6 * ("privacy" in settings)}, 0
    for call, fault, steps in cases(faults):
        for step in steps:
            name = f"{call}-{fault}-{step}"
            phone, told = await with_a_fault(field, shim, name, call, fault, step, **given)
            if not told:
                break
            for _ in range(3):
                assert all(is_whole(phone.folder / path) for path in field.in_use), told
                if field.receipts[name] != MODELS:
                    told.append(await phone.turn(**given))
            assert field.receipts[name] == MODELS, told
            release = await phone.release()
            assert release.version == 1, (told, release)
            assert all(is_whole(phone.folder / path) for path in (*field.in_use, *release.files.values()))
            shutil.rmtree(phone.folder)
            tried += 1
    assert tried


@pytest.mark.parametrize("settings", [MASKED | PRIVATE], ids=["both"])
async def test_no_fault_lets_a_server_tell_two_of_the_librarys_texts_apart(field, shim):
    async def seen_of(text, fault, step):
        name, given = f"{fault}-{step}-{text}", {"urls": [field.url], "max_epsilon": 6}
        given["texts"], field.seen[:] = texts(text, 80 if text else 2), []
        phone, told = await with_a_fault(field, shim, name, "turn", fault, step, **given)
        if told:
            await phone.call("turn", **given)  # It goes on, or reports.
        return told, list(field.seen)

    for _, fault, steps in cases(FAULTS):
        for step in steps:
            told, seen = await seen_of(0, fault, step)
            if not told:
                break
            assert (await seen_of(1, fault, step))[1] == seen, told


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
            for call in {"writelines", "read"}.intersection(dir(file)):  # These go on after a short one.
                setattr(file, call, self._failing(getattr(file, call), call == "writelines"))
            return file

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Path, "open", opened)
            patch.setattr("layerfold.client.servers.RealClock.unix_s", self.unix_s)
            yield

    @contextlib.contextmanager
    def outlived(self):
        """A call may end with a kill, or with an error once the phone's own notes or its date have failed."""
        try:
            yield
        except Killed:
            pass
        except LayerfoldError as error:
            assert self.steps_left <= 0 and re.search("turns_file|voucher|holder", str(error)), error

    def _failing(self, call, is_write):
        return lambda *given: (self.step(is_write), call(*given))[1]

    def _faulty(self, call, is_write):
        return lambda data: call(data[: len(data) // 2] if self.step(is_write) else data)


async def python_job(field, folder, settings, call, saved, text=1):
    """It sends a change that depends on the text, or none without one."""
    key, name = field.cluster.maker_keys["maker-0"], folder.name
    token = tokens.sign(key, "phone", maker="maker-0", subject=name)
    if "masks" in settings and "masking" not in saved:
        saved["masking"] = masking(field.cluster.seats, key, "maker-0", name)
        saved["masking"].turns_file = folder / "turns"
    bound = 6 if "privacy" in settings else None
    async with Client(field.url, token, cache_dir=folder / "cache", max_epsilon=bound, **saved) as client:
        if call == "release":
            return (await client.download((await client.release()).target)).tensors
        invitation = await client.invitation(Profile(2), MODELS if call == "turn" else ())
        saved |= {"seen_models": client.seen_models, "next_check_in_at": client.next_check_in_at}
        layers = (await client.download(invitation)).manifest.layout.layers
        batches = [[each["tokens"]] for each in texts(len(invitation.model), text)]
        batches, index = used_text.unused(client.masking, invitation, batches), len(layers) - 1
        deltas = {index: np.ones(layers[index].size, np.float32)} if batches else {}
        return await client.submit(invitation, deltas, 1)


@by_round_and_fault
async def test_python_recovers_from_a_fault_at_any_point(field, tmp_path, settings, faults):
    """Its release is in memory, so what a download returns must be whole."""
    whole, tried = await python_job(field, tmp_path / "sound", settings, "release", {}), 0
    for call, fault, steps in cases(faults):
        for step in steps:
            folder, saved = tmp_path / f"{call}-{fault}-{step}", {}
            job = functools.partial(python_job, field, folder, settings, saved=saved)
            with (disk := Disk(fault, step)).under(folder), disk.outlived():
                await job(call)
                np.testing.assert_equal(await job("release"), whole)  # This reads the cache.
            if disk.steps_left > 0:
                break
            for _ in range(3):
                if field.receipts[folder.name] != MODELS:
                    await job("turn")
            assert field.receipts[folder.name] == MODELS
            np.testing.assert_equal(await job("release"), whole)
            shutil.rmtree(folder)
            tried += 1
    assert tried


@pytest.mark.parametrize("settings", [MASKED | PRIVATE], ids=["both"])
async def test_no_fault_lets_a_server_tell_two_of_pythons_texts_apart(field, tmp_path, settings, monkeypatch):
    # A file is saved as it arrives, so chance would decide which call has the fault.
    monkeypatch.setattr("layerfold.client.machine.fetching._STEP_BYTES", 1 << 40)

    async def seen_of(text, fault, step):
        folder, field.seen[:] = tmp_path / f"{fault}-{step}-{text}", []
        with (disk := Disk(fault, step)).under(folder), disk.outlived():
            await python_job(field, folder, settings, "first model's turn", {}, text)
        # Layers come side by side, so which have been asked for at a kill is chance.
        return disk.steps_left <= 0, [one for one in field.seen if not re.search(r"v\d+-(?!terms)", str(one))]

    for _, fault, steps in cases(FAULTS):
        for step in steps:
            is_planted, seen = await seen_of(0, fault, step)
            if not is_planted:
                break
            assert (await seen_of(1, fault, step))[1] == seen, (fault, step)
