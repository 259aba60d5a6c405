# One stranger could stop a server

## The problem

A review sent TLS 1.3 key updates down one connection, with no token, at 13 Mbit/s. `SSL_read` does not return while they keep
coming, and it ran on the event loop. `/healthz` waited the stream's whole 20 s, and the aggregator was fenced. The same review found that
200 slow uploads held 135 MB of kernel memory outside `memory_mb`, and that a batch on the stack overflowed a thread of 128 KiB.

## Time

| Option | Result |
|---|---|
| Clear `SSL_MODE_AUTO_RETRY`, so that each key update ends a call | The wait fell to 0.02 s. But it cures one kind. Empty records, padding and records of one byte keep a call or a step going too, and a lane gives its oldest link the thread straight back. |
| Charge each peer the time that it takes | Not built. A thread's own clock costs a system call, and the wall clock would cut off honest phones on a busy machine. |
| **OpenSSL sees only memory, and data earns credit** | Chosen. The review's stream is cut off within its first 32 updates, and `/healthz` waited 0.01 s. |

A call can now do no more than the 256 KiB that it is lent. Bytes that may not fit in the job are peeked at, and taken from the socket as far as OpenSSL used them, so a poller still
sees every record that is left. That is two system calls for a small message, as before.

A peer starts with 256 KiB of credit, and never has more. A byte of data earns four. Each byte on the wire costs one, a record 128 more, and a key update 8 KiB. The tolls follow the costs: a key update takes about
16 µs (1.2 million in those 20 s), where a record takes well under one. So honest peers cannot notice, short of sending thousands of records of a few bytes in a row.

It also settled two doubts. OpenSSL forbids a read after `SSL_ERROR_SYSCALL`, and a retried write needs `SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER`. With no socket it can meet neither case.

Storage nodes have a thread for each connection, and limited only silence. A caller without a certificate now has 10 s in all. The first attempt set that limit on each call,
and the test hung: inside one call a trickle kept renewing it.

## Kernel memory

`SO_RCVLOWAT` has the kernel gather a megabyte before it wakes a thread, which halves the cost of a slow upload. At 12,000 uploads that asks for 8 GB. A lane now has a budget, a ninth of
`memory_mb`, and each link may have a 64th of what is left. A few dozen uploads get the whole megabyte, and a crowd converges on equal shares with no count of its members. The default of `memory_mb` rose by that ninth, so that the pool is as large as before.

Downloads' send buffers [got a budget of the same kind later](download-floor.md#memory), and each is now a tenth.

## Patching TLS

`pip install -U cryptography` overrides both pins and exits 0, and upstream deletes bindings that pyOpenSSL does not use. Naming Layerfold in the same command keeps the pins. `layerfold check-tls` then shakes hands,
moves a megabyte and checks a wrong host name, before any server is restarted. `make test-newest-tls` says whether the pins can be raised.

A key with a passphrase made OpenSSL ask at the terminal, on the event loop. Reloading was written twice, and is now `tls.Following`, which also refuses a certificate that is out of date.
