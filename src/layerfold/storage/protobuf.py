"""The ledger's one call in etcd's own encoding. The numbers are those of its `rpc.proto` and `kv.proto`."""

import functools
from collections.abc import Callable

from layerfold.storage import gateway
from layerfold.storage._protobuf import fields, message, repeated

TXN = "/etcdserverpb.KV/Txn"
_NUMBER, _BYTES = 0, 2
"""The only wire types that etcd's messages have. A tag is a field's number, and then one of these."""
_HEADER, _SUCCEEDED, _RESULTS = 1 << 3 | _BYTES, 2 << 3 | _NUMBER, 3 << 3 | _BYTES
_REVISION = 3 << 3 | _NUMBER
_RANGED, _RECORDS = 1 << 3 | _BYTES, 2 << 3 | _BYTES
_KEY, _MOD_REVISION, _VALUE = 1 << 3 | _BYTES, 3 << 3 | _NUMBER, 5 << 3 | _BYTES
_BY_MOD_REVISION = 2

Decoder = Callable[[bytes], gateway.Reply]


class Unreadable(ValueError):
    pass


def encode(request: gateway.Request) -> bytes:
    parts = [
        message(1, message(2, _BY_MOD_REVISION, 3, one.key, 6, one.mod_revision)) for one in request.compare
    ]
    parts += [message(2, _operation(one)) for one in request.success]
    parts += [message(3, _operation(one)) for one in request.failure]
    return b"".join(parts)


def _operation(operation: gateway.Operation) -> bytes:
    if put := operation.request_put:
        return message(2, message(1, put.key, 2, put.value))
    span = operation.request_delete_range or operation.request_range
    assert span
    keys = message(1, span.key, 2, span.range_end) if span.range_end else message(1, span.key)
    if operation.request_delete_range:
        return message(3, keys)
    return message(1, keys + message(3, span.limit, 4, span.revision, 7, span.serializable))


def _records(ranged: bytes) -> list[gateway.KeyValue]:
    return [
        gateway.KeyValue(item.get(_KEY, b""), item.get(_MOD_REVISION, 0), item.get(_VALUE, b""))
        for item in map(fields, repeated(ranged, _RECORDS))
    ]


def _without_header(ranged: bytes) -> bytes:
    """Members that hold the same records give the same bytes after that."""
    has_one = len(ranged) > 1 and ranged[0] == _HEADER and ranged[1] < 128
    return ranged[2 + ranged[1] :] if has_one else ranged


def page_decoder() -> Decoder:
    """For one who asks several members for each page. Bytes that are the same again give the same objects."""
    last = functools.lru_cache(1)(_records)
    return functools.partial(decode, records=lambda ranged: last(_without_header(ranged)))


def decode(data: bytes, records: Callable[[bytes], list[gateway.KeyValue]] = _records) -> gateway.Reply:
    found = list[gateway.KeyValue]()
    try:
        reply = fields(data)
        for result in repeated(data, _RESULTS):
            for ranged in repeated(result, _RANGED):
                found += records(ranged)
        revision = fields(reply.get(_HEADER, b"")).get(_REVISION)
    except ValueError:
        raise Unreadable("etcd's answer cannot be read") from None
    if not revision:
        raise Unreadable("etcd's answer has no revision")
    results = [gateway.Result(gateway.Found(found))]
    return gateway.Reply(gateway.Header(revision), bool(reply.get(_SUCCEEDED)), results)
