"""Trains on from an older version or another model's, at an operator's word.

The open round is ended as by `end-round`, so its updates are counted in it, once. But the version that it
publishes has the older weights, and its record says that no layer was applied. That is the usual single
transaction, so a crash leaves either the request or its result.
"""

import math
from collections.abc import Mapping

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from layerfold.aggregator.state.durable import top_up
from layerfold.aggregator.state.view import View
from layerfold.errors import Missing
from layerfold.learning.splits import Split
from layerfold.learning.state import decode_state
from layerfold.privacy.across_models import adopting
from layerfold.protocol import names
from layerfold.protocol.messages import Manifest, Origin, VersionRef
from layerfold.protocol.records import Config
from layerfold.protocol.weights import decode_manifest
from layerfold.storage.interfaces import Blobs


def pending(view: View) -> VersionRef | None:
    revert = view.config.revert
    return revert.target if revert and revert.round == view.round.number else None


def fresh_start(config: Config, up_to: float = math.inf) -> int:
    """The last version that a revert, restore or rescue has published or is about to, or else 0."""
    reverts = [config.revert.round, *(one.version for one in config.revert.last)] if config.revert else []
    return max(version for version in (0, config.release_floor, *reverts) if version <= up_to)


async def wanted(view: View, blobs: Blobs) -> Manifest | None:
    """The version whose weights the round must publish instead of its own."""
    if (target := pending(view)) is None:
        return None
    if target.model == view.model:
        return decode_manifest(await blobs.get(target.manifest))
    try:  # No node repairs a copy until a version lists it. If it is lost, the operator can make another.
        copy = decode_manifest(await blobs.get(target.manifest))
        files = copy.frozen, copy.learning, *(file for layer in copy.layers for file in layer.weights())
        await top_up(blobs, [file.name for file in files if file], view, blobs.get, at_once=4)
    except Missing:
        return None
    return copy


async def keeping_splits(older: Manifest, splits: Mapping[str, Split], view: View, blobs: Blobs) -> Manifest:
    """With a learning state that has those. A hostile phone is still there when the weights go back."""
    try:
        state = decode_state(await blobs.get(older.learning.name))
    except msgspec.DecodeError:  # The next round says so, and starts afresh.
        return older
    data = msgspec.json.encode(replace(state, splits=dict(splits)))
    file = names.version_file(view.round.number, "learning", data)
    await blobs.put({file.name: data}, view.storage)
    return replace(older, learning=file)


def reverted(trained: Manifest, older: Manifest) -> Manifest:
    """The optimiser starts afresh, since only the newest versions keep its state.

    Clips, prices and the rate's schedule go back with the weights, because the damage may have reached them.
    """
    assert trained.round
    record = trained.round
    outcomes = tuple(replace(outcome, applied=False, rate=0.0) for outcome in record.layers)
    if older.model == trained.model:
        trained = replace(trained, reverted_to=older.version)
    else:
        trained = replace(adopting(trained, older), taken_from=Origin(older.model or "", older.version))
    return replace(
        trained,
        layers=tuple(layer.without_state() for layer in older.layers),
        frozen=older.frozen,
        exported_as=(trained.exported_as or {}) | (older.exported_as or {}) or UNSET,
        learning=older.learning,
        round=replace(record, layers=outcomes),
    )
