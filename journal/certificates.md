# One authority, two kinds of certificate, and the price of a handshake

## The problem

A server refuses to leave loopback without TLS. If certificates are hard to make, operators will write
`private_network = true` instead, and the rule protects nobody. One set of files also has to satisfy four TLS stacks:
Python's, curl's, Java's and Go's, in etcd.

## What a certificate may do

| Option | Verdict |
|---|---|
| One certificate a host, for phones and the cluster alike | The phones' key is the one that gets copied to proxies. With it, a proxy could write to the ledger. |
| Two authorities | Safe, but there are two roots to keep and to confuse. |
| One authority, and the phones' certificate is for serving only | Chosen. OpenSSL and Go both check a client's key usage. A test shows it refused on the blob, etcd client and etcd peer ports. |

Cluster certificates have both usages, because etcd's peers and its JSON gateway act as clients with the server's
certificate. They passed with etcd 3.4.16 and 3.4.23; later versions were not tried with them. Every cluster certificate has the same
rights, and there is no revocation. A leak means a new authority and a stop of every server, which took 10 to 12 s in
[the rehearsal](operations-rehearsal.md).

## Which key

Server time for one TLS 1.3 handshake, in ms: the median of 1,000, with the least in brackets. `experiments/tls_handshake.py`,
OpenSSL 3.0.19, one core of a heavily loaded AMD EPYC.

| Certificate | X25519 exchange | P-256 | P-384 |
|---|---|---|---|
| RSA 2048 | 0.64 (0.61) | 1.11 (0.73) | 3.29 (3.14) |
| ECDSA P-256 | 0.34 (0.33) | 0.43 (0.41) | 3.02 (2.86) |
| Ed25519 | 0.35 (0.33) | 0.44 (0.42) | 3.00 (2.84) |

ECDSA P-256 is as cheap as Ed25519 and far more widely accepted, so it was chosen.

The first measurement gave 3 to 6 ms for every key, and we blamed the load, then session tickets. Turning tickets off did
not move the least time. Timing each step showed that the client's first message alone took 1 ms, and its key share was
P-384: the test system's OpenSSL settings prefer that curve. **The key exchange can matter nine times over, and the certificate
only two.** Layerfold leaves the choice to the system's settings, since that is where an organisation states its policy. It later turned out
that [the phone makes the choice](cost-of-a-request.md#tls-whose-choice-is-the-key-exchange).

## What follows

A phone that checks in every ten minutes has no open connection. Two million check-ins a round, at 0.34 ms, are about
680 core-seconds in handshakes alone, which is more than the round's uploads cost. This is arithmetic, not a measured round,
and a load test that reuses connections will not show it. It is the reason for `proxy_ends_tls`, and for telling phones
that were turned away to stay away longer.

## Running it again

The tool keeps its list of hosts, so a second run only needs what changed. The dangerous case is a run with the authority
moved offline: making a fresh one would re-sign every host, and the first folder copied would be locked out of the
cluster. It stops and names the missing folder instead. Keys are written by linking a finished file, which cannot
replace one that exists.
