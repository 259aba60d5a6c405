# gRPC to etcd, by hand

## The problem

etcd's JSON gateway parses a request by reflection, calls its own gRPC port over a second TLS connection, and turns the answer into JSON. On five bare members with TLS, each call reading twelve records (`experiments/etcd_floor.py`, one run):

| etcd's ms a call | Gateway | gRPC |
|---|---|---|
| A write | 5.9 | 3.6 |
| A serializable read | 1.7 | 1.2 |

A real round makes about 1,800 writes and 3,600 such reads.

## Options

| Option | |
|---|---|
| `grpcio` | It has its own threads, TLS and connections. Ours reload certificates, and ask a node who it is between connecting and the first byte. It has no hook for the second. |
| `h2` and `protobuf` on our connections | `h2` is pure Python with an object for each frame and event. We estimate that it would give back much of the gain in the aggregator's loop. Not measured. |
| **One stream at a time, and one message, by hand** | `client/talk.py` and `storage/protobuf.py`, about 200 lines. |

Two things keep that small. A connection has one call at a time, as before. And **no header is ever decoded**: an answer is a whole message followed by trailers, and anything else is a refusal.
The reason is still needed, for `status` and for a request that can never be accepted. So after any failure a node's next call goes through the gateway, which the client must speak anyway for SQLite. The client already sends a failed call again.

`tests/storage/test_grpc.py` holds the two ways against each other on a real member, with and without TLS, and with writes of 1.4 MB that need flow control.

## Each lever alone

`experiments/confirmed_writes.py`: a write with its two confirmations, on five real nodes. The arms take turns call by call. Three spells, at a load near 25 on 32 cores:

| | etcd, ms | The client, ms |
|---|---|---|
| Before | 10.7, 11.0, 12.1 | 2.8, 3.0, 3.2 |
| [Confirming at once](confirming-at-once.md) | 9.0, 10.9, 9.2 | 2.6, 2.9, 2.9 |
| gRPC | 5.8, 9.2, 10.3 | 2.9, 3.4, 3.2 |
| **Both** | 6.5, 9.7, 7.7 | 2.8, 3.1, 3.1 |
| Both, sent to etcd's leader | 6.0, 8.0, 8.2 | 3.0, 3.2, 3.2 |

Two earlier runs, in spells of 20 calls, had means of 9.6 and 10.4 before, and 6.0 and 5.7 with both. The bare members had promised 13.1 against 6.0. What is left is mostly five members syncing their logs.

- **Our first client cost 0.5 ms more than JSON**, since msgspec is C and the new decoder is Python. It now remembers the small records that it has decoded, which the confirmations and the next poll repeat.
- **Calling the leader was not kept.** It saved 1.2 ms on bare members and was lost in the noise here. It would also put every aggregator's reads on the one member that all wait for.
