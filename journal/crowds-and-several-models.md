# Crowds and several models

## The problem

With one model, [the lobby](handshakes-last.md) keeps an overloaded server at its pace. With six, two servers counted half of their peak at twice the load, and a third at 3.5 times.

One model works because a phone needs only one turn in the lobby. It is invited and counted on one connection, and all its work passes the door, whose queues tell the lobby when to wait. With several models:

1. A phone that times out at its model's home asks a visitor. It is invited through it, and sent to the home, where it needs a second turn in the lobby. Most lose it, and fail over to the visitor.
2. The visitor made a TLS connection to the home for each such upload. Those handshakes' threads alone were a sixth of the servers' time, or about 6 ms each, where a whole direct phone costs 3.5.
3. That work bypasses the home's door. Its turns grow, direct uploads wait over a second, and [their phones leave](impatient-phones.md) a good connection for the lobby.

## What we built

- **A tunnel is kept for the next upload.** The home says so in its reply, if no byte of the body can be left in it. Release 0.7.0 neither says nor hears that.
- **A server is *crowded* while a line of 32 has stood in its lobby for half a second.** It then keeps each turn on one connection:
  - It tells another home's check-ins to come back, at once and unchecked, if that home is up and has a `url`.
  - It names itself first in a masked round's invitations too.
  - It hears no batches. Turning phones away had switched them on. A batch's period is added to what the lobby takes for "behind", so too many handshakes began.

We had meant to remove mechanisms, and this adds one.

## Figures

`python -m benchmarks.overload_sweep --threads 4 --generators 4 --probe /healthz,/v1/admin/status`, on four cores of a shared AMD EPYC whose other cores were full. Two aggregators. Each row is one run, and cells are phones counted a second.

| `--models 6 --share 0.15 --capacity 55 --seconds 30` | 1× | 2× | 3.5× | Receipt p99 at 3.5×, s |
|---|---|---|---|---|
| Before | 53.1 | 27.5 | 17.6 | 2.9 |
| **Now** | 49.1 | 44.0 | 40.1 | 2.7 |

So they count 0.83 and 0.76 of the best that either run counted. "Now" has other changes of the same day in it. No probe failed, and nobody was fenced.

| Other cases, now | Counted |
|---|---|
| `--masked --share 0.15`, one model | 56.0 of 60 that came, and 55.9 of 122 |
| `--models 32 --share 0.25` | All of 56, on 87% of the share, and 49.4 of 180. That is about 0.7 of the capacity. |
| `--models 6 --share 0.15 --kill`, at 2× | 45.9, and 32.5 from 20 to 40 s after the kill, with a receipt p99 of 25 s. At half the load they were at pace within 10 s, and rid of the crowd after 50. |
| `--models 6 --share 0.15`, from idle straight to 100 a second, on two cores | 53.7 and 23.8 on the same code, and 47.2 and 42.0 with at most 16 requests a turn. Each lower figure was on the same pair of cores. |
| `--models 6 --share 0.1 --capacity 26` | 17.5 of 25, 11.6 of 102, and 15.8 of 210. Earlier runs had counted 19 and 24 on that share. At half the load they kept pace, and the crowd stayed for over 50 s. |
| `--models 6 --share 0.15 --balancer`, on two cores | 31.9 of 37, and 17.6 of 72. Before: 18.2 and 13.8, though on that worse pair of cores. |
| `--models 6 --share 0.2 --balancer`, at 170 a second | 45 to 50, where 53 took 90% of the share. Before a refusal also kept its tunnel, and with batches: 25 to 76. |

Each change by itself, with `--models 6 --share 0.2 --capacity 80 --seconds 14` and four steps at 2×. The peak is about 95. The first step still counts phones from before the overload.

| All with kept tunnels | The four steps | Uploads that timed out, a second |
|---|---|---|
| A crowded home names no server, so the phone stays at the visitor | 83, 41, 7, 45 | Up to 115 |
| A visitor sends phones home, once the lobby has dropped a caller | 108, 50, 82, 68 | Up to 83 |
| The same, as soon as a line stands | 90, 56, 47, 64 | Up to 102 |
| **And no batches, and no task for the come-back** | 97, 80, 106, 66 | Under 1 |
| One model, before any of this, with `--capacity 100` | 123, 83, 139, 116 | Under 1 |

## What failed

| Try | Result |
|---|---|
| The earlier rig, with 6% of a core | Six idle models take 0.07 of its 0.12 cores, so it measured their polls. It counted 2.6 at what had been its capacity of 16. |
| Taking 16 requests at every turn, with `--share 0.1` | 1.9 against 6.5. The queues stay empty, so the lobby lets everyone in. |
| Taking four uploads for each check-in, and holding handshakes for any queue at all | 6.3 against 10.0, and four fences. |
| A crowded visitor that refuses uploads too | 8.9, and three fences. Batches were still on in that run, so it was no fair try. |
| Sending phones home only from a server that is no member | After a kill the standby stays a member for the round, and passed everything on again: 18.5 counted at 3.5×. It now goes by whether the server is standing in. |
| Passed-on uploads in the door's queues | Not built. An upload would wait at two doors within its one second, and the tunnels' own path would have to stay for 0.7.0. |
| A line in the lobby for invited phones' addresses | Not built. A home does not know the address of a phone that a visitor passed on. |

## The wall

- **A handshake at the wrong server is lost.** Retries go round all the addresses, so with two servers about four in ten of those that get one are sent away. That is the gap to one model. With a dozen servers it will be wider, and we have not measured it. Only the phone could mend it, by asking its home again.
- **A sudden crowd strands some uploads.** For as long as phones train, a server invites them with the time that their uploads will need. Those that then wait a second leave for the lobby, and the slowest 1% take 20 to 100 s from their first try.
- **Behind a balancer every check-in must still be passed on,** and most uploads. One run held its pace, and one on slower servers fell to half.
- **A lone crowded home is not helped.** Its idle visitors still pass check-ins on, past its door.
- **Slow servers step aside for mere load.** At a quarter of a core, 0.18 s of work is a stall of 0.7 s, and the standbys join. That happened with 32 models, and after kills.
