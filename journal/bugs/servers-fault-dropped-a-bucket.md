# A sum that a server had spoiled was dropped as a phone's garbage

**Found by** a model that planted a bug in the chaos runs, and shown on real processes by a model testing masked rounds.

**How it showed.** With nearly all of a scratch file zeroed, 20 to 25 honest phones were dropped as `too_long`. Every storage node still had their sum.

**Cause.** A close compared only a cell's number of phones with the receipts, so it could not tell its own garbage from a phone's.

**Fix.** The close holds each cell against its receipts' [checks](../checks-of-masked-sums.md). If one differs, the layer is added up again from stored sums and logs, with no scratch file. If it still differs the round waits, and `end-round` gives up that bucket as `lost`.

**Test.** `tests/simulation/test_spoiled_sums.py`.

**Cost.** A layer that is made again is held in memory, whatever `memory_gb` says, and its logs are read once more. Not measured.
