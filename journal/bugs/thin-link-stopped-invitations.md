# One slow host with no credential stopped all invitations

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** One host at 200 kB/s kept starting downloads of the public bundle. In 51 s no phone was invited, against 57. The aggregator's link was idle.

**Cause.** Transfers that share a thin link at the far end look just like a full link at this end. The trials that would tell them apart went to whoever asked first, which was that host. Each of its refusals stopped invitations for 2.5 s, so no quick phone ever came.

**Fix.** Downloads are told apart by address (`admission/callers.py`). One with eight open is heavy.

- A heavy caller's transfers do not count against a light one.
- Its refusals hold invitations back only if most of the last phones to be invited came from heavy addresses, its own among them. It is then a proxy.
- For such a proxy the link is not full while it moves under an eighth of its best rate. That record fades with each invitation, and not with time, so a lull does not lose it and a link that has really shrunk does.
- A trial that is broken off gives its turn back, and one phone is invited every 10 s in any case.

In the first case the host and the phones had one address. It then counted 59, 57 and 53.

**Test.** `tests/aggregator/test_callers.py`.

**Cost.** One `getpeername` for an invitation, and two for a large download. Time was not measured.
Behind a proxy that names no callers, the slow host is let in too: it held 459 downloads, against 83. There, one that moves over an eighth of the best rate, or comes before any quick phone, still looks like a full link.

**Tries and wrong guesses.** The one place in 10 s at first tuned the lottery's chance down, and an older test caught the slow recovery: 12 invitations in 5 s, where it wants 30.
The rest were on paper. Inviting a few phones is not enough, since the host refills the door within a second of each quick one. Ignoring every heavy caller's refusals would switch admission off behind a balancer. A pass in the invitation would need new apps.
