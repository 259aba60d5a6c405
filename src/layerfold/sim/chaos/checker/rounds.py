"""Recomputes every receipt, total and version from the bytes that the phones sent."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from blake3 import blake3

from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Manifest, Receipt, RoundRecord
from layerfold.sim.chaos.checker import arithmetic
from layerfold.sim.chaos.checker.arithmetic import Total
from layerfold.sim.chaos.checker.buckets import Buckets
from layerfold.sim.chaos.checker.history import History, Violation, describe
from layerfold.sim.chaos.checker.noised import NoisedBuckets
from layerfold.sim.chaos.checker.optimisers import Optimiser, is_average


class Audit:
    def __init__(self, history: History, manifests: Mapping[int, Manifest]) -> None:
        self._history = history
        self._manifests = manifests
        self._settings = history.start.settings
        self._optimisers: dict[int, Optimiser] = {}
        self._buckets = (
            (NoisedBuckets if history.privacy else Buckets)(history) if history.is_masked else None
        )
        self.recomputed: set[int] = set()
        self.tally: Counter[str] = Counter()

    def violations(self) -> Iterator[Violation]:
        history = self._history
        yield from self._buckets.leaks() if self._buckets else ()
        for number, manifest in sorted(self._manifests.items()):
            before, receipts = self._manifests.get(number - 1), history.listed(number)
            # The check of answers names a receipt that was never sent, unless an earlier run sent it.
            if before is None or receipts is None or any(r.digest not in history.updates for r in receipts):
                continue
            try:
                yield from self._round(before, manifest, receipts)
            except FileNotFoundError:
                continue  # The check of durability names the file.
            self.recomputed.add(number)
        self.tally["largest_bucket"] = self._buckets.largest if self._buckets else 0
        for answer in history.refusals:
            if answer.said == "not_finite" and self._manifests:
                update = history.updates[answer.exchange.subject]
                if history.privacy:
                    yield Violation("privacy", f"{describe(update)} was refused for its values ({answer})")
                elif self._body(next(iter(self._manifests.values())).layout, update.digest).finite:
                    yield Violation(
                        "clear_answers", f"{describe(update)} is finite, and was refused ({answer})"
                    )

    def _body(self, layout: Layout, digest: str) -> arithmetic.Body:
        return arithmetic.read_body(layout, self._history.record.read(self._history.updates[digest].file))

    def _round(self, before: Manifest, after: Manifest, receipts: Sequence[Receipt]) -> Iterator[Violation]:
        name, outcome = f"round {after.version}", after.round
        expected = self._settings["quorum"], self._settings["learning"]["optimiser"]
        if outcome is None or (outcome.quorum, outcome.optimiser) != expected:
            yield Violation("clear_answers", f"{name} does not state the operator's settings")
        if outcome is None:
            return
        if privacy := self._history.privacy:
            for problem in privacy.problems(before, after, self._settings["privacy"], receipts):
                yield Violation("privacy", f"{name} {problem}")
        if self._buckets:
            yield from self._buckets.violations(before, after, receipts)
            totals = [Total(0, layer.toward_quorum) for layer in outcome.layers]
        elif privacy:
            counted = [(each, self._body(after.layout, each.digest).layers) for each in set(receipts)]
            totals = privacy.totals(before, after, counted, self._settings["quorum"])
        else:
            totals = [Total(layer.size) for layer in after.layout.layers]
            for receipt in set(receipts):
                yield from self._add(after.layout, outcome, receipt, totals)
        if outcome.phones != len(receipts):
            yield Violation(
                "counted_once", f"{name} states {outcome.phones} phones, and lists {len(receipts)}"
            )
        yield from self._revert(after)
        if outcome.ended and after.reverted_to is None and after.version not in self._history.endings:
            yield Violation("clear_answers", f"{name} says that it was ended, and no operator asked")
        if outcome.unhonoured or any(layer.lost for layer in outcome.layers):
            yield Violation("durable", f"{name} gave up updates, and only a minority of disks was lost")
        due = [total.phones for total in totals]
        if self._buckets:
            spoiled = self._buckets.with_garbage(receipts)  # That shows only once the round is sealed.
            due = [
                min((layer.opened or 0) + spoiled[at], self._buckets.with_keys(receipts, at))
                for at, layer in enumerate(outcome.layers)
            ]
        if not outcome.ended and max(due) < self._settings["quorum"]:
            yield Violation("quorum", f"{name} was published with no layer at quorum")
        for index, total in enumerate(totals):
            yield from self._layer(before, after, index, total, receipts)

    def _revert(self, after: Manifest) -> Iterator[Violation]:
        name, source, reverts = f"version {after.version}", after.reverted_to, self._history.reverts
        promised = [revert.version for revert in reverts if revert.number == after.version]
        if promised[-1:] not in ([], [source]) or source not in (None, *(r.version for r in reverts)):
            yield Violation("quorum", f"{name} reverts to {source}, which is not what the operator asked")
        if source is None:
            return
        self._optimisers.clear()
        if any(new.state or new.steps for new in after.layers):
            yield Violation("quorum", f"{name} is a revert, and its optimiser does not start afresh")
        older = self._manifests.get(source, after)
        if [layer.weights() for layer in after.layers] != [layer.weights() for layer in older.layers]:
            yield Violation("quorum", f"{name} does not have the weights of version {source}")
        if [layer.known_age for layer in after.layers] != [layer.known_age for layer in older.layers]:
            yield Violation("quorum", f"{name} does not go on with the averages of version {source}")

    def _add(
        self, layout: Layout, outcome: RoundRecord, receipt: Receipt, totals: Sequence[Total]
    ) -> Iterator[Violation]:
        name = f"the receipt of {receipt.maker}/{receipt.phone} in round {receipt.round}"
        body = self._body(layout, receipt.digest)
        layers = sorted(counted.layer for counted in receipt.layers)
        if not body.finite or (receipt.examples, layers) != (body.examples, list(body.layers)):
            yield Violation("counted_once", f"{name} does not describe a valid update that the phone sent")
            return
        for counted in receipt.layers:
            tensors, stated = body.layers[counted.layer], outcome.layers[counted.layer]
            values, norm = np.concatenate(tensors), arithmetic.norm(tensors)
            grid = stated.grid_exponent if counted.layer in body.packed else None
            scaling = arithmetic.multiplier_and_shift(norm, values, counted.weight, stated.clip, grid)
            if (counted.norm, counted.multiplier, counted.shift) != (norm, *scaling):
                yield Violation("counted_once", f"{name} has {counted}, not {norm} and {scaling}")
            if not 1 <= counted.weight <= 2**20:
                yield Violation("counted_once", f"{name} has a weight of {counted.weight}")
            totals[counted.layer].add(values, counted.weight, *scaling)

    def _layer(
        self, before: Manifest, after: Manifest, index: int, total: Total, receipts: Sequence[Receipt]
    ) -> Iterator[Violation]:
        assert after.round is not None
        name, outcome = f"layer {index} of version {after.version}", after.round.layers[index]
        stated = outcome.phones, outcome.weight, outcome.unit_exponent, outcome.total_hash
        is_withheld = self._history.privacy and total.phones < self._settings["quorum"]
        total_hash = None if is_withheld else total.hash()
        if total_hash and total.phones < self._settings["quorum"] and not self._buckets:
            keyed = " ".join([total_hash, *sorted(receipt.digest for receipt in receipts)])
            if outcome.keyed_hash != blake3(keyed.encode()).hexdigest():
                yield Violation("counted_once", f"{name} has a keyed hash that its receipts do not give")
            total_hash = None
        recomputed = total.phones, total.weight, arithmetic.unit_exponent(outcome.clip), total_hash
        if stated != recomputed and not self._buckets:
            yield Violation(
                "counted_once", f"{name} states the total {stated}. Its receipts give {recomputed}"
            )
        if after.reverted_to is not None:
            if outcome.applied:
                yield Violation("clear_answers", f"{name} is a revert, and says that it was applied")
            return
        old, new = before.layers[index], after.layers[index]
        if total.phones < self._settings["quorum"]:
            self.tally["carried_over"] += 1
            if outcome.applied or new != old:
                yield Violation("quorum", f"{name} changed with only {total.phones} phones")
            return
        if not outcome.applied or new.steps != old.steps + 1:
            yield Violation("quorum", f"{name} did not take one step, with {total.phones} phones")
            return
        layer = after.layout.layers[index]
        start, weights, rounded = (
            arithmetic.read_weights(layer, self._history.record.read(file.name))
            for file in (old.float32, new.float32, new.bfloat16)
        )
        if not np.array_equal(rounded, arithmetic.to_bfloat16(weights)):
            yield Violation("versions_only_rise", f"{name} differs between its float32 and bfloat16 files")
        if not (
            new.int6 and arithmetic.is_6_bit_copy(layer, self._history.record.read(new.int6.name), weights)
        ):
            yield Violation("versions_only_rise", f"{name} has no 6-bit file that is close to its weights")
        last, average = (
            arithmetic.read_weights(layer, self._history.record.read(file.name)) if file else None
            for file in (old.average, new.average)
        )
        if new.known_age != self._due_age(after, old.known_age):
            yield Violation("counted_once", f"{name} went from an age of {old.known_age} to {new.known_age}")
        if not is_average(new.known_age, start if last is None else last, weights, average):
            yield Violation("counted_once", f"{name} has not the average that its weights give")
        if privacy := self._history.privacy:
            self.tally["stepped"] += 1
            if not (self._buckets or privacy.explains(after, index, start, weights, total)):
                yield Violation("privacy", f"{name} is not the step that its noised total gives")
            return
        mean = (
            self._buckets.applied.get((after.version, index)) if self._buckets else total.mean(outcome.clip)
        )
        optimiser = self._optimisers.setdefault(index, Optimiser(self._settings["learning"], layer))
        if mean is None or not optimiser.knows_state(old.steps):
            self.tally["not_recomputed"] += 1
            return
        self.tally["stepped"] += 1
        optimiser.shrink(outcome.shrinking, outcome.rising)
        most_examples = len(receipts) * self._settings["recipe"]["steps"]
        if not optimiser.allows_share(outcome.whitening, mean, most_examples):
            yield Violation("counted_once", f"{name} may not whiten {outcome.whitening} of its step")
        if not optimiser.explains(start, weights, mean, outcome.rate, outcome.damping, outcome.whitening):
            yield Violation("counted_once", f"{name} is not the step that its total gives")

    def _due_age(self, after: Manifest, old_age: int) -> int:
        if (spent := after.privacy) and spent.period:
            return 50 + min(2 * spent.rounds, 4 * (spent.period.budget.rounds - spent.rounds))
        return 0 if self._settings["learning"]["optimiser"] == "mean" else old_age + 1
