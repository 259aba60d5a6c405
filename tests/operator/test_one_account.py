"""What a model has spent is one fact for every command, from the moment that it is declared."""

import asyncio
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.models import tensor_files
from layerfold.operator.coming_back import Shown
from layerfold.privacy import across_models
from layerfold.privacy.accounting import epsilon_of, rho_of
from layerfold.protocol import records
from layerfold.protocol.messages import ComeBack, Profile
from layerfold.protocol.privacy import Loss, Settlement
from layerfold.storage import connect, garbage, salvage, transactions
from tests.kit.several import overview, phone, play, private
from tests.storage.rig import until
from tests.trust.callers import model_of


def having_spent(epsilon, settings):
    return replace(settings, privacy=replace(settings.privacy, spent_at_least=epsilon))


def together(*epsilons):
    return epsilon_of(sum(rho_of(each, 1e-7) for each in epsilons), 1e-7)


async def in_all(cli):
    return (await overview(cli))["privacy"]["epsilon"]


async def stated(cluster, name):
    spent = (await cluster.operator_of(name).manifest()).privacy
    return spent.epsilon if spent else 0


@pytest.fixture
async def public(cli, start_cluster, tiny_checkpoint, tiny_settings):
    """The first model has a budget of 12, and pays nothing for an empty round. The other has spent 10."""
    real = replace(private(tiny_settings, 12), goal=5000, fleet=2_000_000)
    cli.use(cluster := await start_cluster(real, aggregator_settings={"proxy_ends_tls": True}))
    trial = replace(private(tiny_settings, 10), simulated_phones=True)
    await cluster.add_model(
        "other", tiny_checkpoint, replace(trial, privacy=replace(trial.privacy, rounds=1))
    )
    await play(cluster, "other")
    return cluster


async def test_init_says_why_its_round_invites_nobody_and_names_the_model(cli, public):
    said = await cli.text("init", "--from=other:latest", "--name=fork")
    assert "Round 1 is open" not in said and "of 10 spent" in said
    assert "`layerfold settings --set privacy.epsilon=N --name fork`" in said
    await cli.text("export", "out")
    assert "`layerfold settings --set privacy=off --name new`" in await cli.text("init", "out", "--name=new")


async def test_adopt_counts_what_was_declared_against_the_budget(cli, public):
    await cli.text("settings", "--name=default", "--set=privacy.spent_at_least=8")
    assert "over its budget" in await cli.error("adopt", "other:1", "--name=default", "--yes")


async def test_adopt_adds_to_what_was_declared_and_says_so(cli, public):
    await cli.text("settings", "--name=default", "--set=privacy.spent_at_least=4")
    assert f"epsilon {together(4, 10):.1f}" in await cli.error("adopt", "other:1", "--name=default")
    await cli.text("adopt", "other:1", "--name=default", "--yes")
    assert [await stated(public, "default"), await in_all(cli)] == pytest.approx([together(4, 10)] * 2, 1e-4)


async def test_privacy_off_and_on_forgets_no_declaration(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(private(tiny_settings, 10)))
    for change in "privacy.spent_at_least=8", "privacy=off", "privacy.epsilon=10":
        await cli.text("settings", f"--set={change}")
        assert [await in_all(cli), (await cluster.status()).privacy.epsilon] == pytest.approx([8, 8])
    await play(cluster, "default")
    assert 8.1 < await stated(cluster, "default") < 10
    assert Shown.by([await cluster.operator.manifest()], 0.0).budget.epsilon == 10
    await play(cluster, "default")
    assert (await cluster.operator.manifest()).privacy.period.first_version == 2


async def test_a_declaration_goes_with_the_weights_and_counts_once(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings, 4)))
    await cluster.add_model("old", tiny_checkpoint, having_spent(10, private(tiny_settings, 12)))
    assert "over its budget" in await cli.error("adopt", "old:0", "--name=default", "--yes")
    await cli.text("init", "--from=old:0", "--name=copy")
    assert await in_all(cli) == pytest.approx(10)
    await cli.text("export", "out", "--name=old")
    cli.use(other := await start_cluster(checkpoint=None))
    await cli.text("init", "out")
    await other.ready()
    assert await stated(other, "default") == pytest.approx(10)


async def test_an_export_that_comes_back_counts_once(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings))
    await play(cluster, "de")
    before = await in_all(cli)
    await cli.text("export", "out", "--name=de")
    await cli.text("models", "delete", "de", "--yes")
    await cli.text("init", "out", "--name=de")
    assert [await stated(cluster, "de"), await in_all(cli)] == pytest.approx([before] * 2)


async def test_a_phone_may_have_had_tokens_for_every_model(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await play(cluster, "default")
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings))
    await play(cluster, "de", allowed=["de"])
    assert await in_all(cli) == pytest.approx(together(*[await stated(cluster, "de")] * 2))


async def test_adopt_waits_until_lost_rounds_are_paid_for(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster(settings := private(tiny_settings, 12)))
    await cluster.add_model("other", tiny_checkpoint, settings)
    await play(cluster, "other")
    base, budget = (await cluster.operator.version()).manifest, settings.privacy
    loss = Loss(version=0, manifest=base, open_budget=budget, next_budget=budget)
    async with connect(cluster.storage_urls) as storage:
        seen = await storage.ledger.read(records.CONFIG)
        restored = replace(seen.required(records.CONFIG, records.Config), loss=loss, paused=True)
        assert await storage.ledger.write(transactions.configure(seen, restored))
    assert "layerfold resume" in await cli.error("adopt", "other:1", "--name=default", "--yes")
    await cli.text("resume", "--name=default", "--spent=5", "--yes")
    await cli.text("adopt", "other:1", "--name=default", "--yes")
    assert await stated(cluster, "default") >= together(5, await stated(cluster, "other"))


async def test_a_round_that_no_longer_fits_after_a_declaration_ends_and_releases_nothing(
    cli, start_cluster, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await cli.text("settings", "--set=privacy.spent_at_least=8")
    async with phone(cluster) as client:
        assert isinstance(await client.check_in(Profile(2)), ComeBack)
    assert (await model_of(cluster, 1)).manifest.privacy.epsilon == pytest.approx(8)


async def send(cluster, phones):
    for _ in range(phones):
        async with phone(cluster) as client:
            invited = await client.invitation(Profile(2))
            await client.submit(invited, dict.fromkeys(invited.private_layers, np.ones(72, np.float32)), 1)


async def test_a_round_withheld_with_enough_phones_is_not_published_as_applied(start_cluster, tiny_settings):
    await send(cluster := await start_cluster(private(tiny_settings)), 3)
    async with connect(cluster.storage_urls) as storage:  # As if those had landed just after a declaration.
        seen = await storage.ledger.read(records.CONFIG)
        config = seen.required(records.CONFIG, records.Config)
        declared = replace(config, settings=having_spent(8, config.settings), ended_round=1)
        assert await storage.ledger.write(transactions.configure(seen, declared))
    old, new = [(await model_of(cluster, version)).manifest for version in (0, 1)]
    assert new.layers == old.layers and max(one.phones for one in new.round.layers) >= new.round.quorum
    assert not any(one.applied for one in new.round.layers)


async def test_a_declaration_is_refused_rather_than_drop_receipts_and_a_raised_budget_keeps_them(
    cli, start_cluster, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await send(cluster, 3)
    assert "layerfold end-round" in await cli.error("settings", "--set=privacy.spent_at_least=8")
    assert (await cli.json("settings"))["privacy"]["spent_at_least"] == 0
    await cli.text("settings", "--set=privacy.epsilon=20", "--set=privacy.spent_at_least=8")
    async with phone(cluster) as client:  # The round opened under 8, and will pass that.
        assert (await client.invitation(Profile(2))).budget.epsilon == 20
    await send(cluster, 1)
    made = (await model_of(cluster, 1)).manifest
    assert [one.phones for one in made.round.layers if one.applied] == [4, 4]
    assert 8.1 < made.privacy.epsilon < 20


async def configured(cluster, change):
    async with connect(cluster.storage_urls) as storage:
        seen = await storage.ledger.read(records.CONFIG, records.ROUND)
        config = change(seen.required(records.CONFIG, records.Config))
        assert await storage.ledger.write(transactions.configure(seen, config))
    return seen.required(records.ROUND, records.Round), config


async def test_a_round_that_no_longer_fits_invites_nobody_and_keeps_its_receipts_for_a_raise(
    cli, start_cluster, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await send(cluster, 3)
    await configured(cluster, lambda config: replace(config, settings=having_spent(8, config.settings)))
    async with phone(cluster) as client:
        assert (await client.check_in(Profile(2))).reason == "paused"
    assert "gives up the round's 3 updates" in (await cluster.status()).waiting_for
    await cli.text("settings", "--set=privacy.epsilon=20")
    await send(cluster, 1)
    assert [one.phones for one in (await model_of(cluster, 1)).manifest.round.layers if one.applied] == [4, 4]


async def test_a_declaration_is_refused_while_a_sealed_round_may_still_be_paid_for(
    cli, start_cluster, tiny_settings
):
    """It has no receipt. It stays sealed, since the version that it reverts to cannot be read."""
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    ref = await cluster.operator.version()
    lost = records.Revert("id", 1, replace(ref, manifest=ref.manifest[:-8] + "0" * 8))
    await configured(cluster, lambda config: replace(config, ended_round=1, revert=lost))

    async def is_sealed():
        return (await cluster.status()).round.phase == "sealed"

    await until(is_sealed)
    assert "is sealed" in await cli.error("settings", "--set=privacy.spent_at_least=8")


async def test_a_loss_that_is_paid_for_costs_a_deleted_model_nothing_more(start_cluster, tiny_settings):
    await play(cluster := await start_cluster(settings := private(tiny_settings)), "default")
    loss = Loss(version=0, manifest="", open_budget=settings.budget, next_budget=settings.budget)
    paid = replace(loss, settlement=Settlement(1, 0.0, 1e-7))
    opened, config = await configured(cluster, lambda config: replace(config, loss=paid, paused=True))
    base = await cluster.operator.manifest()
    assert across_models.at_its_end(base, opened, config) == base.privacy.rho


async def test_what_leaves_too_little_is_refused_if_it_is_a_choice_and_told_if_it_is_a_fact(cli, public):
    await cli.text("settings", "--name=default", "--set=privacy.epsilon=10.1", "--set=goal=1500")
    assert "leave too little" in await cli.error("adopt", "other:1", "--name=default", "--yes")
    assert "drowns" in await cli.text("settings", "--name=default", "--set=privacy.spent_at_least=10")


async def test_resume_judges_the_budget_that_is_left_after_the_lost_rounds(cli, public):
    budget, base = (await public.status()).next_settings.budget, (await public.operator.version()).manifest
    loss = Loss(version=0, manifest=base, open_budget=budget, next_budget=budget)
    await cli.text("settings", "--name=default", "--set=goal=250")
    await configured(public, lambda config: replace(config, loss=loss, paused=True))
    assert "drowns" in await cli.error("resume", "--name=default", "--spent=10")
    await cli.text("settings", "--name=default", "--set=goal=5000")
    await cli.text("resume", "--name=default", "--spent=10")


@pytest.mark.parametrize("is_at_init", [False, True])
async def test_an_export_without_the_ledger_has_what_was_declared(
    cli, start_cluster, tiny_settings, is_at_init
):
    cli.use(cluster := await start_cluster(having_spent(6 * is_at_init, private(tiny_settings))))
    if not is_at_init:
        await cli.text("settings", "--set=privacy.spent_at_least=6")
    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v0/*published*")))
    await cli.text("export", "served", "--without-ledger")
    await play(cluster, "default")
    await cli.text("export", "bare", "--version=0", f"--disk={cluster.storage[0].data_dir}")
    for folder in "served", "bare":
        notes, _ = tensor_files.with_notes(Path(folder, "model.safetensors").read_bytes())
        assert float(notes.get(tensor_files.RHO_NOTE, 0)) == pytest.approx(rho_of(6, 1e-7))


@pytest.mark.parametrize("then", [[], ["privacy=off"]], ids=["as it is set", "once it is off"])
async def test_a_node_writes_the_declaration_that_no_disk_has(cli, start_cluster, tiny_settings, then):
    cli.use(cluster := await start_cluster(having_spent(6, private(tiny_settings))))
    for setting in then:
        await cli.text("settings", f"--set={setting}", "--yes")
        await play(cluster, "default")
    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v0/*published*")))
    for node in cluster.storage:
        await node.kill()
        for path in node.data_dir.glob("blobs/*/*-declared*"):
            path.unlink()
    await asyncio.gather(*(node.start() for node in cluster.storage))
    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/*/*-declared*")))
    await cli.text("export", "bare", "--version=0", f"--disk={cluster.storage[0].data_dir}")
    notes, _ = tensor_files.with_notes(Path("bare/model.safetensors").read_bytes())
    assert float(notes[tensor_files.RHO_NOTE]) == pytest.approx(rho_of(6, 1e-7))


async def test_a_declaration_whose_transaction_was_lost_counts_only_until_a_later_version_refutes_it(
    cli, start_cluster, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    async with connect(cluster.storage_urls) as nodes:  # What the aggregator has done, if it is killed then.
        storage = (await nodes.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
        await nodes.blobs.put(garbage.declaration(1, 0.8), storage)
    disk, found = cluster.storage[0].data_dir, []
    for version in 1, 2:  # The first may have been made before the transaction would have landed.
        await play(cluster, "default")
        await until(lambda version=version: any(disk.glob(f"blobs/v{version}/*-published*")))
        found.append(await salvage.declared_rho(salvage.Directories([disk], "")))
    assert found == [0.8, 0]
