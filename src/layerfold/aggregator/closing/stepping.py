"""One layer's way from its old files and a round's mean to its new files. No I/O. Rehearsals use it too."""

from typing import NamedTuple

import msgspec

from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.scheme import AnyScheme
from layerfold.learning import optimiser
from layerfold.protocol import names, weights
from layerfold.protocol.messages import FileRef, LayerFiles
from layerfold.protocol.weights import Floats


class Taken(NamedTuple):
    stepped: optimiser.Step
    average: Floats | None
    """The weights to ship, if they are not the stepped ones."""


def needed(files: LayerFiles) -> list[FileRef]:
    """The layer's float32 file, and then its state and its average if it has them."""
    return [file for file in (files.float32, files.state, files.average) if file]


def step(scheme: AnyScheme, final: Final, index: int, mean: Floats, old: list[names.Bytes]) -> Taken | None:
    """None if the layer must carry over. `old` has the `needed` files, and is emptied to bound the memory."""
    layer = scheme.base.layout.layers[index]
    files = scheme.base.layers[index]
    average = old.pop() if files.average else None
    state = weights.decode_state(old.pop()) if files.state else {}
    flat = weights.view_layer(layer, old.pop())
    stepped = scheme.step(final, index, flat, mean, state)
    if not stepped:
        return None
    shipped = flat if average is None else weights.view_layer(layer, average)
    return Taken(stepped, optimiser.averaged(shipped, stepped.weights, scheme.age(index, stepped)))


def encode(
    scheme: AnyScheme, index: int, stepped: optimiser.Step, average: Floats | None
) -> tuple[LayerFiles, dict[str, memoryview]]:
    """The layer's new files, and their bytes by name."""
    files, blobs = weights.encode_layer(
        scheme.number,
        scheme.base.layout.layers[index],
        stepped.weights,
        stepped.state.get("momentum"),
        average,
    )

    def add(kind: names.Kind, data: memoryview) -> FileRef:
        file = names.version_file(scheme.number, kind, data)
        blobs[file.name] = data
        return file

    state = add("state", weights.encode_file(optimiser.stored(stepped.state))) if stepped.state else None
    files = files.counted(scheme.base.layers[index].steps + 1, scheme.age(index, stepped))
    return msgspec.structs.replace(files, state=state), blobs
