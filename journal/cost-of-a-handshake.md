# The cost of a handshake

**Problem.** A phone comes back after hours, so each check-in brings a new connection. In the customer's round the handshake threads take 4% of all core-seconds. Over 32 models, at 300 connections a second on each aggregator,
they took 17%, at 0.73 ms each. A fleet that returns after an outage brings nothing else.

Figures are microseconds of a virtual Xeon that others were loading, from `experiments/handshake_costs.py`. They cover a connection's whole life in the lane, from `accept` to `close`.

## The floor, and where the rest goes

A P-256 key exchange takes 86 and a signature 43, so the floor is **about 130**, without the socket. A connection took 587 flat out. With X25519 it took 540, and with X25519MLKEM768 680.

| Part | Share |
|---|---|
| The key exchange's arithmetic | 18% |
| The signature | 8% |
| The rest of OpenSSL's handshake: fetching algorithms, making groups and record layers, deriving keys | 42% |
| Making and freeing its connection | 5% |
| System calls | 15% |
| [The handover to our records](own-records.md#the-handover) | 3% |

Nothing in the 42% is over 5%. The handover about pays for itself in the request and the answer: 587 against 586 before, and 540 against 514 with X25519.

## What was tried

**Cold caches were the part that we could reach.** A handshake that wakes a resting thread starts with nothing cached, and so does its second half. So while the loop hears requests in batches, the lane naps for 20 ms after any work.
A lane that has been quiet still answers at once, and one that is flooded never rests.

| Connections a second | At once | With the nap |
|---|---|---|
| 30 | 714, 704 | 632, 627 |
| 100 | 647, 545 | 458, 415 |
| 300 | 506, 556 | 361, 414 |

The nap adds up to 60 ms to a new connection, beside the batch's 500. It must stay tied to the batches: two callers that each wait for their answer fell from 1,130 connections a second to 33.
A nap of 50 ms gained a tenth more. An upload that arrives during a nap is owed its place in a close, so `Door.hear_uploads` waits the nap out.

| Not taken | Result |
|---|---|
| Another library (`experiments/handshake_libraries.py`, handshake only, P-256) | OpenSSL 4.0.1 392, s2n 334, BoringSSL 233. s2n gains too little for a second stack, and BoringSSL has no wheel. |
| Resuming sessions, by arithmetic | It saves the signature and keeps the key exchange, and a ticket costs more than that. |
| Not building a chain for each handshake | Under 2% by the profile, and it would drop intermediates that lie in the authority's file. |

A fleet that returns after an outage is all handshakes. `layerfold bench storm check-ins --reconnect --tls --aggregators 1 --model small --processes 2 --seconds 8` ran in turns on four cores of the shared Xeon.
0.6.0 answered 1,979, 1,756 and 1,451 a core-second, and `ee54ea0d` 1,623, 1,480 and 2,227. So nothing was gained there. Handshakes are 72% of it, at 320 to 480 µs each.

**The wall is OpenSSL's own overhead.** At 300 a second a connection costs three times the floor, and BoringSSL's handshake shows that about two fifths of OpenSSL's could go.
