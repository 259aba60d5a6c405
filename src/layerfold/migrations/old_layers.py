"""Releases up to 0.4.0 stored no 8-bit files. A layer that no phone trains would never get one."""

import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.protocol import names, weights
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import LayerFiles
from layerfold.protocol.records import StorageMap
from layerfold.storage.interfaces import Blobs
from layerfold.support import logs

logger = logging.getLogger(__name__)

Compute = Callable[[Callable[[], memoryview]], Awaitable[memoryview]]


async def with_8_bits(
    blobs: Blobs, storage: StorageMap, number: int, layer: Layer, files: LayerFiles, compute: Compute
) -> LayerFiles:
    """For version `number`, which must be published even if the layer's weights are lost."""
    try:
        shipped = await blobs.get(files.file("average").name)
    except Missing as error:
        logs.event(logger, "old_layer_missing", logging.WARNING, why=str(error))
        return files
    data = await compute(
        lambda: weights.encode_file(weights.in_8_bits(layer, weights.decode_tensors(layer, shipped)))
    )
    file = names.version_file(number, "weights", data)
    await blobs.put({file.name: data}, storage)
    return replace(files, int8=file)
