# One connection for a turn, at the model's home

## The problem

With many phones, [four fifths of the cost is event loops and handshakes](where-the-time-goes.md#after-placement-quicker-closes-and-the-cheaper-wire). A counted phone made 3.4 connections, at 0.5 ms each.
With one model on four aggregators, handshakes were 35% of all core-seconds. [They cannot be made much cheaper](cost-of-a-handshake.md), so there had to be fewer.

With 32 models on four aggregators, three check-ins of four also came to a server that had to pass them on. That and asking other models' homes was about a fifth of the loops, by a sampler on their stacks.

## Keeping the connection

A phone trains for about 45 s. The servers closed an idle connection after 30 s, the Python client after 15 and OkHttp after 5. The curl example asked for a new one for each body.

| Choice | Why |
|---|---|
| Clients keep one for 115 s | curl's own limit is 118. Training seldom takes longer, and some gateways forget a connection in silence after four minutes. |
| Servers keep one for 150 s, after any answer but "come back" or a refusal | The phone then closes first, so no request races the close. A download carries no token, so the server cannot tell whose it is. |
| Only while its descriptor is among the lowest 8,192, and the lowest sixteenth | The kernel gives out the lowest that is free, so this bounds them with no count to keep. A stranger who takes them all costs each phone one handshake. |
| The Java binding drops its connections when a call ends | Or each phone that was turned away would hold one for 30 s. |

A connection that has died in silence costs what a frozen server does: the phone [leaves it after 1 s](impatient-phones.md), before any byte of the body.
One that the server closes just as the upload begins sends the phone on at once. By aiohttp's source, the Python client may then log "Cannot write to closing transport", which a run across sites did.
With 30 ms of delay on one machine and a server killed, 5,389 phones logged none, and no more bodies were cut short than the load cuts on purpose.

## Checking in at a home

The server that invites a phone also takes its upload, if it is a home. So the connection is of use only if the check-in came to one.

| Option | Verdict |
|---|---|
| A redirect | It costs a second handshake, which is more than passing on does. |
| Phones hash the model's name over their addresses, and the planner prefers the same order | It needs no memory. But the planner could no longer even out the load, and apps' lists differ. |
| **Each answer names the homes, and the phone begins there next time** | Chosen. Both clients already save what they have seen. |

Three rules keep the hint from doing harm:

- A phone follows it only to addresses that its app shipped with. A saved address may be days old, and its name may be a stranger's by then.
- It follows it only if it knows *all* the homes. Otherwise one home would get the phones of the others.
- It sends the list back. If that is out of date, even a home shares the phone out by its name, as a visitor does. Without this, a new home would get no phones until the whole fleet had been round, which takes most of a day.

Behind a load balancer an app has one address, and gains only the kept connection.

**The simulated phones are given the hint.** Each comes once in a run, so it takes the last list that its process heard for its model. That stands for a fleet whose models have not moved since its last check-in.
It flatters the time after a move, when a real fleet's check-ins are passed on as before.

## What each gained

`layerfold bench --models N --seconds 75 --processes 5`: 333 phones a second on four aggregators, one of which is killed. The three rounds ran side by side on a Zen 3 of 32 cores, with a third each. `5d4db6eb` and `ff9d7237` took turns, and all were verified.

| Core-ms a phone | All | Event loops | Handshakes | Receipt p99, s |
|---|---|---|---|---|
| One model, before | 6.27, 6.33, 5.97 | 3.27, 3.28, 3.11 | 1.95, 2.00, 1.90 | 2.4, 2.8, 2.2 |
| ... with kept connections | 5.68, 5.70, 5.53 | 3.17, 3.20, 3.08 | 1.52, 1.52, 1.50 | 2.3, 2.3, 2.2 |
| 32 models, before | 11.4, 11.7, 11.4 | 5.91, 6.18, 5.96 | 2.25, 2.34, 2.33 | 2.2, 2.2, 2.1 |
| ... with kept connections alone | 10.8, 10.9, 10.8 | 5.82, 5.77, 5.66 | 2.10, 2.12, 2.10 | 2.3, 2.1, 2.3 |
| ... and with the hint | 10.0, 10.2, 10.0 | 5.28, 5.18, 5.09 | 1.82, 1.82, 1.79 | 3.0, 1.9, 1.9 |

So one model costs 0.91 of what it did, and 32 cost 0.88. A round this short has its 32 closes for an eighth of the phones, and 32 models still cost 1.8 times one.
The simulated phones used to make a connection for every request, so a little of the gain is look-ups that real clients already sent on a kept one.

## What a refusal costs

A full home refused an upload, and the phone went on to the next server. That was a visitor. It passed the look-up on, which cost the home a read of the ledger, and then opened a tunnel for the body, with one more handshake.
So a full server got dearer requests, and so did the others. In a round that had too few cores, passing uploads on was 6% of the loops.

A model's only home now says `stay`, and the phone asks it four times before it tries another. A phone that has sent no byte looks nothing up after `overloaded`.
By count, a retry is then one handshake and one request, where it was two handshakes, two requests that were passed on, and a read. A model with several homes says nothing, since the next may have room. Either way, the phone goes round only the servers that its invitation named.
