"""Curves and comparisons, as phones, an operator and a maker see them."""

import asyncio
import io

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.operator.score_report import doubt
from layerfold.protocol import records, scored, tokens
from layerfold.protocol.messages import Profile, VersionRef
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import (
    BASE,
    Comparison,
    ComparisonResult,
    Estimate,
    Figures,
    Score,
    WordFigures,
)
from layerfold.protocol.shipping import Audience, Shipping, Trial
from layerfold.storage import connect, paging
from layerfold.storage.interfaces import Transaction
from tests.aggregator.phones import until

MAKERS = ("maker-0", "maker-1", "maker-2")


async def play(cluster, words=lambda version, index: ()):
    """Three phones of each maker. Each version adds 0.1 to the loss, but maker-2 claims the opposite."""

    async def phone(maker, index):
        def scorer(model):
            version = model.manifest.version
            loss = 3 + index + version * (-0.1 if maker == "maker-2" else 0.1)
            return Score(loss, 0.2, 0.4, *words(version, index))

        token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=f"p{index}")
        async with Client(cluster.urls, token) as client:
            invitation = await client.invitation(Profile(2))
            report = {BASE: scorer(await client.download(invitation))} | await compare(
                client, invitation, scorer
            )
            await client.submit(invitation, {0: np.full(72, 0.01, np.float32)}, 1, report)
            return invitation

    invitations = await asyncio.gather(*(phone(maker, index) for maker in MAKERS for index in range(3)))

    async def is_published():
        return (await cluster.operator.version()).version == invitations[0].round

    await until(is_published)
    return sum(each.compare is not None for each in invitations)


async def test_word_accuracy_can_be_the_test(cli, start_cluster, tiny_settings):
    """Version 1 has the worse loss for two makers, the same Word 1, and the better Word 3."""

    def words(version, index):
        return 0.2 + version * (index - 1) / 100, 0.3 + version / 10

    async def compared():
        await cli.text("compare", "trial", "--phones", 3)
        await play(cluster, words)
        return await cli.text("compare")

    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=9)))
    await play(cluster)
    await cli.text("release", 0)
    await cli.text("release", 1, "--share", "5%")
    for command in ["promote"], ["release", 1]:
        assert "Version 1 has not been compared with the release" in await cli.error(*command)
    await cli.text("settings", "--set", "judge_by=word1")
    assert "not clearly better or worse than version 0 by Word 1" in await compared()
    assert "by Word 1" in await cli.error("promote")
    await cli.text("settings", "--set", "judge_by=word3")
    assert "better than version 0 by Word 3: better for 3 of 3" in await compared()
    assert (await cli.json("figures", "--maker", "maker-0"))["comparison"]["verdict"] == "better"
    await cli.text("settings", "--set", "judge_by=loss")
    assert "By the loss, version 1 is worse for maker-0, maker-1." in await cli.error("promote")
    await cli.text("settings", "--set", "judge_by=word3")
    assert "is version 1" in await cli.text("promote")
    assert "by Word 3" in await cli.error("release", 0)


def test_what_a_verdict_by_words_does_without_them_and_after_one_by_the_loss():
    release, trial = VersionRef(1, "one", ""), VersionRef(2, "two", "")
    shipping, none = Shipping(target=release, trial=Trial(trial, Audience(share=0.1))), Estimate(0, 0.1)

    def asked(judged_by, verdict, loss, word3=None):
        figures = Figures(9, Estimate(loss, 0.1), none, none, word3 and WordFigures(9, none, word3))
        result = ComparisonResult(
            Comparison(3, trial, release, 9, "average", judge_by=judged_by), verdict, {"acme": figures}
        )
        return [doubt([result], shipping, 2, to_everyone, by="word3") or "" for to_everyone in (False, True)]

    wider, everyone = asked("loss", "better", -1, none)
    assert not wider and "not been compared by Word 3" in everyone
    assert all(
        "By Word 3, version 2 is worse" in each for each in asked("loss", "better", -1, Estimate(-0.2, 0.1))
    )
    assert all("Too few phones of acme scored words" in each for each in asked("word3", "unclear", 1))
    assert list(map(bool, asked("word3", "unclear", -1))) == [False, True]
    assert all("Masks hide" in each for each in asked("word3", "unclear", -1, Estimate(-0.01, 1)))


async def test_phones_compare_a_trial_with_the_release(cli, start_cluster, tiny_settings, monkeypatch):
    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=9)))
    assert "No recent round had scores" in await cli.text("scores")
    assert "no comparison" in await cli.error("compare")
    assert await play(cluster) == 0
    assert "no release" in await cli.error("compare", 1)
    assert "name two" in await cli.error("compare", "latest", "--against", 1)
    assert "not published" in await cli.error("compare", 7, "--against", 1)
    await cli.text("release", 0)
    await cli.text("release", 1, "--share", "5%")
    assert "in round 2" in await cli.text("compare", "trial", "--phones", 2)
    assert await play(cluster) == 6
    assert await play(cluster) == 0

    assert "worse than version 0: better for 1 of 3 makers, and worse for 2" in await cli.text("compare")
    assert [round(each["median"]["loss"], 3) for each in await cli.json("scores")] == [4, 4.1, 4.2]
    assert "4.1000 +/- 2.4843" in await cli.text("scores", "--maker", "maker-1")
    own = await cli.json("figures", "--maker", "maker-2")
    assert [each["on_phones"] and each["on_phones"]["phones"] for each in own["history"]] == [3, 3, 3, None]
    assert (own["comparison"]["verdict"], list(own["comparison"]["makers"])) == ("better", ["maker-2"])
    assert "3.8000 +/- " in await cli.text("figures", "--maker", "maker-2")

    terminal = io.StringIO("n\n")
    terminal.isatty = lambda: True
    monkeypatch.setattr("sys.stdin", terminal)
    assert "nothing was changed" in await cli.error("promote")

    monkeypatch.setattr("sys.stdin", io.StringIO())
    for command in (["promote"], ["release", 1], ["release", 1, "--share", "99%"]):
        assert "worse for 2. To go ahead, pass --yes" in await cli.error(*command)
    judged = await cluster.operator.shipping()
    assert (judged.target.version, judged.trial.audience.share) == (0, 0.05)

    await cli.text("release", 1, "--share", "6%", "--yes")
    with pytest.raises(Refusal, match="look again"):
        await cluster.operator.promote(judged.number)
    assert "is version 1" in await cli.text("promote", "--yes")


@pytest.fixture
async def worse_trial(cli, start_cluster, tiny_settings):
    """Round 2 has found version 1, which is on trial, worse than the release."""
    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=9)))
    await play(cluster)
    for command in (["release", 0], ["release", 1, "--share", "5%"], ["compare", "trial"]):
        await cli.text(*command)
    await play(cluster)
    return cluster


async def test_a_verdict_and_a_point_outlast_other_comparisons_retention_and_a_restore(
    cli, worse_trial, start_cluster
):
    cluster = worse_trial
    await play(cluster)
    for command in (
        ["compare", 3],
        ["end-round", "--yes"],
        ["compare", 1],
        ["end-round", "--yes"],
        ["end-round", "--yes"],
        ["end-round", "--yes"],
    ):
        await cli.text(*command)
    await cli.text("pin", 2)
    await cli.text("retention", "--versions", 1, "--receipt-days", 0, "--yes")

    async def is_pruned():
        return 6 not in [each.version for each in (await cluster.status()).history]

    await until(is_pruned)
    assert [each["version"] for each in await cli.json("scores")] == [0, 1, 2]
    await cli.text("unpin", 2, "--yes")
    assert "worse for 2" in await cli.error("release", 1, "--share", "99%")

    await cli.text("backup", "kept", "--versions", 1)
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "kept")
    await restored.ready()
    assert "worse for 2" in await cli.error("release", 1)
    assert "better for 1 of 3" in await cli.error("release", 0)
    await cli.text("release", 0, "--yes")
    assert (await restored.status()).baseline.scores.version == 0


async def test_the_last_verdict_outlasts_retention_and_a_restore(cli, worse_trial, start_cluster):
    for command in (
        ["end-round", "--yes"],
        ["end-round", "--yes"],
        ["retention", "--versions=1", "--receipt-days=0", "--yes"],
    ):
        await cli.text(*command)

    async def is_pruned():
        return 3 not in [each.version for each in (await worse_trial.status()).history]

    await until(is_pruned)
    assert "worse for 2" in await cli.error("promote")
    await cli.text("backup", "kept")
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "kept")
    await restored.ready()
    await cli.text("release", 0, "--yes")
    assert "worse for 2" in await cli.error("release", 1)


async def test_a_verdict_that_cannot_be_read_is_not_taken_for_none(cli, worse_trial):
    [file] = worse_trial.storage[0].data_dir.rglob("v2-scores.*")
    file.unlink()
    assert "the result cannot be read. To go ahead" in await cli.error("promote")
    assert "a rise in their loss would not show" in await cli.text("status")


async def test_a_verdict_follows_the_weights_to_a_new_number(cli, worse_trial, start_cluster):
    number = (await cli.json("revert", 1, "--yes"))["version"]
    assert f"Version {number} is worse than version 0" in await cli.error("release", number)
    await cli.text("backup", "kept")
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "kept")
    await restored.ready()
    number = (await restored.operator.version()).version
    assert f"Version {number} is worse than version 0" in await cli.error("release", number)


async def test_a_comparison_that_another_replaced_does_not_take_its_result(cli, worse_trial):
    await cli.text("pause")
    await cli.text("compare", 2)
    async with connect(worse_trial.storage_urls) as storage:
        # A rescue files one that is still waiting, and another may then take its round.
        seen = await storage.ledger.read(key := records.version_key(1))
        entry = seen.required(key, records.VersionEntry)
        [asked] = entry.comparisons
        newer, key = await worse_trial.operator.version(2), records.version_key(2)
        other = replace(entry, ref=newer, first_version=2, comparisons=(replace(asked, candidate=newer),))
        await storage.ledger.write(Transaction("operate", {}, {key: msgspec.json.encode(other)}))
    results = await worse_trial.operator.comparisons(2)
    assert [one.unreadable for one in results if one.comparison.round == asked.round] == [True]


@pytest.mark.parametrize("how", ["release as candidate", "revert first", "empty round"])
async def test_weights_that_were_found_worse_are_questioned_under_any_number(
    cli, start_cluster, tiny_settings, how
):
    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=9)))
    await play(cluster)
    await cli.text("release", 0)
    if how == "revert first":
        number = (await cli.json("revert", 1, "--yes"))["version"]
    await cli.text("compare", *((0, "--against", 1) if how == "release as candidate" else (1,)))
    await play(cluster)
    if how != "revert first":
        number = (await cli.json("revert", 1, "--yes"))["version"]
    if how == "empty round":
        await cli.text("end-round", "--yes")
        number += 1
    assert "pass --yes" in await cli.error("release", 1)
    assert "pass --yes" in await cli.error("release", number)
    await cli.text("end-round", "--yes")
    await cli.text("pin", number)
    for command in (
        ["end-round", "--yes"],
        ["end-round", "--yes"],
        ["retention", "--versions=1", "--receipt-days=0", "--yes"],
    ):
        await cli.text(*command)

    async def is_pruned():
        async with connect(cluster.storage_urls) as storage:
            entry = (await paging.version_entries(storage.ledger)).get(1)
        return not (entry and entry.has_weights)

    await until(is_pruned)
    assert "pass --yes" in await cli.error("release", number)
    await cli.text("backup", "kept")
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "kept")
    await restored.ready()
    assert "of 3 makers" in await cli.error("release", number)


async def test_a_verdict_follows_weights_that_an_earlier_release_renumbered(cli, worse_trial):
    number = (await cli.json("revert", 1, "--yes"))["version"]
    async with connect(worse_trial.storage_urls) as storage:
        entries = await paging.version_entries(storage.ledger)
        old = {
            records.version_key(v): msgspec.json.encode(replace(e, first_version=None))
            for v, e in entries.items()
        }
        await storage.ledger.write(Transaction("operate", {}, old))
    assert "worse for 2" in await cli.error("release", number)


async def test_a_verdict_that_an_earlier_release_forgot_is_found_in_its_round(cli, worse_trial):
    for command in (["compare", 2], ["end-round", "--yes"]):
        await cli.text(*command)
    await asyncio.gather(*(node.stop() for node in worse_trial.aggregators))
    async with connect(worse_trial.storage_urls) as storage:
        old = {
            records.version_key(v): msgspec.json.encode(replace(e, first_version=None, comparisons=()))
            for v, e in (await paging.version_entries(storage.ledger)).items()
        }
        await storage.ledger.write(Transaction("operate", {}, old))
    await asyncio.gather(*(node.start() for node in worse_trial.aggregators))
    await until(lambda: worse_trial.operator.comparisons(1))
    assert "worse for 2" in await cli.error("promote")
    async with connect(worse_trial.storage_urls) as storage:  # As before the leader's search.
        await storage.ledger.write(Transaction("operate", {}, old, [records.SEARCHED]))
    assert "worse for 2" in await cli.error("promote")


async def test_comparisons_with_no_result_push_out_no_verdict_and_do_not_pile_up(cli, worse_trial):
    for _ in range(9):
        await cli.text("compare", 1)
        await cli.text("end-round", "--yes")
    assert "worse for 2" in await cli.error("release", 1, "--share", "99%")
    assert len(await worse_trial.operator.comparisons(1)) == 3


@pytest.mark.parametrize(
    ("kept", "listed"), [(1, {1, 2, 4}), (2, {1, 2, 3, 4}), (6, {1, 2, 4, 6}), (5, {5, 6})]
)
def test_a_comparison_stays_listed_only_while_either_sides_weights_do(kept, listed):
    refs = [VersionRef(version, f"v{version}", "") for version in range(7)]
    entries = {
        ref.version: records.VersionEntry(
            ref=ref,
            published_at=0,
            has_weights=ref.version == kept,
            has_receipts=False,
            first_version=1 if ref.version == 6 else ref.version,
        )
        for ref in refs
    }
    assert scored.listed(entries, Comparison(4, refs[2], refs[1], 60, "average")).keys() == listed


@pytest.mark.parametrize(("old", "compared", "kept"), [(2, 2, 6), (2, 6, 2)])
def test_a_comparison_stays_listed_for_weights_that_an_earlier_release_may_have_renumbered(
    old, compared, kept
):
    refs = [VersionRef(version, f"v{version}", "") for version in range(9)]
    first = {old: None, 6: 1}
    entries = {
        number: records.VersionEntry(
            ref=ref,
            published_at=0,
            has_weights=number == kept,
            has_receipts=False,
            first_version=first.get(number, number),
        )
        for number, ref in enumerate(refs)
    }
    assert {compared, 8} <= scored.listed(
        entries, Comparison(8, refs[compared], refs[4], 60, "average")
    ).keys()
