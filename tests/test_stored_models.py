"""Every release opens the clusters of several models that earlier ones stored, and what their apps saved."""

import json
import shutil

import msgspec
import pytest

from layerfold.client import Client, NotMasked, NotPrivate, used_text
from layerfold.operator.backup import Backup
from layerfold.operator.restore import restore
from layerfold.protocol import names, records, sealed_files, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import ComparisonResult
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect
from tests.aggregator.phones import Phones, until
from tests.kit.apps import App
from tests.kit.native import needs_library
from tests.kit.stored_clusters import (
    ABOVE,
    OF_SEVERAL_MODELS,
    USED_TOKENS,
    app_of,
    check_receipts,
    extract,
    masked_turn,
    opened,
    publish,
)

since_0_6_0 = pytest.mark.parametrize(
    "stored", [name for name in OF_SEVERAL_MODELS if name != "models-0.5.0.tar.xz"], indirect=True
)


@pytest.fixture(params=OF_SEVERAL_MODELS)
def stored(request, tmp_path):
    return extract(request.param, tmp_path)


async def check_the_kit(operator, model):
    assert (await operator.status()).kit == model["kit"]
    assert names.matches(model["kit"], await operator.file(model["kit"], model["latest"].get("model", "")))


async def check_a_sealed_file(cluster, name, sealed):
    """A CDN may still hold it."""

    async def served():
        answer = await Phones(cluster, None).ask("GET", f"/v1/sealed/{sealed_files.hidden(name)}")
        return answer.status == 200 and answer.body

    assert await until(served) == sealed and names.matches(name, sealed_files.cipher(name).update(sealed))


async def check_the_verdict(cluster, stored):
    due = msgspec.convert(stored["verdict"], ComparisonResult)
    assert await cluster.operator_of("judged").comparisons(1) == [due] and due.verdict == "worse"


def outcome(manifest):
    """Holders draw their noise anew after a restart, so only then do the totals differ."""
    is_exact = not (manifest.privacy and manifest.round.layers[0].opened)
    return manifest.privacy and manifest.privacy.rounds, [
        (layer.applied, layer.phones, layer.opened, layer.weight, is_exact and layer.total_hash)
        for layer in manifest.round.layers
    ]


async def test_each_model_keeps_its_past_and_publishes_the_round_that_its_release_did(stored, tmp_path):
    async with opened(tmp_path, sealed_files=True) as cluster:
        first = stored["models"]["default"]["latest"]["manifest"]
        await check_a_sealed_file(cluster, first, (tmp_path / "sealed").read_bytes())
        for name, model in stored["models"].items():
            await check_receipts(cluster, model["updates"])
            await check_the_kit(operator := cluster.operator_of(name), model)
            assert (await operator.version()).manifest == model["latest"]["manifest"]
            manifest, due = await publish(operator, 2), decode_manifest(json.dumps(model["finished"]))
            assert outcome(manifest) == outcome(due) and all(layer.applied for layer in due.round.layers)
            assert not due.privacy or manifest.privacy.rho == pytest.approx(due.privacy.rho)

        for maker, due in ("maker-0", (1, False)), ("maker-1", (0, True)):
            async with app_of(cluster, "p", stored["root_key"], maker=maker) as app:
                release = await app.release()
            assert (release.target.version, bool(release.int8_signature)) == due

        await cluster.operator_of("private").resume()
        async with app_of(cluster, "p", stored["root_key"], tmp_path / "python") as app:
            assert {"version": 1, "release": 1} in json.loads(app.seen_models)["marks"].values()
            assert (await app.download((await app.release("noised")).target)).manifest.version == 1
            with pytest.raises(NotPrivate, match="own count"):  # Its saved turn leaves too little.
                await app.submit(await app.invitation(Profile(2), ["private"]), {}, 1)


async def test_a_saved_masked_update_is_sent_and_noted_whatever_its_terms_format(stored, tmp_path):
    """It is the library's, since that saved its invitation too."""
    notes = json.loads((tmp_path / "native/notes").read_text().partition("\n")[2])
    invitation = msgspec.json.decode(notes["models"]["noised"]["invitation"], type=Invitation)
    body = (tmp_path / "native/models/noised/body").read_bytes()
    (folder := tmp_path / "new").mkdir()
    async with opened(tmp_path) as cluster, app_of(cluster, "native", stored["root_key"], folder) as app:
        assert names.matches((await app.upload(invitation, body)).digest, body)
        assert invitation.terms.partition(".")[2] in (folder / "turns").read_text()
        served = await cluster.operator_of("noised").file(invitation.terms, invitation.base.model)
        if json.loads(bytes(served))["format"] == 1:
            with pytest.raises(NotMasked, match="format 1"):
                await app.encode(invitation, {}, 1)


async def test_a_stored_backup_brings_back_every_model(stored, start_cluster, tmp_path):
    cluster, backup = await start_cluster(checkpoint=None), Backup(tmp_path / "backup")
    async with connect(cluster.storage_urls) as storage:
        await restore(storage.ledger, storage.blobs, backup, cluster.operator_key, above=ABOVE)
        config = (await storage.ledger.read(records.CONFIG)).required(records.CONFIG, records.Config)
    await cluster.ready()
    for name, model in stored["models"].items():
        await check_the_kit(operator := cluster.operator_of(name), model)
        assert (await operator.version(1)).manifest == model["latest"]["manifest"]
        old, new, status = await operator.manifest(1), await operator.manifest(), await operator.status()
        assert new.layers == old.layers and (not old.privacy or new.privacy.rho == old.privacy.rho)
        assert bool(status.next_settings.masking) == (name in ("masked", "noised"))
        assert bool(status.next_settings.budget) == (name in ("private", "noised"))
        if not old.privacy:  # Those are found by the seal key, which this cluster does not share.
            await check_receipts(cluster, [one for one in model["updates"] if one["receipt"]["round"] == 1])
    assert list((await cluster.status()).held) == ["maker-1"]
    if "verdict" in stored:
        await check_the_verdict(cluster, stored)
        assert config.bound_keys == tuple(config.makers["maker-1"]) != ()


@since_0_6_0
async def test_a_verdict_a_bound_key_and_an_apps_used_text_are_kept(stored, tmp_path):
    async def latest(maker, named=""):
        token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject="p", cluster=named)
        async with Client(cluster.urls, token) as phone:
            return (await phone.latest()).version

    async with opened(tmp_path) as cluster:
        await check_the_verdict(cluster, stored)
        await cluster.operator_of("masked").resume()
        async with app_of(cluster, "masked-1-0", stored["root_key"]) as app:
            app.masking.turns_file, new = tmp_path / "marks/turns", USED_TOKENS[::-2]
            invitation = await app.invitation(Profile(2), ["masked"])
            assert used_text.unused(app.masking, invitation, [USED_TOKENS, new]) == [new]
    async with opened(tmp_path, is_public=True) as cluster:
        assert await latest("maker-0") == await latest("maker-1", await cluster.operator.cluster_id()) == 1
        with pytest.raises(Refusal, match='needs the claim "cluster"'):
            await latest("maker-1")


@needs_library
@since_0_6_0
async def test_the_library_reads_its_stored_marks_of_used_text(stored, tmp_path):
    async with opened(tmp_path) as cluster:
        await cluster.operator_of("masked").resume()
        # Marks that it could not read would bar the new text too.
        for text, status in (USED_TOKENS, "no_text"), (USED_TOKENS[::-1], "ok"):
            (phone := await App.of(cluster, tmp_path, name=status)).folder.mkdir()
            shutil.copy(tmp_path / "marks/used", phone.folder)
            assert (await masked_turn(phone, text)).status == status
