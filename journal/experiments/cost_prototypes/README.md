# Prototypes for a cheaper round

They apply in order to `cdf463cc` (0.6.0), which must then be built again. `LAYERFOLD_LEVERS` turns each on. None was put through a fault drill.
Figures are from nine cores of a busy Zen 5, as medians of three runs with their ranges. The short round is `bench --lean --tls --paced --phones 850 --speed 2 --check-ins 50 --set invite_s=61`.

| Patch and lever | Design | Result | Why it is only here |
|---|---|---|---|
| 01, `records` | TLS records over an AES-GCM of our own | Downloads: 0.23 core-s a GB against 0.35, and 0.28 against 0.59 without AVX-512. The short round: 51.1 core-s (48.5–54.5) against 57.9 (52.5–58.4). | **Never ship it.** It is a cipher of our own, with no key updates and no alerts. [A library's cipher](../../own-records.md) gains as much. |
| 02, `crowd` | A crowd's commit stores running sums | Flat out, 46.1 core-s (45.5–49.3) against 50.9 (46.7–51.3), at the same rate | A prototype of work on the folds. |
| 03, `early,prompt` | Claim a phone while its body arrives | With `--cdn --kill none` and commits every 0.25 s: a median receipt of 0.15 s against 0.95, for 53.6 core-s against 37.8 | It never gives a claim up, so a phone that changes server is stuck. A charging phone does not notice the second. |
| 04, those and `append` | Append each update to a log that five nodes keep open, and answer at once | The same round: a median of 0.02 s and a p99 of 0.36 against 1.79, for 43.4 core-s (41.8–44.1) | **Unsafe.** Nothing reads the log back, so a crash loses receipts. It also costs more. |
| 05, `blind` | Claims that are not read back | The loop 3% less, and etcd 4 to 10% | Too little. [Provisional claims](../../provisional-claims.md) went further. |

A safe append log would need nodes that refuse a fenced writer, its tail recovered and listed before a claim passes on or a round is sealed, and other pieces when a node is late. `append_log.py` bounds its cost alone.

`check_records.py` runs patch 01 against OpenSSL. `wire_floor.c` times ways to send with its cipher:

| Try | Result |
|---|---|
| Encrypting into a ring, and then `sendfile` | 0.20 core-s a GB against 0.22. It is unsafe, since nothing says when the kernel has let go of the ring. |
| Hashing an upload while it is decrypted | At most 0.09 ms an upload. |
| Keeping a connection from the check-in to the download | About 2 core-s a round, by arithmetic. |
