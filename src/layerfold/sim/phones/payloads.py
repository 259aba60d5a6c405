"""Generated updates that cost almost nothing to make, send or check.

An update is a fresh header and a few layers from a small pool of files, which all processes map.
"""

import asyncio
import mmap
import os
import random
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, BinaryIO, Literal, NamedTuple

import msgspec
import numpy as np

from layerfold.client import Client
from layerfold.client.body import Piece
from layerfold.learning.choice import choose
from layerfold.masks.envelope import Sender
from layerfold.masks.terms import Round
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.update import Wire, encode_update
from layerfold.sim import shapes, totals
from layerfold.sim.phones.masked_payloads import MaskedPool
from layerfold.sim.phones.population import Phone, battery_costs, skewed_layers

Choice = Literal["skewed", "priced", "same"]
"""The customer's skew; that skew less the server's prices; or the top four layers for every phone."""

_VARIANTS = 3
_THREADS = min(8, os.cpu_count() or 1)
DELTA_SCALE = 2e-4


class Assembled(NamedTuple):
    parts: list[Piece]
    layers: tuple[int, ...]
    examples: int

    @property
    def size_bytes(self) -> int:
        return sum(len(part.data) for part in self.parts)


class _Payload(NamedTuple):
    whole: memoryview
    """An update of this one layer."""
    header: dict[str, Any]
    values: Piece


def _path(directory: Path, layer: int, variant: int) -> Path:
    return directory / f"{layer}-{variant}.safetensors"


def _variant(phone: str, layer: int) -> int:
    return zlib.crc32(f"{phone}/{layer}".encode()) % _VARIANTS


def write_pool(directory: Path, layout: Layout, wire: Wire, seed: int) -> None:
    """The same arguments give the same files on any machine, so a pool never has to be copied."""

    def write(layer: int) -> None:
        for variant in range(_VARIANTS):
            rng = np.random.default_rng([seed, layer, variant])
            values = shapes.generate(layout.layers[layer], DELTA_SCALE, rng)
            _path(directory, layer, variant).write_bytes(encode_update(layout, {layer: values}, 1, wire))

    directory.mkdir(exist_ok=True)
    (directory / "layout.json").write_bytes(msgspec.json.encode(layout))
    with ThreadPoolExecutor(_THREADS) as threads:
        list(threads.map(write, range(len(layout.layers))))


def _map(file: BinaryIO) -> _Payload:
    whole = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    start = 8 + int.from_bytes(whole[:8], "little")
    return _Payload(whole, msgspec.json.decode(whole[8:start]), Piece(whole[start:]))


class PayloadSource:
    def __init__(
        self, layout: Layout, pool: dict[tuple[int, int], _Payload], choice: Choice, directory: Path
    ) -> None:
        self.layout, self._pool, self._choice, self._directory = layout, pool, choice, directory
        self.masked: dict[int, MaskedPool] = {}
        """By round, for the last two."""

    def _masked_pool(self, round: Round) -> MaskedPool:
        if (number := round.terms.round) not in self.masked:
            for old in sorted(self.masked)[:-1]:
                self.masked.pop(old).delete()
            self.masked[number] = MaskedPool(self._directory, self.layout, round)
        return self.masked[number]

    async def update(self, phone: Phone, invitation: Invitation, client: Client) -> Assembled:
        layers = self._layers(phone, invitation)
        if not (invitation.terms and (own := client.masking)):
            return self.assemble(phone.name, layers, phone.examples)
        pool = self._masked_pool(await client.terms(invitation))
        examples = 1 if invitation.private_layers else phone.examples
        sender = Sender(own.voucher, own.key, examples)
        return Assembled(pool.pieces(phone.name, sender, layers), tuple(layers), examples)

    def assemble(self, phone: str, layers: Sequence[int], examples: int) -> Assembled:
        metadata, entries, parts, position = {}, {}, [], 0
        for layer in layers:
            payload = self._pool[layer, _variant(phone, layer)]
            for name, entry in payload.header.items():
                if name == "__metadata__":
                    metadata.update(entry)
                else:
                    start, end = entry["data_offsets"]
                    entries[name] = entry | {"data_offsets": (position + start, position + end)}
            parts.append(payload.values)
            position += len(payload.values.data)
        # The name makes every phone's bytes, and so its digest, its own.
        metadata.update(examples=str(examples), phone=phone)
        header = msgspec.json.encode({"__metadata__": metadata, **entries})
        header += b" " * (-len(header) % 8)
        first = Piece(memoryview(len(header).to_bytes(8, "little") + header))
        return Assembled([first, *parts], tuple(layers), examples)

    def alike(self, receipts: Sequence[Receipt]) -> list[list[Receipt]]:
        """In groups whose updates had the same values."""
        groups = defaultdict[tuple[tuple[int, int], ...], list[Receipt]](list)
        for receipt in receipts:
            key = tuple((one.layer, _variant(receipt.phone, one.layer)) for one in receipt.layers)
            groups[key].append(receipt)
        return list(groups.values())

    async def total_hashes(self, receipts: Sequence[Receipt], terms: Round | None = None) -> dict[int, str]:
        """Phones that sent one payload with one multiplier are rounded once, together."""
        if terms:
            pool, layers = self._masked_pool(terms), {one.layer for each in receipts for one in each.layers}
            return {layer: await asyncio.to_thread(pool.total_hash, layer, receipts) for layer in layers}
        times: dict[int, dict[int, Counter[float]]] = defaultdict(lambda: defaultdict(Counter))
        for receipt in receipts:
            for one in receipt.layers:
                times[one.layer][_variant(receipt.phone, one.layer)][one.multiplier] += 1 << one.shift

        def recompute(layer: int) -> str:
            total = np.zeros(self.layout.layers[layer].size, np.int64)
            for variant, counts in times[layer].items():
                values = totals.sent_values(self.layout, self._pool[layer, variant].whole, layer)
                totals.fold_many(total, values, counts)
            return totals.total_hash(total)

        with ThreadPoolExecutor(_THREADS) as threads:
            hashes = await asyncio.gather(*(asyncio.wrap_future(threads.submit(recompute, i)) for i in times))
        return dict(zip(times, hashes, strict=True))

    def _layers(self, phone: Phone, invitation: Invitation) -> list[int]:
        count, most = len(self.layout.layers), invitation.max_layers
        if invitation.private_layers:
            return list(invitation.private_layers)
        if self._choice == "same":
            return list(range(count))[-min(4, most) :]
        if self._choice == "skewed":
            return skewed_layers(phone.profile, count, random.Random(phone.seed + invitation.round))[-most:]
        prices = [price + cost for price, cost in zip(invitation.prices, battery_costs(count), strict=True)]
        rng = np.random.default_rng([phone.seed, invitation.round])
        return choose(self.layout, phone.profile, prices, None, most, rng)


@contextmanager
def open_pool(directory: Path, choice: Choice = "skewed") -> Iterator[PayloadSource]:
    layout = msgspec.json.decode((directory / "layout.json").read_bytes(), type=Layout)
    with ExitStack() as stack:
        pool = {
            (layer, variant): _map(stack.enter_context(_path(directory, layer, variant).open("rb")))
            for layer in range(len(layout.layers))
            for variant in range(_VARIANTS)
        }
        yield PayloadSource(layout, pool, choice, directory)
