# 200,000 full-size uploads across sites

## The question

**Does the cluster that the arithmetic asks for count 200,000 full-size uploads over 32 models in ten minutes, with a site dark and an aggregator killed?**

With 40 ms between all processes on one machine (`benchmarks/far.py`), small updates now meet the waits. What is left needs real machines: 11 Gbit/s of uploads, more than that into storage, each node's own disk, and TCP's windows over 50 ms.

We measured the links first. Between sites 50 ms apart, with 0.05% loss and 60,000-byte packets, a machine of four cores sent 2.3 Gbit/s on eight connections. One connection carried only 0.43 Gbit/s, since Linux gives it a send buffer of 4 MB. A disk wrote 311 MB/s.
For such links the arithmetic asks for 18 aggregators and 21 storage nodes, which need six machines for the ledger. The dark site's servers share one machine.

## The first try collapsed

Commit `f6c981fb` with the first rule for uneven commits. Twelve aggregators of four cores and fourteen storage nodes were live, and ten machines played phones. The models had 1.2 billion values in all.
**The cluster counted about 50 uploads a second of the 333 that were offered,** so we stopped it after three minutes. Nothing was verified. There were five causes, and the first two were found by others who read its logs or ran into the same wall.

1. **Memory was shared among all 32 models,** though a server only visits most. Every model had its least plan, so a commit held one or two updates and could never become a sum.
2. **Bodies that arrive within 8 s were refused** once the buffers were full, and not put in a file.
3. **Refusals multiplied.** A server answered 70 to 400 a second, of refusals and of look-ups that followed them, and passed 2,282 bodies on while it counted 485. See [uneven commits](uneven-commits.md#a-refusal-that-comes-back-every-second).
4. **Far storage nodes were taken for late,** so commits were sent more times over.
5. **The machines were full.** Their tunnels took a core of the four, and their hosts stole 2 to 44% of the time. The phones' loops ran at 85%, mostly on retries.

We had guessed that the door of commits was the first cause, since it gave the refusals. It was only the messenger.

**The second question** is the same, with those mended and with machines of eight cores.

**The third question:** with updates a tenth the size, so that links are no limit, do six aggregators and three storage nodes meet the waits across sites? And does every receipt hold when a site loses its power in mid-round, and then all the rest do? One machine cannot drop a disk's unsynced writes.
