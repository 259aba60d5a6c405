"""Whatever failures a phone has had, it is counted within three calls once one address and one model work."""

import contextlib
import json
import os
import random

import msgspec
import numpy as np
import pytest
from aiohttp import web

from layerfold.client import Timeouts
from layerfold.errors import LayerfoldError
from layerfold.protocol import keyring, tokens
from layerfold.protocol.messages import ComeBack, Invitation, Profile, ServerInfo
from layerfold.protocol.reasons import Reason, Refusal
from tests.client.front_end import front_end
from tests.kit import apps, clients
from tests.kit.native import needs_library
from tests.trust.callers import published

pytestmark = needs_library
HISTORIES = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 100)) // 8
MODELS = ["default", "de", "fr"]
"""The cluster has no `fr`, and the library's battery is too small for `de`."""
PLACES = "check-in", "-manifest.", "/files/", "/updates/"


async def another_cluster(request, forward):
    if request.path == "/v1/info":
        ring = keyring.Keyring(number=9, manifest_key="0" * 64, cluster="d" * 16)
        return web.Response(body=msgspec.json.encode(ServerInfo(1, "0" * 64, keyring.sign(ring, apps.ROOT))))
    await request.read()
    reason = Reason.BAD_TOKEN if request.method == "POST" else Reason.BAD_TICKET
    return web.Response(body=msgspec.json.encode(Refusal(reason, "unknown").problem), status=reason.status)


class Link:
    """It fails at one `place`. Every check-in that it passes is due again at once, at the other cluster."""

    def __init__(self, home):
        self.home, self.place, self.kill = home, None, None

    async def __call__(self, request, forward):
        if self.place and self.place in request.path:
            await request.read()
            if self.kill:
                self.kill()
            return web.Response(status=403)
        answer = await forward()
        if request.method == "POST" and answer.status == 200:
            told = json.loads(answer.body)
            told |= {name: 0 for name in ("next_check_in_s", "after_s", "before_s") if name in told}
            answer.body = json.dumps(told | {"homes": [self.home]}).encode()
        return answer


class Library:
    def __init__(self, app, urls):
        self.app, self.urls = app, urls

    def kill(self):
        with contextlib.suppress(ProcessLookupError):
            self.app.process.kill()

    async def call(self, names):
        """None if a server told it to come back."""
        small = {"battery_joules": 1, "flops_per_joule": 1}
        models = [{"model": name} | (small if name == "de" else {}) for name in names]
        done = await self.app.call("turn", urls=self.urls, models=models, patience_s=1, keeps_order=False)
        return None if done.status == "not_now" and done.reason else done.status


class Python:
    kill = None

    def __init__(self, cluster, name, urls, cluster_id):
        self.given = cluster, name, urls
        self.options = {"root_key": tokens.public_hex(apps.ROOT), "cluster": cluster_id}

    async def call(self, names):
        timeouts = Timeouts(call_patience_s=1, transfer_patience_s=1)
        async with clients.phone(*self.given, timeouts=timeouts, **self.options) as client:
            try:
                if not isinstance(invitation := await client.check_in(Profile(2), names), Invitation):
                    return None
                size = (await client.download(invitation)).manifest.layout.layers[0].size
                await client.submit(invitation, {0: np.full(size, 1e-5, np.float32)}, 1)
                return "ok"
            except LayerfoldError as error:
                return str(error)
            finally:
                self.options |= {"seen_models": client.seen_models, "keyring": client.keyring}


async def end_rounds(cluster):
    for operator in map(cluster.operator_of, MODELS[:2]):
        number = (await operator.version()).version + 1
        await operator.end_round(number)
        await published(operator, number)


@pytest.mark.parametrize("kind", ["library", "python"])
async def test_no_history_of_failures_keeps_a_phone_out(phone_in, kind):
    cluster, first = await phone_in({"goal": 1000})
    await apps.add_de(cluster)
    cluster_id = await cluster.operator.cluster_id()
    async with front_end("", another_cluster) as home, front_end(cluster.urls[0], link := Link(home)) as url:
        for seed in range(HISTORIES):
            rng, name, history = random.Random(seed), f"p{seed}", []
            urls = rng.choice([[url], [url], [url, home]])
            phone = Python(cluster, name, urls, cluster_id)
            phone = Library(await first.another(name), urls) if kind == "library" else phone
            if seed % 2:  # It learns what `de` costs, and `de` then stops giving way.
                history += [(None, names, await phone.call(names)) for names in (["de"], ["de", "fr"])]
            for _ in range(rng.randint(1, 4)):
                link.place, link.kill = rng.choice([None, *PLACES]), rng.choice([None, None, phone.kill])
                names = rng.choice([MODELS, ["default"], ["de"], ["default", "fr"]])
                history.append((link.place, names, await phone.call(names)))
            if rng.random() < 0.3 or any(ending == "ok" for *_, ending in history):
                await end_rounds(cluster)
            link.place, names, endings = None, rng.choice([MODELS, MODELS[:2], MODELS[::2]]), []
            for _ in range(100):
                endings += filter(None, [await phone.call(names)])
                if "ok" in endings or len(endings) == 3:
                    break
            assert "ok" in endings, f"seed {seed}: {names} ended as {endings} after {history}"


@pytest.mark.parametrize("kind", ["library", "python"])
@pytest.mark.parametrize("other", MODELS[1:])
async def test_a_model_that_gave_way_to_one_that_cannot_be_had_is_tried_in_the_next_call(
    phone_in, kind, other
):
    cluster, app = await phone_in({"goal": 1000})
    await apps.add_de(cluster)
    async with front_end(cluster.urls[0], link := Link("")) as url:
        phone = Python(cluster, "p", [url], await cluster.operator.cluster_id())
        phone = Library(app, [url]) if kind == "library" else phone
        if kind == "library":
            assert await phone.call(["de"]) == "too_costly"
            assert await phone.call(["de", "fr"]) == "refused"  # So `de` no longer gives way.
        link.place = "-manifest."
        assert await phone.call(["default"]) not in ("ok", None)
        link.place = None
        assert await phone.call(["default", other]) == "ok"


async def test_a_model_that_was_too_costly_to_offer_shares_no_rest(phone_in):
    cluster, app = await phone_in({"goal": 1000})
    await apps.add_de(cluster)
    low, asked = [{"model": "default"}, {"model": "de", "battery_joules": 1, "flops_per_joule": 1}], []

    async def rest(request, forward):
        asked.append(request.path)
        return web.Response(body=msgspec.json.encode(ComeBack("resting", 86_400, 86_400)))

    async with front_end(cluster.urls[0], Link("")) as url, front_end("", rest) as resting:
        assert await Library(app, [url]).call(["de"]) == "too_costly"
        assert await Library(app, [url]).call(["de", "fr"]) == "refused"  # So `de` no longer gives way.
        for _ in range(3):
            done = await app.call("turn", urls=[resting], models=low)
    assert 0 < done.next_turn_s <= 900 and asked == ["/v1/check-in"]
