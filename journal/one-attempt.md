# An upload as one attempt

## The problem

One upload was a `Coming`, an `Arrived._Body`, a `load.Upload`, a `Transfer` and an entry in `Arrivals`. It was known by the name of its asyncio task. Its way ran inside out:
the route called the intake, which called `Uploads.submit`, which called back into the intake, which called back into the route for a reader. Ten bugs in this
journal are about which bodies a close waits for, and each had added a piece.

We knew it from reading, and from one more sign. The simulation entered that chain in the middle, at `Intake.submit`. So some 600 simulated tests never ran the time limit on an answer,
the doors for draining and for rate, or the rule that a body turned away unread keeps its place.

## Options for the close's wait

| Option | Verdict |
|---|---|
| A fixed grace: a closing round takes any ticket for some seconds, then drains and seals | Least code. But a body that waits 20 s for memory is no longer counted, and every close is longer by the grace. The guarantees promise that body its place. |
| Take everything until nothing is in hand | A steady stream of late phones never lets it end. |
| Wait for every upload that has begun | [Tried before](arrived-work.md#bodies-that-the-server-had-not-read): one slow phone holds each close to its limit. |
| **The same rules, as stages of one object, in one table** | Chosen. Every row of the guarantees' table of waits stays. |

An `Attempt` goes `HEARD`, `ARRIVING`, `WHOLE`, `IN_HAND`, `FOLDED`, `GIVEN_UP`, and a move outside the table fails an assertion. `Awaited` holds the attempts that a close owes something,
by round and phone. It replaces `Underway` and one `Arrived` for each round.

**A wrong guess.** We thought that each attempt could expire by itself. But a phone whose body is lost again and again would then start a new 12 × `flush_s` each time,
and an old attempt would expire while a new one was in hand. Expiry is still judged over all of a phone's attempts.

**What stayed apart.** `Orphans` waits for the phones of a process that is gone, so it has no attempts to look at. Its list of names in each beat looks needless, since in a real round
more phones are always invited than counted. It is what ends that wait early, though, and it stayed.

## Routes and fitness

Phones' routes were written twice, for aiohttp and for the quick parser, and the quick one lacked `/v1/info`, numbered versions and ranges.

| Option | Verdict |
|---|---|
| Teach the quick parser all of HTTP, and keep aiohttp for operators | It ends our use of aiohttp's inside. But chunks, pipelining, offers of h2c and every limit on a head would be ours to get right, for about as many lines. |
| **One table of routes, behind both parsers** | Chosen. Each parser makes a `Call`, and writes the answer. A resumed download now takes the quick way too. |

Six flags in three objects said what was wrong with a server. They are now `Fitness`, a set of typed ailments, and readiness, leading, the beat and the two refusals are its methods.

## What it showed

With the simulation on the real path, two of its tests turned out to describe something that no server did:

| Test | What it had assumed | What a server does |
|---|---|---|
| A body waits 10 s for its server to learn of the round | Its request waits that long, and gets a receipt | It is told to try again after `answer_s`, keeps its place, and is counted when it comes back. Both are now tested. |
| A server that cannot store turns a body away | The close does not wait for it | It does, unless the phone had waited for `100 Continue`. |

## What it did not gain

It did not make `aggregator/` shorter: the change adds about as many lines as it removes. The rules about arrived bodies are most of the code, and they all stayed. The gain is that
one function can be read from top to bottom, and that the interpreter's work on an upload is in one place.
