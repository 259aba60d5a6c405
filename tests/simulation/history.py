"""Watches the ledger, the disks and every answer, and holds them against the promises and the twin."""

import asyncio
import math
from collections import Counter, defaultdict
from statistics import fmean

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.privacy import worth
from layerfold.protocol import receipt_table, records
from layerfold.protocol.messages import Unhonoured
from layerfold.protocol.recipe import Recipe
from layerfold.protocol.scores import RoundScores
from layerfold.protocol.weights import decode_layer
from layerfold.sim.chaos.checker.privacy import Privacy
from layerfold.storage import garbage
from tests.aggregator import twin
from tests.simulation.storage import parsed_manifest

PHASES = ("open", "closing", "sealed")


def _check_buckets(record, receipts, least_phones, ended):
    """Only a bucket that a test has spoiled, which shows after the seal, can leave a round with nothing."""
    due = []
    for index, outcome in enumerate(record.layers):
        counts = Counter(
            receipt.maker for receipt in receipts for one in receipt.layers if one.layer == index
        )
        spoiled = [one for one in outcome.dropped if one.why in ("too_long", "no_key")]
        for one in outcome.dropped:
            sound = counts[one.maker] - sum(each.phones for each in spoiled if each.maker == one.maker)
            assert one.why != "too_small" or sound < least_phones, f"{one} was not too small"
        due.append(outcome.opened + sum(one.phones for one in spoiled))
    assert ended or max(due) >= record.quorum, "published with no layer at quorum"


class History:
    """Each check raises AssertionError at the first moment that it can."""

    def __init__(self, storage, seal_secret):
        self._privacy = Privacy(seal_secret)
        self._storage, self._ledger = storage, storage.ledger
        self.round = self._ledger.get(records.ROUND, records.Round)
        self._config = self._ledger.get(records.CONFIG, records.Config)
        self.refs = {0: self.round.base}
        self.manifests = {0: parsed_manifest(storage.find(self.round.base.manifest))}
        self.receipts = {}
        """Published round -> phone -> receipt."""
        self.sent = {}
        """(round, phone, digest) -> deltas."""
        self.reports = {}
        """Digest -> the scores that were sent with it."""
        self.landed = Counter()
        self.allows_loss = False
        """For tests that destroy a majority's copies. Totals may then lack what the record owns up to."""
        self.allows_idling = False
        """For tests of a fleet that is out of turns, whose rounds may close if they gave no receipt."""
        self.failed = ()
        """What a test keeps from being computed."""
        self._answers = defaultdict(dict)
        self._never_counted = set()
        self._published_s = {}
        self._committed = {}
        self._arrivals = []
        """Of the open round: when each receipt was committed."""
        self._opened_s = asyncio.get_running_loop().time()
        self._needed = self._version_files()
        self._ledger.watchers.append(self._on_write)
        storage.on_loss = self._check_copies

    def _on_write(self, transaction):
        self.landed[transaction.label] += 1
        for key, value in transaction.puts.items():
            if key.startswith(records.COMMIT):
                self._on_commit(key, receipt_table.decode(value))
        if records.ROUND in transaction.puts:
            self._on_round(self.round, self._ledger.get(records.ROUND, records.Round))
        self._config = self._ledger.get(records.CONFIG, records.Config)
        if transaction.label in ("publish", "prune"):
            self._needed = self._version_files()
            assert all(self.refs[n] == entry.ref for n, entry in self._ledger.versions().items()), "rewritten"
        if transaction.label in ("commit", "replay", "publish"):
            self._check_copies()

    def _on_commit(self, key, receipts):
        for receipt in receipts:
            assert (receipt.round, False) == (self.round.number, self.round.phase == "sealed"), (
                "after the seal"
            )
            assert self._committed.setdefault(receipt.phone, key) == key, f"{receipt.phone} committed twice"
            self._arrivals.append((asyncio.get_running_loop().time(), receipt))

    def _on_round(self, old, new):
        self.round = new
        if new.number == old.number:
            step = -1 if old.settings.masking and (old.phase, new.phase) == ("closing", "open") else 1
            assert PHASES.index(new.phase) == PHASES.index(old.phase) + step, f"{old.phase} -> {new.phase}"
            assert new.settings == old.settings, "the settings changed within a round"
            may_close = not self._config.paused or self._config.ended_round == new.number
            assert new.phase != "closing" or may_close, "closed while paused"
            if new.phase == "closing" and new.settings.masking and self._config.ended_round != new.number:
                self._check_wait(new.settings)
            return
        assert (new.number, old.phase) == (old.number + 1, "sealed"), f"round {old.number} -> {new.number}"
        assert new.settings == self._config.settings, "the round opened with old settings"
        manifest = parsed_manifest(self._file(new.base.manifest))
        assert manifest.previous == old.base.manifest
        if manifest.privacy and old.format >= 8 and not old.settings.simulated_phones:
            self._privacy.salts.setdefault(manifest.privacy.noise_id, old.seal_salt)
        quorums = {old.settings.quorum}
        if old.settings.budget and self._config.is_public:
            if any(layer.total_hash for layer in manifest.round.layers):
                least, counts = (
                    worth.least_phones(manifest.privacy.period, bool(old.settings.masking)),
                    range(1, len(manifest.layers) + 1),
                )
                quorums |= {max(old.settings.quorum, math.ceil(least / count / 2)) for count in counts}
            else:  # It released nothing, and need not state its period.
                quorums.add(max(old.settings.quorum, manifest.round.quorum))
        assert manifest.round.quorum in quorums
        shards = (receipt_table.decode(self._file(f.name)) for f in manifest.round.receipts)
        stored = [receipt for shard in shards for receipt in shard]
        receipts = self._unblinded(old.number, stored) if old.settings.budget else stored
        honoured = receipts
        if manifest.round.unhonoured:
            assert self.allows_loss, "receipts were given up"
            listed = msgspec.json.decode(self._file(manifest.round.unhonoured.name), type=list[Unhonoured])
            lost = {(one.phone, layer) for one in listed for layer in one.layers}
            honoured = [
                replace(r, layers=[c for c in r.layers if (r.phone, c.layer) not in lost]) for r in receipts
            ]
        revert, before = self._config.revert, self.manifests[old.base.version]
        counted = [(receipt, self.sent[old.number, receipt.phone, receipt.digest]) for receipt in honoured]
        ended = (
            self._config.ended_round == old.number
            or (manifest.is_private and not manifest.privacy.period and not receipts)
            or (not receipts and self._is_idle(old.settings, before, manifest))
        )
        if old.settings.masking and receipts:
            _check_buckets(manifest.round, receipts, old.settings.masking.least_phones, ended)
        twin.check_version(
            manifest,
            before,
            counted,
            lambda of, i: decode_layer(of.layout.layers[i], self._file(of.layers[i].float32.name)),
            ended=ended,
            reverted_to=self.manifests[revert.target.version]
            if revert and revert.round == old.number
            else None,
            noised=old.settings.budget and self._check_privacy(old.settings, before, manifest, counted),
            failed=self.failed,
        )
        assert manifest.round.recipe == Recipe(**msgspec.to_builtins(old.settings.recipe))
        if not (old.settings.budget or "scores" in self.failed):
            self._check_scores(manifest.round, receipts)
        self.refs[old.number], self.manifests[old.number] = new.base, manifest
        self.receipts[old.number] = {receipt.phone: receipt for receipt in receipts}
        self._published_s[old.number] = self._opened_s = asyncio.get_running_loop().time()
        self._committed, self._arrivals = {}, []
        self._check_never_counted(old.number)
        for (phone, digest), answer in self._answers.pop(old.number, {}).items():
            self._check_answer(old.number, phone, digest, answer)

    def _check_wait(self, settings):
        """A leader may lag. But it has seen Q receipts, and before the deadline as many as the goal."""
        now_s, due_s = asyncio.get_running_loop().time(), self._opened_s + settings.deadline_s
        seen = self._arrivals[: settings.goal if now_s < due_s else settings.quorum]
        if len(self._arrivals) >= settings.goal:
            due_s = min(due_s, self._arrivals[settings.goal - 1][0])
        begun, phones = (
            Counter((receipt.maker, one.layer) for _, receipt in some for one in receipt.layers)
            for some in (seen, self._arrivals)
        )
        short = [bucket for bucket in begun if phones[bucket] < settings.masking.least_phones]
        assert not short or now_s >= due_s + settings.quorum_wait_s, f"it did not wait for {short}"

    def _check_scores(self, record, receipts):
        losses, words = defaultdict(list), defaultdict(list)
        for receipt in receipts:
            losses[receipt.maker] += [each.loss for each in self.reports.get(receipt.digest, {}).values()]
            words[receipt.maker] += [
                each.word_top3 for each in self.reports.get(receipt.digest, {}).values() if each.words
            ]
        base = record.scores and msgspec.json.decode(self._file(record.scores.name), type=RoundScores).base
        shown = {maker: (each.phones, each.loss.mean) for maker, each in base.makers.items()} if base else {}
        enough = {maker: own for maker, own in losses.items() if len(own) >= max(2, record.quorum)}
        assert shown == {maker: (len(own), pytest.approx(fmean(own))) for maker, own in enough.items()}
        for maker in shown:
            found, own = base.makers[maker].words, words[maker]
            due = (
                (len(own), pytest.approx(fmean(own), abs=1e-6)) if len(own) >= max(2, record.quorum) else None
            )
            assert (found and (found.phones, found.top3.mean)) == due

    def _unblinded(self, number, stored):
        sent = defaultdict(list)
        for of, phone, digest in self.sent:
            sent[of, phone].append(digest)
        found = [replace(one, digest=self._privacy.unblinded(one, sent[number, one.phone])) for one in stored]
        assert all(one.digest for one in found), "a receipt hides no digest that was sent"
        return found

    def _is_idle(self, settings, before, after):
        """A period moves on without a total only while most of the fleet rests."""
        is_withheld = after.is_private and not any(one.total_hash for one in after.round.layers)
        if not (self.allows_idling and settings.fleet and is_withheld):
            return False
        period, place = after.privacy.period, after.privacy.rounds
        resting = sum(
            one.round.phones
            for one in self.manifests.values()
            if one.privacy and one.privacy.period == period and place - one.privacy.rounds < period.gap
            if any(layer.total_hash for layer in one.round.layers)
        )
        return 2 * resting > settings.fleet and after.privacy.rounds > before.privacy.rounds

    def _check_privacy(self, settings, before, after, counted):
        budget, receipts = msgspec.to_builtins(settings.budget), [receipt for receipt, _ in counted]
        assert list(self._privacy.leaks(before, receipts)) == []
        if self._is_idle(settings, before, after):
            assert list(self._privacy.problems(before, after, budget, [])) == []
            return [None] * len(after.layers)
        if self._config.is_public and not any(layer.total_hash for layer in after.round.layers):
            assert after.privacy.rho == (before.privacy.rho if before.privacy else 0), "paid for nothing"
            return [None] * len(after.layers)
        assert list(self._privacy.problems(before, after, budget, receipts)) == []
        sent = [(receipt, {layer: [delta] for layer, delta in deltas.items()}) for receipt, deltas in counted]
        return [total.hash() for total in self._privacy.totals(before, after, sent, after.round.quorum)]

    def _file(self, name):
        data = self._storage.find(name)
        assert data is not None, f"{name} is lost"
        return data

    def _version_files(self):
        entries = self._ledger.versions()
        files = (name for n in entries for name in garbage.version_files(entries[n], self.manifests[n]))
        return {name for name in files if "-published." not in name}

    def _check_copies(self):
        for name in self._needed | garbage.live_sums(self._ledger.read(*garbage.SUM_KEYS)):
            assert self._storage.is_safe(name) or self.allows_loss, f"{name} is not on a majority"

    def answered(self, number, phone, digest, answer):
        """`answer` is a receipt, or the reason of a refusal that is not "try again"."""
        if answer == "no_longer_known":
            age_s = asyncio.get_running_loop().time() - self._published_s[number]
            # A publisher reads its clock before its write, which may land this much later.
            assert age_s + 25 >= self._config.retention.receipt_days * 86_400, "receipts expired early"
        elif answer in ("forbidden", "bad_layout"):
            is_private = (
                self.manifests[number].is_private if number in self.receipts else self.round.settings.budget
            )
            assert is_private, f"{phone} was told {answer} in a round that sets no turns and no layers"
            self._never_counted.add((number, phone, digest))
            self._check_never_counted(number)
        elif number in self.receipts:
            self._check_answer(number, phone, digest, answer)
        else:
            assert answer == "stale" or phone in self._committed, f"{phone} was answered before its commit"
            earlier = self._answers[number].setdefault((phone, digest), answer)
            assert earlier == answer, f"{phone} was told {earlier}, and then {answer}"

    def _check_never_counted(self, number):
        counted = {(number, one.phone, one.digest) for one in self.receipts.get(number, {}).values()}
        assert not counted & self._never_counted, "an update was refused for good, and counted"

    def _check_answer(self, number, phone, digest, answer):
        receipt = self.receipts[number].get(phone)
        truth = "stale" if receipt is None else receipt if receipt.digest == digest else "conflict"
        assert answer == truth, f"round {number}: {phone} was told {answer}, and the truth is {truth}"

    def shown(self, ref, published_when_asked):
        assert ref == self.refs[ref.version], "a version was shown that is not the published one"
        assert ref.version >= published_when_asked, "a version went backward"
