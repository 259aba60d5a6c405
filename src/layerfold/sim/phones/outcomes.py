"""What became of each invited phone, and whether a published round agrees with it."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Literal

from msgspec import UNSET, Struct
from msgspec.structs import replace

from layerfold.protocol import names
from layerfold.protocol.messages import Manifest, Receipt

Fate = Literal["plain", "vanish", "vanish_sending", "late", "cut", "lost_receipt", "duplicate"]


class Outcome(Struct, kw_only=True):
    round: int
    phone: str
    maker: str
    fate: Fate
    result: str = "vanished"
    """"counted", "vanished", "gave_up" or the reason of a final refusal."""
    receipt: Receipt | None = None
    layers: tuple[int, ...] = ()
    examples: int = 0
    size_bytes: int = 0
    sent_bytes: int = 0
    """Every attempt's bytes."""
    sending_s: float = 0.0
    """What its own link needs for the body, once."""
    downloaded_bytes: int = 0
    sealed_bytes: int = 0
    """Those of them that came as sealed files."""
    on_time: bool = False
    """Its link and its training let it finish before the deadline in its invitation."""
    contradicted: bool = False
    """Two attempts with the same bytes got different answers."""
    began_at: float | None = None
    """When it first tried to reach a server with its update."""
    first_byte_at: float | None = None
    last_byte_at: float | None = None
    """When it first finished sending. Times are Unix seconds."""
    ended_at: float = 0.0
    """When it first had its answer, though a duplicate may still have been on its way."""


def receipts_of(outcomes: Iterable[Outcome]) -> list[Receipt]:
    return [outcome.receipt for outcome in outcomes if outcome.receipt]


def applied(manifest: Manifest, outcomes: Iterable[Outcome]) -> list[Receipt]:
    """The receipts, without the layers that the record names as in dropped buckets."""
    layers = enumerate(manifest.round.layers if manifest.round else ())
    gone = {
        (at, one.maker, cell) for at, layer in layers for one in layer.dropped or () for cell in one.cells
    }
    if not gone:
        return receipts_of(outcomes)
    return [
        replace(
            each, layers=tuple(one for one in each.layers if (one.layer, each.maker, one.cell) not in gone)
        )
        for each in receipts_of(outcomes)
    ]


def _phone_problem(outcome: Outcome, version: int) -> str | None:
    receipt = outcome.receipt
    if outcome.contradicted:
        return "got two different answers for one update"
    if receipt is None:
        return None if outcome.result in ("vanished", "stale") else f"ended with {outcome.result}"
    if outcome.fate == "late":
        return "was counted after the round was published"
    stated = (receipt.round, receipt.maker, receipt.phone, receipt.examples)
    if stated != (version, outcome.maker, outcome.phone, 1 if receipt.blinded else outcome.examples):
        return "got a receipt for another update"
    if sorted(counted.layer for counted in receipt.layers) != sorted(outcome.layers):
        return "got a receipt for other layers than it sent"
    return None


def check_round(
    manifest: Manifest,
    outcomes: Sequence[Outcome],
    hashes: Mapping[int, str],
    unknown_layers: Collection[int] = (),
    are_masked: bool = False,
) -> list[str]:
    """List every way in which a version differs from its receipts. `hashes` are the recomputed totals'.

    A private round's cannot be checked, since phones lack the noise's key. Nor can those of
    `unknown_layers`, which hold updates that the caller did not send. Hashes that `are_masked` are of
    the sums of codes, which hold no noise yet, and so are checked in a private round too.
    """
    record, receipts = manifest.round, receipts_of(outcomes)
    if record is None:
        return [f"version {manifest.version} was not made by a round"]
    problems = [
        f"{outcome.maker}/{outcome.phone} {problem}"
        for outcome in outcomes
        if (problem := _phone_problem(outcome, manifest.version))
    ]
    phones = Counter((receipt.maker, receipt.phone) for receipt in receipts)
    problems += [
        f"{maker}/{phone} has {count} receipts" for (maker, phone), count in phones.items() if count > 1
    ]
    if record.phones != len(receipts):
        problems.append(
            f"the manifest counts {record.phones} phones, and these hold {len(receipts)} receipts"
        )
    kept = Counter(one.layer for receipt in applied(manifest, outcomes) for one in receipt.layers)
    for index, layer in enumerate(record.layers):
        if (due := hashes.get(index)) and layer.keyed_hash:
            due = names.keyed_hash(due, (receipt.digest for receipt in receipts))
        is_shut = layer.opened == 0 and not layer.applied
        is_recomputed = not (is_shut or (manifest.is_private and not are_masked) or index in unknown_layers)
        weights = [one.weight for receipt in receipts for one in receipt.layers if one.layer == index]
        if (layer.phones, layer.weight) != (len(weights), sum(weights)):
            problems.append(
                f"layer {index} has {layer.phones} phones of weight {layer.weight} in the manifest, "
                f"and {len(weights)} of weight {sum(weights)} in the receipts"
            )
        elif not is_shut and layer.opened not in (UNSET, kept[index]):
            problems.append(f"layer {index} has phones that are neither opened nor in a dropped bucket")
        elif is_recomputed and (layer.keyed_hash or layer.total_hash) != due:
            problems.append(f"layer {index}'s total is not the sum of what was sent")
        if layer.applied != (kept[index] >= record.quorum and manifest.reverted_to is None):
            problems.append(
                f"layer {index} has {kept[index]} of {record.quorum}, and applied={layer.applied}"
            )
    return problems
