"""Up to ledger format 4, a log's record was a whole upload, after a JSON list of its counted layers."""

from collections.abc import Callable, Container, Iterator

import msgspec

from layerfold.learning.fixed_point import Scaled
from layerfold.protocol.messages import CountedLayer
from layerfold.protocol.update import Update
from layerfold.trust.seal import Seal


def is_old(head: memoryview) -> bool:
    return head[0] == ord("[")


def read(
    head: memoryview,
    body: memoryview,
    seal: Seal,
    parse: Callable[[memoryview], Update],
    wanted: Container[int],
) -> Iterator[Scaled]:
    counting = msgspec.json.decode(head, type=list[tuple[CountedLayer, int]])
    if counting := [(counted, peak) for counted, peak in counting if counted.layer in wanted]:
        layers = parse(seal.open(body)).layers
        yield from (Scaled(counted, layers[counted.layer], peak) for counted, peak in counting)
