"""What the client makes of answers that are spoiled, forged, late or about something else."""

import asyncio
from pathlib import Path

import msgspec
import numpy as np
import pytest
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from layerfold import storage
from layerfold.client import Client, Timeouts
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import rekey
from layerfold.operator.client import OperatorClient
from layerfold.protocol import keyring, tokens
from layerfold.protocol.messages import Profile, ServerInfo
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.receipts import statement
from layerfold.trust.authority import Authority
from tests.client.fake_aggregator import MANIFEST_KEY, answer, refuse, signed_receipt
from tests.kit.fake_updates import ROOT, ROOT_KEY, deltas_for
from tests.support.python_tls import server_context
from tests.trust.callers import call

BODY = b"an update"
DIGEST = xxh3_128_hexdigest(BODY)
BRIEF = Timeouts(call_patience_s=0.5, transfer_patience_s=0.5)


def info(number=1, key=MANIFEST_KEY, root=ROOT, **more):
    return ServerInfo(1, key, keyring.sign(keyring.Keyring(number=number, manifest_key=key, **more), root))


def answering(path, make):
    async def hook(request, handler):
        if not request.path.startswith(path):
            return await handler(request)
        await request.read()
        return make(request)

    return hook


@pytest.mark.parametrize(
    "receipt",
    [
        replace(signed_receipt(DIGEST), signature="00" * 64),
        replace(signed_receipt(DIGEST), signature=""),
        replace(signed_receipt(DIGEST), examples=2),
        signed_receipt("0" * 32),
        replace(signed_receipt("0" * 32, round_number=1, blinded="b"), digest=DIGEST),
    ],
    ids=["forged", "unsigned", "altered", "of other bytes", "of an earlier private round"],
)
async def test_only_a_receipt_that_is_signed_for_this_update_is_returned(fake, receipt):
    fake.hook = answering("/v1/updates/", lambda _: answer(receipt))
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY) as client:
        for ask, argument in ((client.upload, BODY), (client.receipt, DIGEST)):
            with pytest.raises(LayerfoldError, match="receipt") as raised:
                await ask(fake.invitation(), argument)
            assert not isinstance(raised.value, Refusal)


@pytest.mark.parametrize("pins", [{"root_key": ROOT_KEY}, {}])
async def test_a_replaced_key_signs_the_receipts_of_its_own_rounds_only(fake, pins):
    for last_round in (2, 1):
        fake.info = info(2, "ab" * 32, earlier_keys=(keyring.EarlierKey(MANIFEST_KEY, last_round),))
        async with Client(fake.url, "token", **pins) as client:
            if last_round == 2:
                assert await client.upload(fake.invitation(), BODY) == signed_receipt(DIGEST)
            else:
                with pytest.raises(LayerfoldError, match="receipt is not signed"):
                    await client.upload(fake.invitation(), BODY)


async def test_a_redirect_is_not_followed_without_the_credential(serve):
    front, behind = await serve(), await serve()
    front.hook = answering(
        "/v1/", lambda request: web.Response(status=307, headers={"Location": behind.url + request.path})
    )
    behind.hook = answering("/v1/", lambda _: refuse(Reason.BAD_TOKEN))
    async with Client(front.url, "token", manifest_key=MANIFEST_KEY) as client:
        for asking in (client.upload("ticket", BODY), client.receipt("ticket", DIGEST), client.latest()):
            with pytest.raises(Unavailable, match="redirect"):
                await asking
    assert not behind.requests


@pytest.mark.parametrize("reason", [Reason.BAD_TICKET, Reason.CONFLICT])
async def test_the_refusal_of_a_spoiled_request_is_not_the_updates(fake, reason):
    fake.receipts[DIGEST], fake.faults["headers"] = signed_receipt(DIGEST), [reason]
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY) as client:
        assert await client.upload("ticket", BODY) == signed_receipt(DIGEST)
        fake.hook = answering("/v1/updates/", lambda _: refuse(reason))
        with pytest.raises(Refusal, match=reason.value):
            await client.upload("ticket", BODY)


async def test_another_clusters_refusal_is_not_the_updates(serve, in_order):
    foreign, ours = await serve(), await serve()
    foreign.info, ours.info = info(root=Ed25519PrivateKey.generate()), info()
    foreign.hook = answering("/v1/updates/", lambda _: refuse(Reason.BAD_TICKET))
    async with Client([foreign.url, ours.url], "token", root_key=ROOT_KEY) as client:
        assert await client.upload("ticket", BODY) == signed_receipt(DIGEST)


async def test_a_server_with_another_certificate_and_keyring_is_left(serve, tmp_path, in_order):
    fakes = []
    for name, root in (("foreign", Ed25519PrivateKey.generate()), ("ours", ROOT)):
        authority = Authority.open_or_create(tmp_path / name)
        fakes.append(await serve(server_context(authority.issue(name, ["127.0.0.1"], for_phones=True))))
        fakes[-1].info = info(root=root, authorities=Path(authority.ca).read_text())
    async with Client([each.url for each in fakes], "token", root_key=ROOT_KEY) as client:
        assert await client.latest() == fakes[1].ref


@pytest.mark.parametrize(
    ("said", "raised"),
    [(Reason.NO_LONGER_KNOWN, Refusal), (Reason.STALE, Refusal), (Reason.CONFLICT, Unavailable)],
)
async def test_submit_asks_the_uploads_route_when_its_base_is_gone(fake, said, raised):
    del fake.files[fake.ref.manifest]
    fake.hook = answering("/v1/updates/", lambda _: refuse(said))
    async with Client(fake.url, "token") as client:
        with pytest.raises(raised, match=said.value if raised is Refusal else "counted this phone"):
            await client.submit(fake.invitation(), deltas_for(fake), 1)


async def test_submit_finds_its_receipt_though_the_bases_key_was_replaced(fake):
    fake.info = info()
    async with Client(fake.url, "token", root_key=ROOT_KEY) as client:
        receipt = await client.submit(fake.invitation(), deltas_for(fake), 1)
    fake.info = info(2, "ab" * 32, earlier_keys=(keyring.EarlierKey(MANIFEST_KEY, 2),))
    fake.hook, sent_bytes = answering("/v1/versions/", lambda _: refuse(Reason.BAD_TOKEN)), fake.body_bytes
    async with Client(fake.url, "token", root_key=ROOT_KEY) as client:
        assert await client.submit(fake.invitation(), deltas_for(fake), 1) == receipt
        with pytest.raises(LayerfoldError, match="manifest is not signed"):
            await client.submit(fake.invitation(), deltas_for(fake), 2)
    assert fake.body_bytes == sent_bytes


@pytest.mark.parametrize("saved_by", ["this release", "an earlier one"])
async def test_a_keyring_with_a_false_label_is_kept_over_a_restart(fake, saved_by):
    mislabelled = replace(info(2).keyring, root_key="0" * 64)
    fake.info = replace(info(2), keyring=mislabelled)
    async with Client(fake.url, "token", root_key=ROOT_KEY) as client:
        await client.manifest(fake.ref)
    saved = client.keyring if saved_by == "this release" else msgspec.json.encode(mislabelled).decode()
    assert Client(fake.url, "token", root_key=ROOT_KEY, keyring=saved).keyring == client.keyring
    assert Client(fake.url, "token", root_key=MANIFEST_KEY, keyring=saved).keyring is None


async def test_a_slow_release_does_not_follow_a_newer_one(fake):
    is_held, may_go = asyncio.Event(), asyncio.Event()

    async def hold_once(request, handler):
        if request.path == "/v1/info" and not is_held.is_set():
            is_held.set()
            await may_go.wait()
        return await handler(request)

    fake.hook = hold_once
    async with Client(fake.url, "token") as client:
        slow = asyncio.create_task(client.release())
        await is_held.wait()
        fake.release_number = 2
        assert (await client.release()).number == 2
        may_go.set()
        assert (await slow).number == 2


async def test_a_token_may_be_renewed_under_a_call(fake):
    async def renew(request, handler):
        client.token = "renewed\n"
        return await handler(request)

    fake.hook = renew
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY) as client:
        assert (await client.release()).number == 1
        assert await client.latest() == fake.ref


async def test_a_version_number_counts_only_once_it_is_signed(fake):
    sound = fake.ref
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY, timeouts=BRIEF) as client:
        fake.ref = replace(sound, version=9)
        for asking in (client.check_in(Profile(1)), client.latest(), client.version(9)):
            with pytest.raises(LayerfoldError, match="came with the manifest of version 1"):
                await asking
        assert (client.seen_version, client.next_check_in_at) == (0, 0)
        fake.ref = sound
        with pytest.raises(LayerfoldError, match="version 1 came in place of 0"):
            await client.version(0)
        await client.check_in(Profile(1))
        assert client.seen_version == 1


async def test_a_call_waits_only_once_for_a_manifest_that_no_server_has(serve):
    fakes = [await serve() for _ in range(3)]
    for fake in fakes:
        fake.hook = answering("/v1/files/", lambda _: refuse(Reason.OVERLOADED))
    timeouts = Timeouts(call_patience_s=0.3, answer_s=3)
    async with Client([fake.url for fake in fakes], "token", timeouts=timeouts) as client:
        with pytest.raises(Unavailable, match="manifest"):
            await client.check_in(Profile(1))
    assert sum("/v1/check-in" in str(request) for fake in fakes for request in fake.requests) == 1


async def test_an_invitation_is_for_the_round_after_its_base(fake):
    old = fake.ref
    fake.publish(2)
    fake.hook = answering("/v1/check-in", lambda _: answer(replace(fake.invitation(), base=old, round=2)))
    async with Client(fake.url, "token") as client:
        with pytest.raises(LayerfoldError, match="not for the round after 1"):
            await client.check_in(Profile(1))


async def test_a_failed_download_leaves_its_task_uncancelled(fake):
    del fake.files[fake.layers[1][0].float32.name]
    fake.faults["bundle"] = ["absent"]
    async with Client(fake.url, "token") as client:
        with pytest.raises(Refusal, match="not_found"):
            await client.download(fake.ref)
    assert not asyncio.current_task().cancelling()


async def test_an_upload_starts_again_if_its_rest_never_reaches_its_start(fake):
    async def balanced(request, handler):
        if request.method == "GET" and request.path.startswith("/v1/updates/"):
            return refuse(Reason.NOT_RECEIVED, {"Upload-Offset": "3"})
        if request.headers.get("Upload-Offset", "0") != "0":
            return refuse(Reason.OFFSET_MISMATCH)
        return await handler(request)

    fake.hook, fake.faults["headers"] = balanced, [Reason.UNAVAILABLE]
    async with Client(fake.url, "token", timeouts=Timeouts(transfer_patience_s=5)) as client:
        assert await client.upload("ticket", BODY) == signed_receipt(DIGEST)


async def test_a_phone_that_pins_a_new_key_gets_the_receipt_that_the_old_one_signs(
    start_cluster, tiny_settings
):
    cluster = await start_cluster(tiny_settings)
    async with storage.connect(cluster.storage_urls) as nodes:
        await rekey.endorse(nodes.ledger, ROOT, "", new_keys=True)
    key = (await call(f"{cluster.urls[0]}/v1/info"))[1]["manifest_key"]
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token, manifest_key=key) as client:
        receipt = await client.submit(await client.invitation(Profile(2)), {1: np.ones(72, "f4")}, 1)
    assert not keyring.is_signed(key, receipt.signature, statement(receipt).encode())


async def test_a_pinned_phone_takes_no_earlier_key_that_its_own_has_not_signed(fake):
    fake.info = info(2, ROOT_KEY, earlier_keys=(keyring.EarlierKey(MANIFEST_KEY, 2),))
    async with Client(fake.url, "token", manifest_key=ROOT_KEY) as client:
        with pytest.raises(LayerfoldError, match="receipt is not signed"):
            await client.upload(fake.invitation(), BODY)


async def test_an_operators_call_follows_no_redirect(serve):
    front, behind = await serve(), await serve()
    front.hook = answering("/", lambda _: web.Response(status=307, headers={"Location": behind.url}))
    behind.hook = answering("/", lambda _: refuse(Reason.BAD_TOKEN))
    with pytest.raises(Unavailable, match="redirect"):
        await OperatorClient([front.url], "token").status()


async def test_an_invitation_outlasts_a_busy_manifest_and_a_small_call_does_not(fake):
    check_ins, refusals = [], []

    async def busy(request, handler):
        check_ins.extend([request] if request.path == "/v1/check-in" else [])
        if request.path.startswith("/v1/files/") and (not check_ins or len(refusals) < 3):
            refusals.extend(check_ins[:1])
            return refuse(Reason.OVERLOADED)
        return await handler(request)

    fake.hook = busy
    async with Client(fake.url, "token", timeouts=Timeouts(call_patience_s=0, answer_s=0.5)) as client:
        with pytest.raises(Unavailable):
            await client.latest()
    async with Client(fake.url, "token", timeouts=Timeouts(call_patience_s=0)) as client:
        assert (await client.check_in(Profile(1))).base == fake.ref
    assert len(check_ins) == 1
