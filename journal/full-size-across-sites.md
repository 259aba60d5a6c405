# 200,000 full-size uploads across sites

## The question

**Does the cluster that the arithmetic asks for count 200,000 full-size uploads over 32 models in ten minutes, with a site dark and an aggregator killed?**

With 40 ms between all processes on one machine (`benchmarks/far.py`), small updates now meet the waits. What is left needs real machines: 11 Gbit/s of uploads, more than that into storage, each node's own disk, and TCP's windows over 50 ms.

We measured the links first. Between sites 50 ms apart, with 0.05% loss and 60,000-byte packets, a machine of four cores sent 2.3 Gbit/s on eight connections. One connection carried only 0.43 Gbit/s, since Linux gives it a send buffer of 4 MB. A disk wrote 311 MB/s.
For such links the arithmetic asks for 18 aggregators and 21 storage nodes, which need six machines for the ledger. The dark site's servers share one machine.
