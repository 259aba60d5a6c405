"""Runs the Python machine with no event loop, network or clock, and notes all that it does.

A transcript is JSON lines. `call` is what the app did, and `result` and `kept` what came of it. Between them
are each `request` with its `answer`, and each `wait_s`. Every draw is a half, and servers are tried in order.

An answer has a `status`, `headers`, and a body as `text`, `base64` or a count of `zeros`. It `fails` after
that much, as "cut", "silent" or "certificate". `began` and `unasked` say how far an update came.
"""

import base64
import contextlib
import json
import math
from pathlib import Path

from layerfold.client import NotPrivate, Timeouts
from layerfold.client.cache import Cache
from layerfold.client.machine.asking import Aggregators, silence
from layerfold.client.machine.phone import Phone
from layerfold.client.machine.seen import Seen
from layerfold.client.machine.trust import Anchor
from layerfold.client.machine.world import Answer, Broken, Sending, UnknownCertificate
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import model_ids
from layerfold.protocol.messages import Invitation, Profile, TurnReport
from layerfold.protocol.privacy import Bound
from layerfold.protocol.reasons import Refusal

RECORDED = Path(__file__).with_name("recorded")


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def body_of(answer):
    return (
        answer.get("text", "").encode()
        + base64.b64decode(answer.get("base64", ""))
        + bytes(answer.get("zeros", 0))
    )


def _noted(request):
    noted = {"method": request.method, "url": request.url, "headers": request.headers}
    noted["limits"] = {name: limit for name, limit in request.limits._asdict().items() if limit}
    noted |= {"follows_redirects": request.follows_redirects, "authorities": request.authorities}
    if isinstance(request.data, Sending):
        noted["update_bytes"] = request.data.body.size_bytes - request.data.offset
    elif request.data:
        noted["json"] = json.loads(request.data)
    return noted


class _Event:
    is_set = False

    def set(self):
        self.is_set = True

    async def wait(self):
        assert self.is_set, "a job waits for a later one"


class PretendWorld:
    def __init__(self, answer, lines):
        self._answer, self._lines, self._now_s, self._deadlines_s = answer, lines, 0.0, [math.inf]

    def now_s(self):
        return self._now_s

    unix_s = now_s

    def draw(self):
        return 0.5

    def shuffled(self, urls):
        return list(urls)

    def _pass(self, seconds):
        self._now_s = min(self._now_s + seconds, *self._deadlines_s)
        if self._now_s in self._deadlines_s:
            raise TimeoutError

    async def sleep(self, wait_s):
        self._lines.append({"wait_s": wait_s})
        self._pass(wait_s)

    @contextlib.asynccontextmanager
    async def within(self, limit_s):
        self._deadlines_s.append(self._now_s + (limit_s or math.inf))
        try:
            yield
        finally:
            self._deadlines_s.pop()

    @contextlib.asynccontextmanager
    async def exchange(self, request):
        answer = self._answer(noted := _noted(request))
        self._lines.append({"request": noted, "answer": answer})
        if isinstance(request.data, Sending):
            request.data.has_begun, request.data.was_unasked = "began" in answer, "unasked" in answer

        def end():
            match answer.get("fails"):
                case "silent":
                    self._pass(min(noted["limits"].values()))
                    raise silence()
                case "certificate":
                    raise UnknownCertificate("an unknown certificate", hopeless=True)
                case "cut":
                    raise Broken("the connection broke")

        async def chunks():
            if body := body_of(answer):
                yield body
            end()

        if "status" not in answer:
            end()
        async with contextlib.aclosing(chunks()) as body:
            yield Answer(answer["status"], answer.get("headers", {}), body)

    async def aside(self, work, *arguments):
        return work(*arguments)

    async def together(self, jobs):
        for job in jobs:
            await job()

    def slots(self, count):
        return contextlib.nullcontext()

    def event(self):
        return _Event()


class Player:
    """`player("check_in")` makes that call, and returns its result. `answer(request)` plays the network."""

    def __init__(self, answer, folder):
        self.lines, self._folder, self._phone = [], folder, None
        self._world = PretendWorld(answer, self.lines)

    def __call__(self, call, **arguments):
        self.lines.append({"call": call, **arguments})
        try:
            getattr(self, f"_{call}")(**arguments).send(None)
            raise AssertionError("the machine waited for something outside its world")
        except StopIteration as done:
            result = done.value
        except Refusal as refusal:
            result = f"refused: {refusal.reason.value}"
        except LayerfoldError as error:
            result = {Unavailable: "unavailable", NotPrivate: "not_private"}.get(type(error), "unsound")
        phone = self._phone
        kept = {name: getattr(phone, name) for name in ("seen_version", "seen_release", "next_check_in_at")}
        kept["keyring"] = json.loads(json.loads(phone.keyring)["text"])["number"] if phone.keyring else 0
        kept |= {scope: own for scope, own in json.loads(phone.seen_models)["marks"].items() if scope}
        self.lines.append({"result": result, "kept": kept})
        return result

    async def _open(self, urls, token, root_key, cluster, timeouts, required=None):
        """A second time, this is the app's restart."""
        old, servers = self._phone, Aggregators(urls, self._world, Timeouts(**timeouts))
        anchor = Anchor(servers, root_key, None, old and old.keyring, cluster, True)
        self._phone = Phone(servers, anchor, Cache(self._folder), token, required and Bound(**required), True)
        if old:
            self._phone._seen = Seen.of_text(old.seen_models)
            self._phone.next_check_in_at = old.next_check_in_at

    async def _check_in(self, models=()):
        self._phone._seen.too_dear.clear()  # The library gives way above its twin of the machine.
        answer = await self._phone.check_in(Profile(2), models)
        if not isinstance(answer, Invitation):
            return answer.reason
        self._given = answer
        return f"invited to {answer.round} {model_ids.in_receipts(answer.base.model)}".strip()

    async def _release(self, model=""):
        release = await self._phone.release(model)
        self._given = release.target
        return f"release {release.number} is version {release.target.version}"

    async def _download(self):
        """What the last invitation or release named."""
        name, _, scope = ((await self._phone.download(self._given)).manifest.model or "").partition(".")
        folder = self._folder / "models" / name if scope else self._folder
        return {path.name: path.stat().st_size for path in sorted(folder.glob("v*"))}

    async def _report(self, **fields):
        self._phone.last_turn = TurnReport(**fields)

    async def _plant(self, name, zeros):
        (self._folder / name).write_bytes(bytes(zeros))

    async def _upload(self, zeros):
        return f"counted in {(await self._phone.upload(self._given, bytes(zeros))).round}"


def replayed(lines, folder):
    """The transcript that the machine makes from these calls and answers."""
    exchanges = (line for line in lines if "request" in line)

    def answer(request):
        line = next(exchanges, {"request": None})
        assert request == line["request"]
        return line["answer"]

    player = Player(answer, folder)
    for line in lines:
        if "call" in line:
            player(**line)
    return player.lines
