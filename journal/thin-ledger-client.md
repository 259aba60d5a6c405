# A thin client of the ledger

## The problem

With five members, one call to the ledger is three HTTP exchanges: the call, and two confirmations. A busy aggregator makes about six exchanges a second, and an idle one two, besides its looks at the nodes.
Each went through aiohttp's session, request and response, and asyncio's TLS, which is Python too. Three quarters of an idle aggregator's profile was the interpreter.

The floor is the wake-ups. On this machine a thread that wakes cold, makes four `stat` calls and sleeps again takes 0.27 ms. A confirmed call wakes the loop for two or three answers, so it cannot cost much under 0.7 ms.

## What changed

| Change | Why |
|---|---|
| `storage/client/line.py`: one connection is the native link that carries blobs, httptools and one future. `calls.py` keeps such connections. | A request is one string and one `send`, and an answer one `recv`. The loop watches a connection for its whole life, so a call changes nothing in the poller. |
| A confirmation starts a task only for a member that it asks, and has one timer. | It had started a task and a timer for every other member, and then cancelled the half that were never needed. |
| A confirming answer is opened once. | Its checksums were computed twice. |

Who is asked, when, and what counts as a confirmation are all as before. So is the rule that a new connection carries nothing until its node has said which cluster it is of.

| Side by side, on a busy Zen 5 virtual machine | Before | After |
|---|---|---|
| The client's ms for a confirmed write and read, at ten a second (`experiments/ledger_calls.py`). Before is 0.4.0. | 3.97, 3.55, 3.74 | 2.30, 2.11, 2.39 |
| [Two idle aggregators](idle-cluster.md), core-s in ten minutes | 7.9 | 5.6 |
| Five idle nodes | 18.3 | 15.5 |

The three changes were measured only together. That is still three times the floor. What is left is spread thinly: three tasks, three time-outs, and building and checking the records.

## What aiohttp had done for us

- A connection whose call is given up is closed, or its answer would reach the next caller. So is one on which an answer comes unasked.
- A GET is sent again if a kept connection turns out to have ended. A POST never is.
- A server may refuse a long request and hang up before it has read it. Its reason is read all the same.
- A name's addresses are raced, by the library that aiohttp uses for that, and callers share a look-up. An address that is a number needs no thread.
- An answer whose end is only the connection's end is now refused. Neither etcd nor a node sends one.

## Not built

The first two came later: [confirming at once](confirming-at-once.md), and [gRPC](grpc-to-etcd.md).

| Option | Why not |
|---|---|
| Fewer or weaker confirmations | Each is a linearizable read, which wakes all five members, so this is the largest lever left: up to 24 core-s a round in a prototype. It needs an argument, a model check and the drills with damaged members. |
| gRPC in place of etcd's JSON gateway | The gateway and the HTTP server before it are about a fifth of an idle member. It takes a large dependency, or HTTP/2 by hand. |
| The first copy of a call in the caller's own task | It saves one task in three. But the copy must outlive the wait for it, when a second one is sent. |
