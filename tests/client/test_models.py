"""The Python client, and several models on a real cluster. tests/transcripts/ has the false answers."""

import dataclasses
import time

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client, NotPrivate
from layerfold.client.cache import Cache
from layerfold.errors import LayerfoldError
from layerfold.protocol import names, tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from tests.trust.callers import layerfold, published


@pytest.mark.parametrize(("sealed", "use_cdn"), [(False, True), (True, True), (True, False)])
async def test_a_phone_keeps_models_apart_and_follows_a_name_to_a_new_model(
    start_cluster, tiny_checkpoint, tiny_settings, tmp_path, sealed, use_cdn
):
    cluster = await start_cluster(settings := replace(tiny_settings, goal=1, quorum=1), sealed_files=sealed)
    token, seen = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p"), None
    for _ in range(2):
        model_id = (await cluster.add_model("de", tiny_checkpoint, settings)).model
        await (operator := cluster.operator_of("de")).status()
        options = {"cache_dir": tmp_path / "cache", "seen_models": seen, "use_cdn": use_cdn}
        async with Client(cluster.urls, token, **options) as phone:
            await phone.download(first := await phone.latest())
            invitation = await phone.invitation(Profile(2), {"unknown": Profile(1), "de": Profile(3)})
            assert (invitation.model, invitation.round) == ("de", 1)
            receipt = await phone.submit(invitation, {0: np.ones(72, np.float32)}, 1)
            assert (receipt.model, receipt.profile) == (model_id, Profile(3))
            await published(operator, 1)
            await operator.release(1)
            target = (await phone.release("de")).target
            assert target == await phone.latest("de") == await phone.version(1, "de")
            assert (await phone.download(target)).manifest.model == model_id
            assert await phone.latest() == first and phone.seen_version == phone.seen_release == 0
            seen = phone.seen_models
        assert (tmp_path / "cache" / first.manifest).exists()
        assert [path.name for path in tmp_path.glob("cache/models/de/*manifest*")] == [target.manifest]
        await cluster.delete_model(model_id)


@pytest.mark.parametrize("models", [["de fr"], ["a&b=c"], [*"abcdefghijklmnopq"]])
async def test_a_mistake_in_the_models_is_named_before_any_request(models):
    async with Client("http://127.0.0.1:1", "token") as phone:
        with pytest.raises(LayerfoldError, match="up to"):
            await phone.check_in(Profile(2), models)


async def test_max_epsilon_holds_across_models_and_restarts(start_cluster, tiny_checkpoint, tiny_settings):
    """Two budgets of 4 come to 5.9, and three to 7.4."""
    cluster, seen = await start_cluster(), None
    for name in "de", "fr", "it":
        await cluster.add_model(
            name, tiny_checkpoint, replace(tiny_settings, privacy=BudgetSettings(epsilon=4))
        )
        await cluster.operator_of(name).status()

    def phone_of(subject, **options):
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=subject)
        return Client(cluster.urls, token, **options)

    async def train(subject, *names):
        nonlocal seen
        async with phone_of(subject, max_epsilon=6, seen_models=seen) as phone:
            try:
                await phone.submit(invitation := await phone.invitation(Profile(2), names), {}, 1)
                return invitation.model
            finally:
                seen = phone.seen_models

    assert [await train("a", "de"), await train("b", "fr")] == ["de", "fr"]
    with pytest.raises(NotPrivate, match="own count"):
        await train("c", "it")
    assert await train("d", "it", "de") == "de"
    async with phone_of("e") as careless, phone_of("e", max_epsilon=6, seen_models=seen) as strict:
        with pytest.raises(NotPrivate, match="own count"):
            await strict.submit(await careless.invitation(Profile(2), ["it"]), {}, 1)
    assert (await cluster.operator_of("it").status()).round.counted == 0


async def test_an_id_stands_for_no_namesake(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster()
    await cluster.delete_model(old := (await cluster.add_model("de", tiny_checkpoint, tiny_settings)).model)
    new = (await cluster.add_model("de", tiny_checkpoint, tiny_settings)).model
    await cluster.operator_of("de").status()
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token) as phone:
        assert (await phone.invitation(Profile(2), [new])).base.model == new
        for call in phone.version(0, old), phone.latest(old), phone.check_in(Profile(2), [old]):
            with pytest.raises(LayerfoldError, match="not asked for"):
                await call


def test_a_time_that_was_saved_under_a_later_date_is_saved_again_within_eight_days():
    phone = Client("http://127.0.0.1:1", "token", next_check_in_at=time.time() + 365 * 86_400)
    assert phone.next_check_in_at <= time.time() + 8 * 86_400


async def test_an_invitation_stays_paid_for_since_another_client_may_use_it(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster(private := replace(tiny_settings, privacy=BudgetSettings(epsilon=4)))
    await cluster.add_model("de", tiny_checkpoint, private)
    await cluster.operator_of("de").status()
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token, max_epsilon=4.5) as phone:
        await phone.invitation(Profile(2), ["de"])
        phone.next_check_in_at = 0
        with pytest.raises(NotPrivate, match="own count"):
            await phone.invitation(Profile(2))


def test_a_turn_spares_a_cut_release_and_no_finished_one(tmp_path):
    cache, release = Cache(tmp_path), names.version_file(1, "frozen", b"whole").name
    cache.make_room({release}, "release")
    cache.write(release, memoryview(b"wh"))
    cache.make_room(set(), "turn")
    assert (tmp_path / release).exists()
    cache.finish("release")
    cache.make_room(set(), "turn")
    assert not (tmp_path / release).exists()


async def test_a_name_is_not_used_again_with_another_tokenizer(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster()
    for name, words in ("same", b"a b"), ("other", b"b a"), ("en", b"a b"):
        checkpoint = dataclasses.replace(tiny_checkpoint, assets={"vocab.txt": words})
        last = await cluster.add_model(name, checkpoint, tiny_settings)
    await cluster.delete_model(last.model)
    common = "--yes", "--config", cluster.config_path
    refused = await layerfold("init", "--name=en", "--from=other:0", *common)
    assert refused.returncode and "another tokenizer" in refused.stderr
    for words in (
        "init --name=en --from=same:0",
        "models delete en",
        "init --name=en --from=other:0 --new-tokenizer",
    ):
        done = await layerfold(*words.split(), *common)
        assert not done.returncode, done.stderr
