# Handshakes go last

## The problem

At twice the load that they could serve, aggregators [counted a fifth of what they could](bugs/retries-handshakes-took-the-processor.md), and stayed there after the load had gone. [The last attempt](full-loops.md) had made refusals cheap for the loop. It had not made them cheap for the process.

## The arithmetic

On the slow servers of the sweep, a handshake costs about 0.8 ms, and all the rest of a counted phone 2.5 ms. Suppose that every phone gets exactly one handshake, and the surplus are told to go away for free. A server that has no spare core then counts:

| Load | 1× | 2× | 4× | 8× |
|---|---|---|---|---|
| Share of its peak | 1 | 0.68 | 0.04 | None |

So no answer is cheap enough, however well it ends the retries. Such a server must leave most callers without a handshake. A server with spare cores is in the opposite position: its handshakes cost the loop nothing, and each one can send a phone away for good.

A caller without a handshake can be reset, or left waiting. An app of 0.7.0 asks about 35 times in its minute if it is reset, and about 8 times if it has to time out. Accepting and closing a connection costs about 25 µs there.

## What we built

- **New connections wait in a lobby** (`support/wire/lobby.c`), with no handshake and no reset. It replaces two rules that reset them. Once a line is half a second long it goes newest first, and it passes over callers that have hung up.
- **Handshakes give way while the loop is behind and short of cores.** Behind means that a request has waited 0.1 s. Short of cores means that the scheduler kept the loop waiting for 15% as long as it ran, which covers a container's limit too. One handshake then begins for every four requests that the loop takes. With none, a stranger's flood on a few kept connections would shut every phone out.
- **The lobby has a line for each sort of caller,** by the ciphers in its hello and, in a private network, by its address. The lines take turns, so a probe is second at worst beside one crowd. The operator's commands offer fewer ciphers than Python's default, which sets them apart from Python's phones.
- **A check-in in a standing queue is told to come back** in 15 to 90 s. A full queue still says `overloaded`, since that can be a stall of one server, and another may serve.
- **Both clients pause for 3 to 6 s** after each turn in which no server said a word.

## Figures

`python -m benchmarks.overload_sweep --threads 4 --probe /healthz,/v1/admin/status`, with `--capacity 21`, or 16 for six models. Two aggregators have 6% of a core each, on a shared AMD EPYC whose other cores were full. Each row is one run, and cells are phones counted a second. The most that any run of one model counted was 26.7, and of six 15.3.

| One model | 1× | 2× | 4× | 8× | Probes that failed |
|---|---|---|---|---|---|
| 0.7.0 | 20.7 | 3.8 | 3.2 | | Half at 2×, and then nearly all |
| A lobby of 625, phones of 0.7.0 | 19.4 | 24.9 | 12.7 | 12.7 | 2 of 211 |
| **A lobby of 6,666, phones of 0.7.0** | | 26.7 | 25.3 | 20.8 | None |
| The same, with the phones' pause, on a fuller host | | 17.7 | 19.4 | 16.7 | None |
| The same, with `--threads 1 --unpinned`, as under a container's limit | | 25.5 | 25.6 | | None |

| Six models | 1× | 2× | 4× |
|---|---|---|---|
| 0.7.0 | 3.0 | 0.6 | 0.7 |
| **Now** | 15.3 | 8.5 | 6.5 |
| [A crowded visitor passes no check-in on](experiments/crowded_visitor_sends_phones_home.patch) | 13.1 | 9.2 | 10.7 |

The host's noise is as large as the effect of the phones' pause, so we have not shown that it gains anything by itself. By arithmetic it cuts 8 tries to about 6, and 35 to about 22.

The come-back is for servers with spare cores. To see it, [only the loops were slowed](experiments/slow_loops/sitecustomize.py), 15 times, with `--unpinned --share 8 --capacity 30`. One run each, and the loops' speed wandered with the host:

| | 1× | 2× | 4× | 8× | At 8×: connections a second, cores, phones under way |
|---|---|---|---|---|---|
| 0.7.0 | 30.1 | 38.2 | 38.7 | 37.6 | 1,427, 0.89, 10,559 |
| **Now** | 31.5 | 34.9 | 53.5 | 42.7 | 319, 0.39, 1,050 |

So spare cores had always kept the count up. What the come-back removes is the backlog: it was gone 20 s after the load fell, when 0.7.0 still had 8,593 phones under way.

## What failed, and what we left

| Try | Result |
|---|---|
| A small lobby | We had kept it to half of the low descriptors, which invited phones need for their kept connections. It overflowed at 4×, each overflow was a reset, and connections rose from 400 a second to 1,400. The lobby now moves its sockets to higher numbers, and may hold a third of all descriptors. |
| Leaving the surplus in the kernel's backlog | Not built. It is free, but nobody can find a probe in there. |
| A port for probes | Not built. Every deployment would have to change before it was safe. |
| The lowest priority for the handshakes' threads | Not built. It does nothing under a container's limit, and a process cannot take it back. |
| Operators that offer no DHE ciphers | This Python offers none either, so they shared the phones' line. A test caught it. |
| A line for every private address | Phones that each had one would have filled the table, and put the probes in with them. A library now has lines for eight hosts, and the rest share one. |
| A crowded visitor that passes no check-in on | Better at 4× in one run. But real phones offer several models, and behind a balancer a visitor must pass everything on. It would have been one more rule beside the 23 that govern load. |

## The wall

- **At 8×, old apps' retries cost a fifth of the processor,** at about 1,000 connections a second that are only accepted and closed. Going below that means not looking at them, and so not finding the probes.
- **An upload on a new connection waits with the check-ins.** Nothing before the handshake tells them apart. The slowest 1% of uploads took 3 to 90 s from their first try.
- **With several models that still halves the count.** A phone that times out at its model's home asks a visitor, and is invited through it. Its upload then needs a new connection, fails over too, and is passed on at several times the cost. Standbys join, since the homes seem to have failed. Two leads are a line for the addresses of invited phones, and one queue for direct and passed-on requests.
- A line's turns go to whoever imitates its sort. Strangers with public addresses can hold at most 61 lines.
