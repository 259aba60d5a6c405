"""The most that a round's close writes on each node. No I/O."""

from collections.abc import Iterator

from layerfold.learning import whitening
from layerfold.learning.rates import SEARCH_STEPS
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import LayerFiles, Manifest
from layerfold.storage.node.earmarks import Room

_STATE_BYTES_A_VALUE = {"mean": 0, "momentum": 6, "adam": 10, "muon": 6}
_WHITENED_BYTES_A_VALUE = 2
"""More, beside the covariances."""
_STATE_HEADER_BYTES = 1024
_RECORD_BYTES_A_LAYER = 8192
"""In the manifest and the learning state, where a layer's probe is most of it."""
_SMALL_FILES = 8
"""The folder, the manifest, its marker, the learning state, the scores, and a first list of each kind."""


def most_written(base: Manifest) -> dict[str, Room]:
    """By optimiser, if every layer changes, and takes up whitening and an average as soon as it may.

    `base` may be one version behind. Lists of receipts are taken to double at most. Any more of them comes
    out of the part of the ledger's reserve that a close may use.
    """

    def of_layers(optimiser: str) -> Iterator[int]:
        for layer, files in zip(base.layout.layers, base.layers, strict=False):
            yield from _file_sizes(layer, files, optimiser, base.version)

    lists = [file.size_bytes for file in base.round.receipts] if base.round else []
    others = [*lists, *lists, _RECORD_BYTES_A_LAYER * len(base.layers), *[1] * _SMALL_FILES]
    return {optimiser: Room.of([*of_layers(optimiser), *others]) for optimiser in _STATE_BYTES_A_VALUE}


def _file_sizes(layer: Layer, files: LayerFiles, optimiser: str, version: int) -> Iterator[int]:
    """A layer has had no more steps than its model has versions, unless it came with them."""
    exact_bytes, steps = files.float32.size_bytes, max(version, files.steps, files.known_age)
    trained = {file.name: file.size_bytes for file in (files.float32, files.bfloat16, files.int6) if file}
    yield from trained.values()  # A head's 6-bit and 8-bit files are its bfloat16 one.
    if not files.int6:
        yield exact_bytes
    if has_average := files.average or steps + 2 > SEARCH_STEPS:
        yield exact_bytes
    if has_average or not (files.int8 and files.int8.name in trained):
        yield files.int8.size_bytes if files.int8 else exact_bytes
    method = "adam" if (optimiser, layer.kind) == ("muon", "head") else optimiser
    if state_bytes := layer.size * _STATE_BYTES_A_VALUE[method]:
        if method == "muon" and steps and (covariances := whitening.stored_values(layer)):
            state_bytes += _WHITENED_BYTES_A_VALUE * layer.size + 4 * covariances
        yield state_bytes + _STATE_HEADER_BYTES
