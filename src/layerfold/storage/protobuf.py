"""The ledger's one call in etcd's own encoding. The numbers are those of its `rpc.proto` and `kv.proto`."""

import functools
from collections.abc import Callable

from layerfold.storage import gateway

TXN = "/etcdserverpb.KV/Txn"
_NUMBER, _BYTES = 0, 2
"""The only wire types that etcd's messages have."""
_BY_MOD_REVISION = 2
_OF_WRITES = bytes([2 << 3 | _BYTES]), bytes([3 << 3 | _BYTES])
"""How the results of a put and of a delete begin."""
_KEPT_SPAN_BYTES = range(1 << 10, 32 << 10)

Decoder = Callable[[bytes], gateway.Reply]


class Unreadable(ValueError):
    pass


def encode(request: gateway.Request) -> bytes:
    parts = [
        _bytes(1, _number(2, _BY_MOD_REVISION) + _bytes(3, guard.key) + _number(6, guard.mod_revision))
        for guard in request.compare
    ]
    parts += [_bytes(2, _operation(one)) for one in request.success]
    parts += [_bytes(3, _operation(one)) for one in request.failure]
    return b"".join(parts)


def _without_header(ranged: bytes) -> bytes:
    """Members that hold the same records give the same bytes after that."""
    has_one = len(ranged) > 1 and ranged[0] == 1 << 3 | _BYTES and ranged[1] < 128
    return ranged[2 + ranged[1] :] if has_one else ranged


def _each_record(rest: bytes) -> list[gateway.KeyValue]:
    items = _Message(rest).parts(2)
    return [_small_record(item) if len(item) <= gateway.SMALL_BYTES else _record(item) for item in items]


_each_record_again = functools.lru_cache(32)(_each_record)
"""Every confirmation has the same spans again."""


def _records(ranged: bytes) -> list[gateway.KeyValue]:
    rest = _without_header(ranged)
    return _each_record_again(rest) if len(rest) in _KEPT_SPAN_BYTES else _each_record(rest) if rest else []


def page_decoder() -> Decoder:
    """For one who asks several members for each page. Bytes that are the same again give the same objects."""
    last = functools.lru_cache(1)(lambda rest: list(map(_record, _Message(rest).parts(2))))
    return functools.partial(decode, records=lambda ranged: last(_without_header(ranged)))


def decode(data: bytes, records: Callable[[bytes], list[gateway.KeyValue]] = _records) -> gateway.Reply:
    reply, found = _Message(data), []
    for result in reply.parts(3):
        if not result.startswith(_OF_WRITES):
            for ranged in _Message(result).parts(1):
                found += records(ranged)
    if not (revision := _Message(reply.part(1)).numbers.get(3)):
        raise Unreadable("etcd's answer has no revision")
    results = [gateway.Result(gateway.Found(found))]
    return gateway.Reply(gateway.Header(revision), bool(reply.numbers.get(2)), results)


def _record(data: bytes) -> gateway.KeyValue:
    item = _Message(data)
    return gateway.KeyValue(item.part(1), item.numbers.get(3, 0), item.part(5))


_small_record = functools.lru_cache(1024)(_record)
"""The next poll has most of them again."""


def _operation(operation: gateway.Operation) -> bytes:
    if put := operation.request_put:
        return _bytes(2, _bytes(1, put.key) + _bytes(2, put.value))
    span = operation.request_delete_range or operation.request_range
    assert span
    keys = _bytes(1, span.key) + (span.range_end and _bytes(2, span.range_end))
    if operation.request_delete_range:
        return _bytes(3, keys)
    options = (3, span.limit), (4, span.revision), (7, span.serializable)
    return _bytes(1, keys + b"".join([_number(field, value) for field, value in options if value]))


def _number(field: int, value: int, wire_type: int = _NUMBER) -> bytes:
    encoded = [field << 3 | wire_type]
    while value > 127:
        encoded.append(value & 127 | 128)
        value >>= 7
    return bytes([*encoded, value])


def _bytes(field: int, value: bytes) -> bytes:
    if len(value) < 128:
        return b"%c%c%b" % (field << 3 | _BYTES, len(value), value)
    return _number(field, len(value), _BYTES) + value


def _varint(data: bytes, at: int) -> tuple[int, int]:
    """Its value, and where it ends."""
    value = shift = 0
    while (byte := data[at]) > 127:
        value, shift, at = value | (byte & 127) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1


class _Message:
    __slots__ = ("_parts", "numbers")

    def __init__(self, data: bytes) -> None:
        self.numbers: dict[int, int] = {}
        self._parts: dict[int, list[bytes]] = {}
        at = 0
        try:
            while at < len(data):
                tag = data[at]
                value = data[at + 1]
                at = at + 2
                if tag > 127 or value > 127:
                    tag, at = _varint(data, at - 2)
                    value, at = _varint(data, at)
                if tag & 7 == _NUMBER:
                    self.numbers[tag >> 3] = value
                elif tag & 7 == _BYTES and at + value <= len(data):
                    self._parts.setdefault(tag >> 3, []).append(data[at : (at := at + value)])
                else:
                    raise IndexError
        except IndexError:
            raise Unreadable("etcd's answer cannot be read") from None

    def parts(self, field: int) -> list[bytes]:
        return self._parts.get(field, [])

    def part(self, field: int) -> bytes:
        return self._parts.get(field, [b""])[-1]
