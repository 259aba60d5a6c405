"""What a folder of backups keeps, and which of them counts as the newest."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import pytest
from msgspec import json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator import rescue
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.backup_folder import Folder
from layerfold.operator.rekey import endorse, with_new_keys
from layerfold.operator.restore import fresh_number, restored_settings
from layerfold.privacy.lost_rounds import Word, advice
from layerfold.protocol import names, records, scored
from layerfold.protocol.keyring import is_signed
from layerfold.protocol.numbering import after_jump
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.receipts import statement
from layerfold.protocol.scores import Comparison, Score
from layerfold.protocol.settings import Retention
from layerfold.storage import salvage
from layerfold.storage.garbage import number_in
from layerfold.trust.keys import trusted
from tests.kit.recovery import BUDGET, HOUR_S, OPERATOR, ROOT, Holdings, Operator
from tests.simulation.world import counted, simulate


def with_operator(test):
    def run(tmp_path):
        async def main(world):
            await (operator := Operator(world, tmp_path)).start(privacy=BUDGET)
            await operator.train()
            await test(world, operator)

        simulate(main)

    return run


async def taken(operator):
    return Path((await back_up(operator.link, operator.link, operator.folder)).index)


async def restored(operator, path):
    operator.backups = [(path, set())]
    await operator.restore()


def rounds_with_receipts(path):
    return [int(name[1:].partition("-")[0]) for name in Backup(path).index.files if "-receipts." in name]


async def expire_receipts(world):
    world.configure(retention=Retention(receipt_days=0))
    await asyncio.sleep(20)
    world.configure(retention=Retention())


@with_operator
async def test_receipts_go_only_on_the_word_of_their_own_line_of_history(world, operator):
    old = await taken(operator)
    await expire_receipts(world)
    await operator.train()
    new = await taken(operator)
    assert (rounds_with_receipts(old), rounds_with_receipts(new)) == ([], [2])
    await restored(operator, old)
    newest = await taken(operator)
    assert rounds_with_receipts(new) == [2] and rounds_with_receipts(newest)
    world.configure(retention=Retention(versions=1, receipt_days=0))
    await operator.train()
    await asyncio.sleep(20)
    await taken(operator)
    assert (rounds_with_receipts(new), rounds_with_receipts(newest)) == ([2], [])


@with_operator
async def test_a_false_excuse_hides_no_receipts_and_a_missing_one_is_noticed(world, operator):
    path, mark = await taken(operator), operator.folder / "receipts-from"
    mark.write_text("8\n")  # Release 0.3.0 wrote a 0, and a bit has flipped.
    await taken(operator)
    assert rounds_with_receipts(path) == [1]
    next(operator.folder.glob("files/v1-receipts.*")).unlink()
    await Backup(path).verify()
    mark.unlink()
    with pytest.raises(LayerfoldError, match="v1-receipts"):
        await Backup(path).verify()


@with_operator
async def test_the_newest_backup_and_the_highest_account_do_not_depend_on_dates(world, operator):
    world.date_error_s = 24 * HOUR_S
    await taken(operator)
    world.date_error_s = 0
    world.configure(settings=replace(world.config.settings, privacy=replace(BUDGET, epsilon=20)))
    for _ in range(3):
        await operator.train()
    world.date_error_s = HOUR_S
    await taken(operator)
    world.date_error_s = 0
    world.configure(paused=True)
    last = await taken(operator)
    assert Backup(operator.folder).path == last
    await restored(operator, last)  # which holds each new version's account against the last
    assert operator.latest.privacy.period.budget.epsilon == 20


@with_operator
async def test_a_damaged_newer_backup_is_not_passed_over_in_silence(world, operator):
    old = await taken(operator)
    await operator.train()
    (await taken(operator)).write_bytes(b"")
    with pytest.raises(LayerfoldError, match="To take an older backup, name it"):
        Backup(operator.folder)
    with mock.patch.object(operator, "_resume"):
        await restored(operator, old)
    assert world.config.loss.is_repeated


@with_operator
async def test_a_restore_knows_of_an_earlier_one_on_a_clock_that_was_ahead(world, operator):
    backup = Backup(await taken(operator))
    backup.folder.note("restored", ahead := fresh_number(backup, world.date_s() + HOUR_S))
    with pytest.raises(LayerfoldError, match=f"at least {ahead}"):
        fresh_number(backup, world.date_s())
    assert fresh_number(backup, world.date_s(), above=1) > ahead
    world.date_error_s = 2 * HOUR_S
    with mock.patch.object(operator, "_resume"):
        await restored(operator, backup.path)
    with pytest.raises(LayerfoldError, match="--spent"):
        await rescue.settle(operator.link, operator.link, Word(last_version=1))


@with_operator
async def test_a_budget_comes_back_with_the_rounds_that_it_was_chosen_for(world, operator):
    old = await taken(operator)
    chosen = {"privacy": replace(BUDGET, epsilon=4), "goal": 5000, "quorum": 50, "fleet": 2_000_000}
    before = world.config.settings
    world.configure(settings=replace(before, deadline_s=77, **chosen))
    await taken(operator)
    assert restored_settings(Backup(old)) == replace(before, **chosen)


@with_operator
async def test_a_folder_has_one_writer_and_keeps_no_drafts(world, operator):
    with Folder(operator.folder).writing():
        (draft := operator.folder / "files/tmp1234").mkdir()
        with pytest.raises(LayerfoldError, match="another backup is being written"):
            await taken(operator)
    await taken(operator)
    assert not draft.exists()


@with_operator
async def test_a_file_whose_sync_failed_is_written_again(world, operator):
    """Linux reports such a failure once, and goes on showing the bytes from its cache."""
    failed, real = [], os.fsync
    weights = {name for node in world.storage.nodes for name in node.disk if "-weights." in name}

    def fail_for_weights(descriptor):
        data = path.read_bytes() if (path := Path(f"/proc/self/fd/{descriptor}")).is_file() else b""
        if its_names := [name for name in weights if names.matches(name, data)]:
            failed.extend(its_names)
            raise OSError(errno.ENOSPC, "No space left on device")
        real(descriptor)

    with mock.patch("os.fsync", fail_for_weights), pytest.raises(LayerfoldError, match="No space"):
        await taken(operator)
    assert failed and not set(failed) & set(os.listdir(operator.folder / "files"))


@with_operator
async def test_a_backup_needs_no_hard_links(world, operator):
    with mock.patch.object(Path, "hardlink_to", side_effect=PermissionError):
        await Backup(await taken(operator)).verify()


@with_operator
async def test_scores_of_any_size_are_restored(world, operator):
    makers = {f"{'m' * 60}{number}": Score(1, 0, 0) for number in range(600)}
    for _ in range(30):
        await operator.train()
        version = operator.round.base.version
        evaluation = Evaluation(version=version, overall=Score(1, 0, 0), makers=makers)
        world.ledger.set(records.version_key(version, records.EVALUATION), evaluation)
    await restored(operator, await taken(operator))
    assert sum(key.startswith(records.EVALUATION) for key in world.ledger.entries) == 30


@with_operator
async def test_one_damaged_marker_hides_no_other_version(world, operator):
    await operator.train()
    for node in world.storage.nodes:
        node.disk.update({name: b"damaged" for name in node.disk if name.startswith("v1-published")})
    assert await salvage.published(Holdings(world.storage, operator.link)) == operator.round.base


def with_weights(world):
    return [version for version, entry in world.ledger.versions().items() if entry.has_weights]


@with_operator
async def test_a_rescue_keeps_the_versions_that_it_found_until_a_retention_is_set_again(world, operator):
    await operator.set_a_retention()
    stale = world.ledger.revision, dict(world.ledger.entries)
    await operator.pin()
    await operator.train()
    await operator.rescue(stale)
    await asyncio.sleep(20)
    assert with_weights(world)[:2] == [1, 2]
    await operator.set_a_retention()
    assert with_weights(world) == [1, operator.round.base.version]


@with_operator
async def test_a_rescue_keeps_a_whole_version_that_its_own_disk_had_let_go(world, operator):
    """Another rescue may have found it, and it may have been released since."""
    await operator.train()
    entry, entries = world.ledger.versions()[1], dict(world.ledger.entries)
    key, gone = records.version_key(1), json.encode(replace(entry, has_weights=False))
    await operator.rescue((world.ledger.revision, entries | {key: entries[key]._replace(value=gone)}))
    assert 1 in with_weights(world)


@with_operator
async def test_nothing_is_pruned_before_resume(world, operator):
    with mock.patch.object(operator, "_resume"):
        await restored(operator, await taken(operator))
    before = world.ledger.versions()
    world.configure(retention=Retention(versions=1, receipt_days=0))
    world.new_server(0)
    await asyncio.sleep(30)
    assert world.ledger.versions() == before


@with_operator
async def test_a_rescue_that_lost_a_file_of_scores_can_be_backed_up(world, operator):
    world.configure(settings=replace(world.config.settings, privacy="off", goal=8, quorum=2))
    await operator.train()
    number = operator.round.number
    await asyncio.gather(*(counted(operator.server, world.update(f"scoring-{n}")) for n in range(8)))
    await world.until(lambda: operator.round.number > number)
    for node in world.storage.nodes:
        node.disk.pop(operator.latest.round.scores.name, None)
    with mock.patch.object(operator, "_resume"):
        await operator.rescue()
    await Backup(await taken(operator)).verify()


@with_operator
async def test_a_rescue_trusts_its_own_operator_and_no_key_that_the_disks_show_replaced(world, operator):
    def replace_keys():
        secrets = world.ledger.get(records.SECRETS, records.Secrets)
        world.ledger.set(records.SECRETS, with_new_keys(secrets, operator.round.number))

    stale = world.ledger.revision, dict(world.ledger.entries)
    replace_keys()
    await asyncio.sleep(5)
    await operator.train()
    with mock.patch.object(operator, "_resume"):
        await operator.rescue(stale)
    assert world.config.operators == trusted(OPERATOR)
    with pytest.raises(LayerfoldError, match="keys replace"):
        await rescue.settle(operator.link, operator.link, Word(2))
    replace_keys()
    assert await rescue.settle(operator.link, operator.link, Word(2))


async def endorsed(operator, **choices):
    return await endorse(operator.link, ROOT, "", **{"new_keys": True} | choices)


@pytest.mark.parametrize("how", ["restore", "restore of an older one", "rescue", "two rescues"])
def test_a_key_that_was_withdrawn_in_the_lost_rounds_is_vouched_for_no_further(how, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        leaked = (await endorsed(operator, new_keys=False)).manifest_key
        await operator.train()
        old, stale = await taken(operator), (world.ledger.revision, dict(world.ledger.entries))
        await endorsed(operator)
        await asyncio.sleep(5)
        for _ in range(3):
            await operator.train()
        if "older" in how:
            await taken(operator)
        with mock.patch.object(operator, "_resume"):
            await (restored(operator, old) if "restore" in how else operator.rescue(stale))
            if how == "two rescues":
                await operator.rescue((world.ledger.revision, world.ledger.entries))
        if how != "restore":  # Nothing that is left knows of it then.
            with pytest.raises(LayerfoldError, match="were replaced"):
                await endorsed(operator, new_keys=False, never_leaked=True)
        ring, number = await endorsed(operator), operator.round.number
        assert [n for n in (1, 2, 3, 4, number) if ring.receipt_key(n) == leaked] == [1, 2]
        core = world.new_server(0).core
        view, _ = await core.tracker.fresh()
        for entry in world.ledger.versions().values():
            ref = await core.notary.version(view, entry.ref)
            assert is_signed(ring.manifest_key, ref.signature, world.storage.find(ref.manifest))

    simulate(main)


@pytest.mark.parametrize("then", ["nothing", "a second loss", "a second loss and resume"])
def test_a_key_that_is_replaced_only_after_resume_is_not_vouched_for_in_the_lost_rounds(then, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        leaked, backup = (await endorsed(operator, new_keys=False)).manifest_key, await taken(operator)
        await endorsed(operator)
        for _ in range(3):
            await operator.train()
        await restored(operator, backup)
        receipt = await counted(operator.server, update := world.update("a"))
        await world.until(lambda: operator.round.number > receipt.round)
        own, lost = [1, receipt.round, operator.round.number], [2, 3, 4]
        if then != "nothing":
            backup = await taken(operator)
            for _ in range(2):
                await operator.train()
            lost.append(operator.round.number)
            with contextlib.nullcontext() if "resume" in then else mock.patch.object(operator, "_resume"):
                await restored(operator, backup)
            (own if "resume" in then else lost).append(operator.round.number)
        ring = await endorsed(operator)
        assert [n for n in own + lost if ring.receipt_key(n) == leaked] == own
        assert {ring.receipt_key(n) for n in [*lost, operator.round.number + 1]} == {ring.manifest_key}
        core = (server := world.new_server(1)).core
        view, _ = await core.tracker.fresh()
        assert await server.look_up(update) == receipt
        assert is_signed(leaked, core.notary.receipt(receipt).signature, statement(receipt).encode())
        for entry in world.ledger.versions().values():
            ref = await core.notary.version(view, entry.ref)
            assert is_signed(ring.manifest_key, ref.signature, world.storage.find(ref.manifest))

    simulate(main)


@with_operator
async def test_a_key_that_is_replaced_after_resume_stays_good_for_the_rounds_that_were_kept(world, operator):
    key = (await endorsed(operator, new_keys=False)).manifest_key
    stale = world.ledger.revision, dict(world.ledger.entries)
    for _ in range(3):
        await operator.train()
    await operator.rescue(stale)
    ring = await endorsed(operator)
    assert [n for n in range(1, 7) if ring.receipt_key(n) == key] == [1, 2, 3, 4]
    later = await endorsed(operator)
    assert later.earlier_keys[:-1] == ring.earlier_keys


@with_operator
async def test_a_key_stays_good_for_the_rounds_that_the_disks_show_it_signed(world, operator):
    key = (await endorsed(operator, new_keys=False)).manifest_key
    stale = world.ledger.revision, dict(world.ledger.entries)
    for _ in range(3):
        await operator.train()
    with mock.patch.object(operator, "_resume"):
        await operator.rescue(stale)
    assert (await endorsed(operator)).receipt_key(4) == key


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_key_stays_good_for_its_rounds_when_the_disk_is_from_just_after_an_earlier_loss(
    is_replaced, tmp_path
):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        await operator.train()
        with mock.patch.object(operator, "_resume"):
            await restored(operator, await taken(operator))
            key = (await endorsed(operator, new_keys=is_replaced, never_leaked=True)).manifest_key
            world.configure(paused=False, loss=None)
            stale, operator.server = (world.ledger.revision, dict(world.ledger.entries)), world.new_server(0)
            for _ in range(3):
                await operator.train()
            last = operator.round.base.version
            await operator.rescue(stale)
        assert (await endorsed(operator)).receipt_key(last) == key

    simulate(main)


@with_operator
async def test_resume_refuses_a_budget_that_cannot_teach_real_phones(world, operator):
    with mock.patch.object(operator, "_resume"):
        await restored(operator, await taken(operator))
    world.configure(is_public=True)
    with pytest.raises(LayerfoldError, match=r"`layerfold settings`.*must suit the fleet"):
        await rescue.settle(operator.link, operator.link, Word(1))
    assert not world.config.loss.settlement


@with_operator
async def test_a_second_loss_before_resume_keeps_the_first_ones_rounds_in_doubt(world, operator):
    with mock.patch.object(operator, "_resume"):
        await operator.rescue()
        await operator.rescue()
        assert world.config.loss.version == 1 and world.config.loss.is_repeated
        await restored(operator, await taken(operator))
    assert (await rescue.settle(operator.link, operator.link, Word(5, 3.0))).in_doubt == ((2, 5),)
    world.ledger.set(records.RESCUE, records.Rescue("an id"))
    with pytest.raises(LayerfoldError, match="a rescue has begun"):
        await taken(operator)


@pytest.mark.parametrize("second", ["rescue", "restore"])
def test_a_second_loss_still_asks_about_settings_that_the_first_one_forgot(second, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        stale = world.ledger.revision, dict(world.ledger.entries)
        await operator.train()
        with mock.patch.object(operator, "_resume"):
            await operator.rescue(stale)
            now = world.ledger.revision, world.ledger.entries
            await (operator.rescue(now) if second == "rescue" else restored(operator, await taken(operator)))
        with pytest.raises(LayerfoldError, match="If a budget was set after version 0,"):
            await rescue.settle(operator.link, operator.link, Word())

    simulate(main)


@with_operator
async def test_a_second_rescue_from_one_disk_keeps_a_budget_that_was_lowered(world, operator):
    world.configure(settings=replace(world.config.settings, privacy=replace(BUDGET, epsilon=4)))
    disk = world.ledger.revision, dict(world.ledger.entries)
    with mock.patch.object(operator, "_resume"):
        await operator.rescue(disk)
        await operator.rescue(disk)
    assert world.config.settings.budget.epsilon == 4


@with_operator
async def test_a_release_before_resume_is_numbered_above_those_that_were_lost(world, operator):
    with mock.patch.object(operator, "_resume"):
        await operator.rescue()
    await operator.release()
    shipped, highest = operator.shipping.target, 10**15
    await rescue.settle(operator.link, operator.link, Word(highest, 3.0))
    assert operator.shipping.number > highest and operator.shipping.target == shipped


def test_two_rescues_from_one_disk_share_no_number_under_a_clock_that_starts_anew(tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        await operator.rescue()
        disk = world.ledger.revision, dict(world.ledger.entries)
        blobs, first = [dict(node.disk) for node in world.storage.nodes], operator.highest
        with mock.patch("layerfold.operator.rescue.time", mock.Mock(time=lambda: 60.0)):
            for _ in range(2):
                operator._stop()
                for node, kept in zip(world.storage.nodes, blobs, strict=True):
                    node.disk = dict(kept)
                used = set(operator.published)
                await operator.rescue(disk)
                assert min(number for number in world.ledger.versions() if number > first) > max(used)

    simulate(main)


def test_two_jumps_from_one_disk_differ_under_a_clock_that_is_behind():
    used = 1000 * (date_s := 1_800_000_000) + 1000 * HOUR_S
    assert used < after_jump(used, date_s) < after_jump(used, date_s + 60)


@pytest.mark.parametrize("how", ["rescue", "restore"])
def test_the_last_comparison_follows_its_weights_to_their_new_number(how, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start()
        first = operator.round.base
        await operator.train()
        world.configure(comparison=(asked := Comparison(2, operator.round.base, first, 60, "float32")))
        with mock.patch.object(operator, "_resume"):
            await (operator.rescue() if how == "rescue" else restored(operator, await taken(operator)))
        entries = world.ledger.versions()
        assert operator.round.base.version > 2 and entries[operator.round.base.version].first_version == 1
        assert entries[1].first_version == 1
        assert scored.filed(entries[1], world.config.comparison).comparisons == (asked,)

    simulate(main)


@pytest.mark.parametrize("privacy", [replace(BUDGET, epsilon=16), "off"], ids=["raised", "dropped"])
def test_a_ledger_that_is_ahead_of_the_manifests_does_not_price_the_rounds_between(privacy, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start(privacy=BUDGET)
        await operator.train()
        for _ in range(3):
            await operator.train()
            world.configure(settings=replace(world.config.settings, privacy=privacy))
        await operator.train()
        await asyncio.sleep(10)
        for node in world.storage.nodes:
            for name in [name for name in node.disk if name.startswith(("v2-", "v3-", "v4-", "v5-"))]:
                del node.disk[name]
        with mock.patch.object(operator, "_resume"):
            await operator.rescue()
        word = Word(5, without_privacy=privacy == "off")
        if privacy == "off":
            assert "If a budget was set after version 1," in advice(world.config.loss, None)
        else:
            with pytest.raises(LayerfoldError, match="--spent"):
                await rescue.settle(operator.link, operator.link, word)
        paid = await rescue.settle(operator.link, operator.link, word._replace(epsilon=operator.epsilon))
        assert paid.rho >= operator.rho and paid.in_doubt == ((2, 5),)

    simulate(main)


@pytest.mark.parametrize("between", ["nothing", "a raise that was undone", "a rescue"])
def test_lost_manifests_need_no_figure_if_the_ledger_shows_that_the_budget_stood(between, tmp_path):
    async def main(world):
        await (operator := Operator(world, tmp_path)).start(privacy=BUDGET)
        await operator.train()
        await operator.train()
        if between == "a rescue":
            await operator.rescue((world.ledger.revision, dict(world.ledger.entries)))
        for privacy in replace(BUDGET, epsilon=16) if "raise" in between else BUDGET, BUDGET, BUDGET:
            world.configure(settings=replace(world.config.settings, privacy=privacy))
            await operator.train()
        await asyncio.sleep(10)
        word = Word(operator.latest.version)
        for node in world.storage.nodes:
            for name in [name for name in node.disk if name.startswith("v") and number_in(name) > 2]:
                del node.disk[name]
        with mock.patch.object(operator, "_resume"):
            await operator.rescue((world.ledger.revision, dict(world.ledger.entries)))
        assert world.config.loss.version == 2
        assert ("N`, with the highest" in advice(world.config.loss, BUDGET)) == (between == "nothing")
        if between == "nothing":
            assert (await rescue.settle(operator.link, operator.link, word)).rho > operator.rho
        else:
            with pytest.raises(LayerfoldError, match="--spent"):
                await rescue.settle(operator.link, operator.link, word)

    simulate(main)
