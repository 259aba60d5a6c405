"""The servers' side of a rehearsed round. The aggregators' own scheme makes every decision and every sum.

Admission, the ledger and the network are left out. So are masks, whose sums differ only by their rounding.
"""

import asyncio
import math
from collections.abc import Callable
from typing import TypeVar, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from layerfold.aggregator.closing import stepping
from layerfold.aggregator.schemes.opening import Schemes
from layerfold.aggregator.state.commits import Commit, Receipts
from layerfold.aggregator.state.digest import Counts, Final
from layerfold.aggregator.state.scheme import AnyScheme, Guest, Sealed
from layerfold.aggregator.state.view import View
from layerfold.holder.client import Holders
from layerfold.learning.sums import SumPart
from layerfold.privacy import record
from layerfold.protocol import names, records
from layerfold.protocol.messages import Invitation, Manifest, Profile, Receipt, VersionRef
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import Ticket
from layerfold.sim.rehearsal.scale import Scale
from layerfold.sim.rehearsal.shelf import Shelf
from layerfold.sim.rehearsal.users import User
from layerfold.storage.interfaces import Blobs, Entry, Ledger, Snapshot
from layerfold.trust.seal import SealKey

T = TypeVar("T")


async def _compute(work: Callable[[], T]) -> T:
    return await asyncio.to_thread(work)


def needed(manifest: Manifest, settings: RoundSettings) -> set[str]:
    """The names of the files from which a rehearsal can go on after this version."""
    found = [manifest.frozen, manifest.learning, *manifest.assets.values()]
    found += manifest.layer_files(settings.recipe.known_precision)
    found += [file for layer in manifest.layers for file in stepping.needed(layer)]
    turns = manifest.privacy.turns if manifest.privacy else ()
    return {file.name for file in found if file} | {file.name for file in turns}


def _view(base: VersionRef, settings: RoundSettings) -> View:
    """Of a ledger in which nothing has happened but the opening of the round."""
    written = {
        records.ROUND: records.Round(base=base, settings=settings, opened_at=0.0),
        records.CONFIG: records.Config(settings=settings, makers={}, operators={}),
        records.SECRETS: records.Secrets(b"", b""),
        records.STORAGE: records.StorageMap({}),
    }
    return View(Snapshot(1, {key: Entry(msgspec.json.encode(one), 1) for key, one in written.items()}))


class Round:
    """One round: `invite` and `count` each phone, and then `close`."""

    def __init__(self, scheme: AnyScheme, view: View, shelf: Shelf, scale: Scale) -> None:
        self._scheme = scheme
        self._view = view
        self._shelf = shelf
        self._scale = scale
        self._sums = {layer: scheme.new_sum(layer) for layer in scheme.layers}
        self._folding = {layer: asyncio.Lock() for layer in scheme.layers}
        self._receipts: list[Receipt] = []
        self.counts = Counts([0] * len(scheme.base.layers), [0] * len(scheme.base.layers))

    @classmethod
    async def open(cls, shelf: Shelf, base: Manifest, scale: Scale, seed: int) -> "Round":
        """The seed decides the noise."""
        file = names.version_file(base.version, "manifest", data := msgspec.json.encode(base))
        shelf.write({file.name: data})
        view = _view(VersionRef(base.version, file.name, ""), replace(scale.played, masks="off"))
        key = SealKey(seed.to_bytes(32))
        # Only a masked round asks the ledger or a key holder.
        scheme = await Schemes(cast(Blobs, shelf), key, cast(Ledger, None), cast(Holders, None)).open(view)
        if scale.played.budget:
            scheme.settings = scale.played  # Under every maker's noise, layers search more warily.
        return cls(scheme, view, shelf, scale)

    @property
    def is_spent(self) -> bool:
        return self._scheme.is_spent

    def _phone(self, user: User) -> str:
        """Under a budget a phone rests after its turn, so a user's text stands for a new one each time."""
        return f"{user.phone}-{self._scheme.number}"

    def invite(self, user: User, profile: Profile) -> Invitation:
        scheme = self._scheme
        settings = self._scheme.settings
        draft = Invitation(
            "", scheme.number, self._view.round.base, 0.0, [], settings.max_layers, "", recipe=settings.recipe
        )
        counted = [0] * len(scheme.base.layers)
        return scheme.invite(draft, Guest(user.maker, self._phone(user), profile, counted, None))

    async def count(self, user: User, profile: Profile, invitation: Invitation, body: names.Bytes) -> None:
        scheme = self._scheme
        ticket = Ticket(scheme.number, user.maker, self._phone(user), "", profile, invitation.private_layers)
        receipt, layers = await _compute(lambda: scheme.check(ticket, names.digest(body), body))
        for one in layers:
            async with self._folding[one.counted.layer]:
                await asyncio.to_thread(self._sums[one.counted.layer].add, one)
            self.counts.by_layer[one.counted.layer] += 1
            self.counts.weights[one.counted.layer] += one.counted.weight
        self.counts.phones += 1
        self.counts.by_maker[user.maker] = self.counts.by_maker.get(user.maker, 0) + 1
        self._receipts.append(receipt)

    async def close(self, threads: int) -> Manifest:
        """The next version, whose files are then on the shelf."""
        scheme = self._scheme
        base = self._scheme.base
        sealed = self._sealed()
        final = await scheme.finalise(sealed, _compute)
        slots = asyncio.Semaphore(threads)

        async def reduce(layer: int) -> records.Reduced:
            async with slots:
                return await self._reduce(final, layer)

        trained = [layer for layer in scheme.layers if sealed.counts.by_layer[layer]]
        results = dict(zip(trained, await asyncio.gather(*map(reduce, trained)), strict=True))
        learning = msgspec.json.encode(scheme.learnt(scheme.advance(sealed.receipts.whole()), results))
        file = names.version_file(scheme.number, "learning", learning)
        spent, blobs = scheme.spending(sealed)
        self._shelf.write(blobs | {file.name: learning})
        return replace(
            base,
            version=scheme.number,
            previous=self._view.round.base.manifest,
            layers=tuple(results[i].files if i in results else old for i, old in enumerate(base.layers)),
            learning=file,
            privacy=record.after_round(base, spent, None, len(self._receipts)),
        )

    def _sealed(self) -> Sealed:
        receipts = Receipts(self._scheme.number)
        if self._receipts:
            receipts.add(Commit("", 0, Table.of(sorted(self._receipts, key=lambda one: one.phone))))
        return Sealed(self._view, self.counts, receipts, False)

    async def _reduce(self, final: Final, layer: int) -> records.Reduced:
        scheme = self._scheme
        old = self._scheme.base.layers[layer]
        counted = records.Count(final.counts.by_layer[layer], final.counts.weights[layer])
        blank = records.Reduced(0, "", old, 0.0)
        total = scheme.new_total(layer)
        for part in self._sums.pop(layer).whole():
            await asyncio.to_thread(lambda part: total.add(self._as_if_all_came(part)), part)
        result, mean = await scheme.release(final, layer, total, counted, blank, _compute)
        if mean is None or counted.phones < scheme.settings.quorum:
            return result

        def step() -> records.Reduced:
            stored: list[names.Bytes] = [self._shelf.read(file.name) for file in stepping.needed(old)]
            if not (taken := stepping.step(scheme, final, layer, mean, stored)):
                return result
            files, blobs = stepping.encode(scheme, layer, *taken)
            wanted = *stepping.needed(files), files.file(scheme.settings.recipe.known_precision)
            self._shelf.write({file.name: blobs[file.name] for file in wanted})
            return replace(result, files=files, rate=taken.stepped.rate, pace=taken.stepped.pace)

        return await _compute(step)

    def _as_if_all_came(self, part: SumPart) -> SumPart:
        """A private total is as far above one draw of noise as the real round's is above all of its own."""
        if not self._scheme.settings.budget:
            return part
        gain = self._scale.real_phones / len(self._receipts) / math.sqrt(self._scale.draws)
        values = np.frombuffer(part.data, part.dtype) * math.ldexp(gain, part.shift)
        return SumPart(np.rint(values, out=values).astype(np.int64).data.cast("B"), "<i8", 0)
