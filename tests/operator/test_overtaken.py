"""A command counts as given when it begins: for that model, and on the state that it then reads."""

import asyncio
import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import LayerfoldError
from layerfold.operator import models
from layerfold.operator.client import OperatorClient
from layerfold.operator.new_model import add_model
from layerfold.privacy import worth
from layerfold.protocol import commands, records, tokens
from layerfold.protocol.channels import Order
from layerfold.protocol.reasons import Refusal
from layerfold.storage import connect, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.trust import keys
from tests.kit.relay import Relay
from tests.kit.several import play


class Scene:
    """Two models, and a command line whose requests pass a relay."""

    def __init__(self, cluster, checkpoint, settings):
        self.cluster, self._model = cluster, (checkpoint, records.Config(settings=settings))
        self.relay, self._steps = Relay(cluster), []

    def of(self, name, url=None):
        return OperatorClient([url] if url else self.cluster.urls, self.cluster.operator_token, model=name)

    def after(self, path, step):
        """`step()` runs while the next answer for a path that ends so is on its way."""
        self._steps.append((path, step))

    def before_the_change(self, step):
        async def trip(send):
            await step()
            return await send()

        self.relay.on_command = trip

    async def handle(self, request):
        answer = await self.relay.handle(request)
        if self._steps and request.path.endswith(self._steps[0][0]):
            await self._steps.pop(0)[1]()
        return answer

    async def replace_de(self):
        async with connect(self.cluster.storage_urls) as storage:
            with contextlib.suppress(LayerfoldError):
                await models.delete(storage.ledger, storage.blobs, await models.find(storage.ledger, "de"))
            ref = await add_model(storage.ledger, storage.blobs, "de", *self._model)
        async with asyncio.timeout(120):
            while True:
                with contextlib.suppress(LayerfoldError):
                    return await self.of(ref.model).status(0)
                await asyncio.sleep(0.05)

    async def paused(self):
        return [(await self.of(name).status(0)).paused for name in ("default", "de")]


@pytest.fixture
async def scene(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    scene = Scene(cluster, tiny_checkpoint, tiny_settings)
    await scene.replace_de()
    async with RawTestServer(scene.handle) as server:
        scene.url = str(server.make_url("")).rstrip("/")
        cluster.config_path.write_text(cluster.config_path.read_text().replace(cluster.urls[0], scene.url))
        yield scene


async def test_a_pause_of_all_and_a_resume_of_one_keep_their_order(cli, scene):
    for late in (["resume", "--name=de"], ["resume", "--all"]):
        scene.before_the_change(scene.of(None).pause_all)
        assert "came first" in await cli.error(*late)
        assert await scene.paused() == [True, True]
    scene.before_the_change(scene.of("de").resume)
    assert "came first" in await cli.error("pause")
    assert await scene.paused() == [True, False]


async def test_commands_that_agree_or_concern_other_models_do_not_overtake(cli, scene):
    scene.before_the_change(scene.of("de").pause)
    await cli.text("pause")

    async def others():
        await scene.of("default").pause()
        await scene.of("de").change_settings({"goal": 9})

    scene.before_the_change(others)
    await cli.text("resume", "--name=de")
    assert await scene.paused() == [True, False]
    scene.before_the_change(others)
    await cli.text("pause")
    assert await scene.paused() == [True, True]


async def test_a_rival_is_noticed_between_a_stale_answer_and_the_next_try(scene):
    scene.before_the_change(lambda: scene.of("de").pin(0))
    scene.after("/resume", scene.of("de").pause)
    with pytest.raises(Refusal, match="came first"):
        await scene.of("de", scene.url).resume()
    assert await scene.paused() == [False, True]


async def test_a_resume_whose_answers_are_lost_does_not_act_again(cli, scene):
    handle, ids = scene.relay.handle, []

    async def losing(request):
        answer = await handle(request)
        if request.method == "GET":
            return answer
        ids.append(request.headers[commands.HEADER].split()[0])
        if len(ids) == 1:
            await scene.of("de").pause()
        return web.Response(status=418) if ids[-1] == ids[0] else answer

    scene.relay.handle = losing
    await cli.run("resume", "--name=de")
    assert (await scene.paused(), len(set(ids))) == ([False, True], 1)


async def test_a_command_never_reaches_a_later_model_of_its_name(cli, scene):
    scene.before_the_change(scene.replace_de)
    with pytest.raises(Refusal, match="another model has that name"):
        await scene.of("de", scene.url).pause()
    for looks_at, command in (
        ("/deletions", "retention --versions 1"),
        ("/versions/0", "revert 0 --yes"),
        ("/channel", "channel hold --maker maker-0"),
    ):
        scene.after(looks_at, scene.replace_de)
        assert "another model has that name" in await cli.error(*command.split(), "--name=de")


async def test_an_answer_counts_only_for_the_state_that_was_asked_about(cli, scene):
    await play(scene.cluster, "de")
    await (de := scene.of("de")).pin(0)
    scene.after("/deletions", lambda: de.unpin(0))
    assert "came first" in await cli.error("retention", "--versions=1", "--name=de")
    scene.after("/comparisons/0", lambda: de.release(1))
    assert "came first" in await cli.error("release", 0, "--name=de")
    token = tokens.sign(scene.cluster.maker_keys["maker-0"], "shipper", maker="maker-0")
    maker = OperatorClient(scene.cluster.urls, token, model="de")

    async def hold():
        await maker.change_channel(Order("hold", (await maker.channel()).shipping.number))

    await hold()
    scene.after("/channel", hold)
    assert "came first" in await cli.error("channel", "follow", "--maker=maker-0", "--name=de")


async def test_a_rotation_is_one_change(cli, scene):
    right, wrong = map(tokens.public_hex, (scene.cluster.maker_keys["maker-0"], Ed25519PrivateKey.generate()))

    async def mend():
        await scene.of(None).add_key("maker-0", right)
        await scene.of(None).revoke_key("maker-0", tokens.key_id(wrong))

    scene.after(wrong, mend)
    assert (await cli.json("makers", "rotate", "maker-0", wrong))["maker-0"] == [tokens.key_id(right)]


async def test_a_rotation_before_init_yields_to_a_later_one(cli, start_cluster, monkeypatch):
    cli.use(await start_cluster(checkpoint=None))
    older, later = (tokens.public_hex(Ed25519PrivateKey.generate()) for _ in range(2))
    await cli.text("makers", "add", "acme", tokens.public_hex(Ed25519PrivateKey.generate()))
    write = LedgerClient.write

    async def overtaken(ledger, change):
        monkeypatch.setattr(LedgerClient, "write", write)
        seen = await ledger.read(records.EARLY_MAKERS)
        await ledger.write(transactions.admit_early(seen, {"acme": {tokens.key_id(later): later}}))
        return await ledger.write(change)

    monkeypatch.setattr(LedgerClient, "write", overtaken)
    assert "came first" in await cli.error("makers", "rotate", "acme", older)
    assert await cli.json("makers", "list") == {"acme": [tokens.key_id(later)]}


async def test_a_refused_model_is_not_left_in_the_list(
    start_cluster, tiny_checkpoint, tiny_settings, monkeypatch
):
    cluster = await start_cluster()
    monkeypatch.setattr(worth, "refusal", lambda *_: "too little is left")
    config = records.Config(settings=tiny_settings, is_public=True)
    async with connect(cluster.storage_urls) as storage:
        with pytest.raises(LayerfoldError, match="too little"):
            await add_model(storage.ledger, storage.blobs, "de", tiny_checkpoint, config)
    assert [one.name for one in (await cluster.operator.overview()).models] == ["default"]


def test_a_file_of_two_keys_is_refused(tmp_path):
    made = [keys.create_key(tmp_path / name) for name in "ab"]
    public, private = list(map(keys.public_pem, made)), [(tmp_path / name).read_bytes() for name in "ab"]
    for pems, read in ((public, lambda path: keys.load_public_key(str(path))), (private, keys.load_key)):
        (tmp_path / "both").write_bytes(b"".join(pems))
        with pytest.raises(LayerfoldError, match="holds 2 keys"):
            read(tmp_path / "both")
        (tmp_path / "pair").write_bytes(public[0] + private[0] if pems is public else private[0] + public[0])
        read(tmp_path / "pair")
