"""A budget on a real cluster, with the real client and commands."""

import asyncio
import itertools
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client, NotPrivate
from layerfold.operator.backup import Backup
from layerfold.privacy.accounting import epsilon_of
from layerfold.protocol import tickets, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Refusal
from layerfold.storage import membership
from tests.kit.operating import let_aggregators_work, manifest_of
from tests.storage.rig import until
from tests.trust.callers import call

BUDGET = BudgetSettings(epsilon=8, rounds=10, layers=2)
SET_BUDGET = ("--set=privacy.epsilon=8", "--set=privacy.rounds=10", "--set=privacy.layers=2")


def phone_of(cluster, name, key=None, **options):
    token = tokens.sign(key or cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
    return Client(cluster.urls, token, **options)


async def invited(client):
    async with asyncio.timeout(120):
        while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
            await asyncio.sleep(0.05)
    return invitation


async def private_round(cluster, key, names):
    async def take_part(name):
        async with phone_of(cluster, name, key) as client:
            invitation = await invited(client)
            deltas = {layer: np.full(72, 0.01, np.float32) for layer in invitation.private_layers}
            receipt = await client.submit(invitation, deltas, 37)
            assert (receipt.examples, bool(receipt.blinded)) == (1, True)
            while (ref := await client.latest()).version < receipt.round:
                await asyncio.sleep(0.05)
            assert await client.receipt(invitation, receipt.digest) == receipt
            return await client.manifest(ref)

    async with asyncio.timeout(120):
        return (await asyncio.gather(*map(take_part, names)))[0]


async def blinded_digests(cluster, number):
    token = tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")
    _, receipts = await call(f"{cluster.urls[0]}/v1/receipts/{number}", "GET", token)
    return {receipt["blinded"] for receipt in receipts}


async def restored(cli, start_cluster, old, source="safe"):
    for node in old.aggregators + old.storage:
        await node.kill()
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("restore", source)
    await cluster.ready()
    return cluster


async def test_a_restore_costs_what_the_lost_rounds_did_and_training_goes_on(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    key = cluster.maker_keys["maker-0"]
    before_the_budget = (await cli.json("backup", "safe"))["index"]
    assert "epsilon" in await cli.error("settings", "--set", "privacy.rounds=10")
    assert "drowns a round of 4" in await cli.text("settings", *SET_BUDGET)
    assert "From round 2, privacy changes: epsilon 8," in await cli.text("status")
    await cli.text("end-round", "--yes")
    manifest = await private_round(cluster, key, "abcd")
    assert [layer.steps for layer in manifest.layers] == [0, 0, 1, 1]
    assert "Rounds that had, or may have had, no privacy: 1." in await cli.text("status")
    await cli.text("backup", "safe")
    await private_round(cluster, key, "efgh")
    await cli.text("end-round", "--yes")
    spent = (await cluster.status()).privacy

    cluster = await restored(cli, start_cluster, cluster, before_the_budget)
    assert "--last-version" in await cli.error("resume")
    assert (await cluster.status()).unsettled and "--last-version" in await cli.text("status")
    await cli.text("resume", "--last-version", 3, "--yes")
    after = (await private_round(cluster, key, "abcd")).privacy
    assert after.period.rho_before == pytest.approx(spent.rho) and spent.epsilon < after.epsilon < 8


async def test_a_backup_from_before_the_budget_does_not_switch_privacy_off(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    key = cluster.maker_keys["maker-0"]
    await cli.text("backup", "safe")
    cluster = await restored(cli, start_cluster, cluster)
    assert "--without-privacy" in await cli.error("resume")
    await cli.text("settings", *SET_BUDGET)
    assert "--spent" in await cli.error("resume", "--last-version", 5, "--yes")
    assert (await cluster.status()).paused
    await cli.text("resume", "--spent", 3)
    assert 3 < (await private_round(cluster, key, "abcd")).privacy.epsilon < 8


async def rescued_after_two_rounds(cli, start_cluster, tiny_settings):
    """The surviving disk knows of neither. Also gives the second round's account and blinded digests."""
    cli.use(cluster := await start_cluster(replace(tiny_settings, privacy=BUDGET), storage_nodes=3))
    key, (lagging, *lost) = cluster.maker_keys["maker-0"], cluster.storage
    async with asyncio.timeout(120):
        while not any(lagging.data_dir.glob("blobs/v0/*-published.*")):
            await asyncio.sleep(0.1)
    await lagging.kill()
    await private_round(cluster, key, "abcd")
    spent = (await private_round(cluster, key, "efgh")).privacy
    digests = await blinded_digests(cluster, 2)
    await asyncio.gather(*(node.kill() for node in lost))
    for node in lost:
        shutil.rmtree(node.data_dir)
    await asyncio.gather(*(node.start() for node in cluster.storage))
    declare = ("nodes", "declare-lost", *(node.name for node in lost))
    await cli.text(*declare)
    await until(lambda: not cluster.aggregators[0].running)  # It remembers what the ledger forgot.
    await cluster.aggregators[0].start()
    await cluster.ready()
    assert (await cluster.status()).version > 2 and "--last-version" in await cli.error("resume")
    return cluster, spent, digests


async def test_declaring_disks_lost_gives_no_budget_back(cli, start_cluster, tiny_settings):
    cluster, spent, _ = await rescued_after_two_rounds(cli, start_cluster, tiny_settings)
    await cli.text("resume", "--last-version", 2, "--yes")
    after = await private_round(cluster, cluster.maker_keys["maker-0"], "efgh")
    assert after.privacy.period.rho_before > spent.rho and after.privacy.noise_id != spent.noise_id
    assert after.version > 2
    for number in (1, 2):  # Phones have other weights under these numbers.
        with pytest.raises(Refusal, match="not published"):
            await cluster.operator.version(number)


async def test_too_low_a_last_version_repeats_no_number_noise_or_blinding(cli, start_cluster, tiny_settings):
    cluster, spent, digests = await rescued_after_two_rounds(cli, start_cluster, tiny_settings)
    await cli.text("resume", "--last-version", 0)
    again = await private_round(cluster, cluster.maker_keys["maker-0"], "efgh")
    assert again.version > 2 and again.privacy.noise_id != spent.noise_id
    anew = await blinded_digests(cluster, again.version)
    assert len({blinded[:64] for blinded in digests | anew}) == 8
    # The round's number alone would make those differ. Under the same number, only the salt would.
    [before], [after] = ({blinded[64:][:16] for blinded in each} for each in (digests, anew))
    assert before != after == again.salt


async def test_a_ledger_that_went_back_takes_up_the_versions_that_storage_nodes_hold(
    cli, start_cluster, tiny_settings, monkeypatch
):
    cli.use(
        cluster := await start_cluster(
            replace(tiny_settings, privacy=BUDGET), storage_nodes=3, ledger_nodes=3
        )
    )
    key, (lagging, *lost) = cluster.maker_keys["maker-0"], cluster.ledger_nodes
    await private_round(cluster, key, "abcd")
    await lagging.kill()
    manifests = [await private_round(cluster, key, phones) for phones in ("efgh", "ijkl", "mnop")]
    refs = [await cluster.operator.version(number) for number in (2, 3, 4)]
    await asyncio.gather(*(node.kill() for node in lost + cluster.aggregators))
    await asyncio.gather(*(node.kill() for node in cluster.storage))
    for node in cluster.storage:  # as if the loss came before any had heard of the last version
        for marker in node.data_dir.glob("blobs/v4/*-published.*"):
            marker.unlink()
    await asyncio.gather(*(node.start() for node in cluster.storage))
    for node in lost:
        shutil.rmtree(node.data_dir)
    await asyncio.gather(lagging.start(), lost[0].start())
    declare, real = ("nodes", "declare-lost", *(node.name for node in lost)), membership.declare_lost
    loop = asyncio.get_running_loop()

    async def start_the_last_too_late(*arguments):
        monkeypatch.setattr(membership, "declare_lost", real)
        await real(*arguments)
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(lost[1].start(), loop))

    monkeypatch.setattr(membership, "declare_lost", start_the_last_too_late)
    for _ in range(2):  # as if it had been cut short
        await cli.text(*declare)
    await cluster.aggregators[0].start()
    await cluster.ready()
    assert [await cluster.operator.version(number) for number in (2, 3, 4)] == refs
    assert "--last-version" in await cli.error("resume")
    await cli.text("resume", "--last-version", 4)
    assert (settled := await manifest_of(cluster)).layers == manifests[-1].layers
    after = await private_round(cluster, key, "qrst")
    assert after.version == settled.version + 1 > 6
    assert after.privacy.period.rho_before > manifests[-1].privacy.rho


async def test_a_backups_reader_learns_nothing_by_forging_tickets(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=2, privacy=BUDGET)))
    await cli.text("backup", "safe")
    ticket_key = Backup(Path("safe")).index.secrets.ticket_key
    for phone, reason in (("a", "bad_ticket"), ("b", "no_longer_known")):
        async with phone_of(cluster, phone) as client:
            invitation = await invited(client)
            receipt = await client.submit(invitation, {}, 1)
        while phone == "b" and (await cluster.operator.version()).version < 1:
            await asyncio.sleep(0.05)
        real = tickets.verify(invitation.ticket, ticket_key)
        assert (await call(f"{cluster.urls[0]}/v1/updates/{receipt.digest}", "GET", invitation.ticket))[
            0
        ] == 200
        for changes in ({"proof": ""}, {"proof": "", "layers": ()}, {"proof": "é"}, {"phone": "c"}):
            forged = tickets.issue(replace(real, **changes), ticket_key)
            for method, digest in itertools.product(("GET", "PUT"), (receipt.digest, "0" * 32)):
                _, answer = await call(f"{cluster.urls[0]}/v1/updates/{digest}", method, forged)
                assert answer["reason"] == reason


async def test_an_app_that_requires_a_budget_takes_part_in_no_looser_round(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    async with phone_of(cluster, "a") as careless, phone_of(cluster, "a", max_epsilon=8) as strict:
        saved = await invited(careless)
        with pytest.raises(NotPrivate, match="no privacy budget"):
            await invited(strict)
        with pytest.raises(NotPrivate):
            await strict.submit(saved, {0: np.ones(72, np.float32)}, 1)
        assert (await cluster.status()).round.counted == 0
        await cli.text("settings", *SET_BUDGET)
        await cli.text("end-round", "--yes")
        assert (await strict.submit(await invited(strict), {}, 1)).blinded
    for limits in ({"max_epsilon": 7.9}, {"max_epsilon": 8, "max_delta": 1e-8}):
        async with phone_of(cluster, "b", **limits) as stricter:
            with pytest.raises(NotPrivate, match="has epsilon 8 at delta 1e-07"):
                await invited(stricter)


async def test_a_year_long_period_sends_no_phone_away_for_weeks(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, privacy=BudgetSettings(epsilon=8, rounds=52_560)))
    async with phone_of(cluster, "a") as client:
        assert (await invited(client)).next_check_in_s < 4 * 86_400


async def test_status_states_what_is_spent_at_the_budgets_own_delta(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(replace(tiny_settings, privacy=replace(BUDGET, delta=1e-4))))
    await cli.text("settings", "--set", "privacy.delta=1e-10")
    await cli.text("end-round", "--yes")
    spent = (await cluster.status()).privacy
    assert spent.rho > 0 and (spent.epsilon, spent.delta) == (epsilon_of(spent.rho, 1e-10), 1e-10)


@pytest.mark.parametrize("is_private", [True, False])
async def test_a_cluster_that_phones_can_reach_trains_only_after_a_choice(
    cli, start_cluster, off_loopback, is_private
):
    cli.use(cluster := await start_cluster(checkpoint=None, aggregator_settings={"proxy_ends_tls": True}))
    assert "fleet=N" in await cli.error(*off_loopback, *SET_BUDGET)
    assert "NOT begun" in await cli.text(*off_loopback)
    await cluster.ready()
    await cli.text("settings", "--set=deadline_s=500")
    assert "drowns" in await cli.error("settings", *SET_BUDGET, "--set=fleet=100000", "--set=goal=12")
    assert "NOT begun" in await cli.error("resume") and "NOT begun" in await cli.text("status")
    async with phone_of(cluster, "a") as client:
        assert (await client.check_in(Profile(2))).reason == "paused"
        await cli.text(
            "settings", *((*SET_BUDGET, "--set=fleet=100000") if is_private else ["--set=privacy=off"])
        )
        await cli.text("resume")
        assert bool((await invited(client)).budget) == is_private
    assert (await cluster.status()).unprotected == ()


@pytest.mark.parametrize("choice", [(), SET_BUDGET])
async def test_a_trial_that_is_opened_to_phones_waits_for_a_useful_choice(
    cli, start_cluster, off_loopback, choice
):
    cli.use(cluster := await start_cluster(checkpoint=None, aggregators=2))
    assert "is open" in await cli.text(*off_loopback, *choice)
    await cluster.ready()
    async with phone_of(cluster, "a") as client:
        await client.submit(await invited(client), dict.fromkeys((2, 3), np.ones(72, np.float32)), 1)
    await (public := cluster.aggregators[1]).stop()
    public.config_path.write_text("proxy_ends_tls = true\n" + public.config_path.read_text())
    await public.start()
    await cluster.ready()
    assert "NOT begun" in await cli.error("resume")
    assert "fleet=N" in await cli.error("settings", *SET_BUDGET), "also through the one on loopback"
    await cli.text("settings", *SET_BUDGET, "--set=fleet=100000")
    await cli.text("resume")
    status = await cluster.status()
    assert (status.round.number, status.round.settings.fleet) == (2, 100000)
    assert status.unprotected == (() if choice else ((1, 1),))
    assert status.privacy.rho == 0, "a private round of one phone is withheld"


async def test_resume_outwaits_a_close_that_waits_for_a_stopped_aggregators_phones(
    cli, start_cluster, off_loopback
):
    slow = {"commit_interval_s": 0.05, "poll_s": 0.1, "flush_s": 12}
    cli.use(cluster := await start_cluster(checkpoint=None, aggregators=2, aggregator_settings=slow))
    await cli.text(*off_loopback)
    await cluster.ready()
    async with phone_of(cluster, "a") as client:
        await invited(client)
    await let_aggregators_work(cluster, 1)  # for each aggregator to hear the other's beat
    await (public := cluster.aggregators[1]).stop()
    public.config_path.write_text("proxy_ends_tls = true\n" + public.config_path.read_text())
    await public.start()
    await cluster.ready()
    await cli.text("settings", *SET_BUDGET, "--set=fleet=100000")
    await cli.text("resume")
    assert (await cluster.status()).round.number == 2


@pytest.mark.parametrize("first", [["--settings=saved.toml"], ["--set=privacy=off"]])
async def test_only_the_last_choice_before_resume_counts_and_a_saved_file_is_none(
    cli, start_cluster, off_loopback, first
):
    cli.use(cluster := await start_cluster(checkpoint=None, aggregator_settings={"proxy_ends_tls": True}))
    Path("saved.toml").write_text('privacy = "off"\ndeadline_s = 900\n')
    assert "NOT begun" in await cli.text(*off_loopback, "--settings=saved.toml")
    await cluster.ready()
    await cli.text("settings", *first)
    assert ("NOT begun" in await cli.text("status")) == (first == ["--settings=saved.toml"])
    await cli.text("settings", *SET_BUDGET, "--set=fleet=100000")
    await cli.text("resume")
    assert (await cluster.status()).round.settings.budget


@pytest.mark.parametrize("budgets", [[], ["off"], ["off", BUDGET], [BUDGET]])
async def test_a_model_takes_its_rounds_without_privacy_into_a_new_cluster(
    cli, start_cluster, tiny_settings, budgets
):
    cli.use(await start_cluster(replace(tiny_settings, privacy=[*budgets, "off"][0])))
    await cli.text("settings", *SET_BUDGET)
    for _ in budgets:
        await cli.text("end-round", "--yes")
    await cli.text("export", "out")
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("init", "out", *SET_BUDGET)
    await cluster.ready()
    await cli.text("end-round", "--yes")
    assert (await cluster.status()).unprotected == ((0, 0),) * ("off" in budgets)


async def test_a_model_takes_what_it_spent_into_a_new_cluster(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(replace(tiny_settings, privacy=BUDGET)))
    await cli.text("end-round", "--yes")
    await cli.text("export", "out")
    spent = (await cluster.status()).privacy.rho
    cli.use(cluster := await start_cluster(checkpoint=None))
    assert "counts against any budget" in await cli.text("init", "out")
    await cluster.ready()
    await cli.text("settings", *SET_BUDGET)
    for _ in range(2):
        await cli.text("end-round", "--yes")
    assert (await cluster.status()).privacy.period.rho_before == spent > 0


@pytest.mark.parametrize("at_least", [0, 0.5, 7])
async def test_saved_settings_do_not_lower_what_a_model_spent(cli, start_cluster, tiny_settings, at_least):
    cli.use(cluster := await start_cluster(replace(tiny_settings, privacy=BUDGET)))
    await cli.text("end-round", "--yes")
    await cli.text("export", "out")
    spent = (await cluster.status()).privacy.epsilon
    Path("saved.toml").write_text(await cli.text("settings", f"--set=privacy.spent_at_least={at_least}"))
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("init", "out", "--settings", "saved.toml")
    await cluster.ready()
    await cli.text("end-round", "--yes")
    before = epsilon_of((await cluster.status()).privacy.period.rho_before, BUDGET.delta)
    assert 0.5 < spent < 7 and before == pytest.approx(max(spent, at_least))


async def test_a_saved_settings_file_does_not_switch_privacy_off(cli, start_cluster):
    cli.use(await start_cluster())
    Path("saved.toml").write_text(await cli.text("settings"))
    await cli.text("settings", *SET_BUDGET)
    assert "would switch privacy off" in await cli.error("settings", "--settings", "saved.toml")
    assert (await cli.json("settings", "--settings", "saved.toml", "--set=privacy=off"))["privacy"] == "off"
