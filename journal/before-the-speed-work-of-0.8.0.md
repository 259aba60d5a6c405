# Before the speed work of 0.8.0

"Old" is `01d19032`, release 0.7.0. "Fixed" is 0.8.0 with its first bug fixes and no speed work. Both met the same load, with their own clients, through `benchmarks/targets.py`. Every round in the tables was verified.

## What the bench hid

| Fault | Change |
|---|---|
| Its rounds were first rounds, neither whitened nor averaged, so a version took 0.62 GB. | Version 0 comes with a trained model's state, and a version takes 1.27 GB. A warm-up could not do this, since averaging begins after 50 steps. Patching the rule, as `experiments/whitened.py` does, measures servers that are not shipped. |
| The floor assumed a handshake for each check-in and receipt: 48,900 in the ten-minute round. | It counts the 10,900 that were made. That round's phones share connections, which real ones do not. |
| The close's floor was an Adam step and 12 bytes a value: 1 core-second. | It has whitening's products and the files that the next round reads: 8. |
| `far.py` had one relay. | It has four, and reports overflows. At 480 phones a second the busiest took 22% of a core. At 1,000, 7,846 packets overflowed, so `targets.py` adds relays with the rate. |
| Under `far.py` the floor's sockets were priced through the delay, at several times their cost. | They are priced on IPv6, which is not delayed. |
| The cipher's price ran from 0.27 to 0.58 ns a byte between runs on one machine, and an add's from 0.12 to 0.33 ns, while the other prices of pure computing held still. | Each price is the best of eight cores, which has not been run on that machine. The first guess was the buffers' alignment, and fixing that changed nothing: of six processes at once, some still paid 0.25 ns and others 0.5. |

**The last fault was found by the runs below, so their floors on 32 cores are too high.** It put the ten-minute round at 1.2 to 1.85 times its floor, and the highest is the nearest to true. That machine's cipher is over twice as slow as that of the last section, where the ratio is 2.7. Compare ratios only on one machine, and at one `--speed`.

## In turns

A virtual machine of 32 AMD EPYC cores ran three jobs side by side, on cores of their own and one disk: old, fixed, and so on three times. Cells have the runs in order.

| `models --seconds 100`, phones a second for each aggregator | 80, old | 80, fixed | 120, old | 120, fixed |
|---|---|---|---|---|
| Cores, the phones' included | 10 | 10 | 14 | 14 |
| Counted, of 32,000 or 48,000 | 32,119, 32,075, 31,988 | 31,976, 32,075, 32,066 | 47,058, 47,914, 47,261 | 46,869, 46,199, 48,347 |
| Receipt p99, s | 3.4, 3.6, 10.9 | 3.3, 8.7, 3.5 | 16, 13, 16 | 18, 18, 10 |
| ... of the uploads open at the kill | 16, 22, 24 | 15, 25, 18 | 35, 32, 33 | 33, 36, 31 |
| Servers' core-ms a phone | 10.8, 10.5, 11.2 | 11.0, 11.5, 11.0 | 10.4, 10.9, 11.2 | 10.6, 11.5, 9.6 |
| ... in the loops | 5.8, 5.5, 6.0 | 5.8, 6.2, 5.8 | 5.4, 5.6, 5.8 | 5.5, 6.0, 5.1 |
| Slowest close, s | 16, 8.5, 12 | 12, 8.5, 11 | 12, 17, 19 | 13, 14, 25 |

| `customer --speed 2.5`, on 8 cores | Old | Fixed |
|---|---|---|
| Core-seconds | 241, 231, 242 | 235, 233, 224 |
| Close, s | 6.6, 7.5, 8.3 | 7.5, 5.4, 8.3 |
| Receipt p99, s | 2.6, 1.7, 1.8 | 1.8, 1.9, 1.8 |

**The bug fixes cost nothing that these runs can show.** Neither release carries even 80 phones a second with 99% of receipts in 3 s, and no lower rate was tried. At 120 the busiest load process was 70 to 77% busy, so the load may have added to those waits.

The load processes can offer 1,000 phones a second. Seventeen of them, against 14 aggregators at 40 ms, had 19,199 receipts in 15 s. That run reached 44,881 of 50,000, and was cut off by its time limit before it was verified.

## Where the time goes: 32 models

This is the first run of "fixed" at 80, and its second at 120. They differ from the full size: updates and models are a hundredth as large, the round lasts 100 s in place of 600, there are no downloads, and every packet has 40 ms of delay. Half of the layers were whitened, as the rule leaves out narrow ones and those with few phones.

| | 320 phones a second | 480 |
|---|---|---|
| Seconds, and the last counted byte | 118, 108 | 116, 110 |
| Core-seconds, and the floor | 353, 22.6 | 530, 36.4 |
| ... of that floor, handshakes and signatures | 19.6 | 32.7 |
| ... loops, handshake threads, other threads | 185, 60, 52 | 276, 106, 80 |
| ... nodes, etcd | 29, 26 | 32, 35 |
| Connections and check-ins for each counted phone | 3.0, 2.5 | 3.7, 2.7 |
| *Half, 90%, last, s:* receipts | 53, 80, 110 | 50, 88, 111 |
| Published | 107, 115, 118 | 110, 114, 116 |
| Closing to sealed | 1.7, 3.5, 5.7 | 2.9, 5.0, 5.5 |
| Sealed to reduced | 3.5, 6.2, 7.6 | 3.5, 7.0, 8.3 |
| Reduced to published | 0.5, 1.4, 2.5 | 0.6, 1.8, 1.9 |
| *Typical, slowest 1%, longest, s:* receipt | 1.75, 3.3, 16 | 2.1, 18, 42 |
| First try to first byte | 0.28, 2.4, 14 | 0.4, 13, 31 |
| A commit, s | 0.81 | 1.0 |
| *Until 90% of receipts, %:* aggregators computing, in the kernel, awaiting a core, on disk, awaiting others | 41, 5, 17, 0, 37 | 45, 6, 32, 0, 18 |
| The same for nodes | 3, 2, 6, 4, 85 | 4, 3, 8, 4, 82 |
| The same for etcd | 9, 2, 7, 3, 79 | 11, 3, 8, 7, 71 |
| The busiest loop is ready or running, % | 57 | 76 |
| Of the slowest 1% of receipts, in the kill, % | 63 | 95 |
| Refused as overloaded | 785 | 21,340 |

The last phones began last: their receipts took no longer than the others'. The slowest closes ran beside 13 to 30 others. **The kill sets the slowest receipts at both rates.** The aggregators also waited for cores, so more would flatter both releases.

## Where the time goes: the ten-minute round

`python -m benchmarks.targets customer`, at full size and real speed, on four shared cores of another EPYC, where the cipher's price was 0.08 to 0.11 ns. This is "fixed". One run of "old" took 295 core-seconds over a floor of 102, with a close of 13.4 s.

|  | Measured | Limit | How it is counted |
| --- | --- | --- | --- |
| Seconds | 438 | 428 | The last counted phone's last byte |
| ... if phones were instant |  | 27.4 | The next row's limit over 4 cores |
| Core-seconds | 294 | 110 | The sum of these: |
| ... downloads |  | 55.7 | 196 GB × (cipher + send) |
| ... uploads |  | 9.52 | 21.2 GB × (receive + cipher + hash), and one add for each value |
| ... commits |  | 31.4 | 14.3 GB × (cipher + hash + 1.67 copies over TLS to disk) |
| ... requests |  | 4.66 | 10,899 handshakes, 43,938 checks and 5,001 signatures |
| ... closes |  | 8.37 | 45,000,000 values × 12 passes, 402 GFLOP, and 1.14 GB saved as commits are |

| Seconds | Half | 90% | Last |
| --- | --- | --- | --- |
| receipts, over phones | 238 | 382 | 428 |
| last receipt, over models | 428 | 428 | 428 |
| sealed, over models | 428 | 428 | 428 |
| published, over models | 438 | 438 | 438 |
| closing to sealed, over models | 0.451 | 0.451 | 0.451 |
| sealed to reduced, over models | 9.8 | 9.8 | 9.8 |
| sealed to reduced, over aggregators | 9.56 | 9.8 | 9.8 |
| reduced to published, over models | 0.067 | 0.067 | 0.067 |
| the whole close, over models | 10.3 | 10.3 | 10.3 |
| goal or deadline to published, over models | 10.3 | 10.3 | 10.3 |

| Waits, s | Typical | Slowest 1% | Longest |
| --- | --- | --- | --- |
| from the last byte to the receipt | 0.976 | 1.79 | 5.54 |
| from the first try to the first byte | 0.281 | 0.565 | 0.878 |

| Slowest closes | Values | Phones | Seal + reduce + publish, s | Beside | Last reducer | Warnings |
| --- | --- | --- | --- | --- | --- | --- |
| default | 45,000,000 | 5,001 | 0.451 + 9.8 + 0.067 | 0 | name aggregator-0, added_s 4.97, stepped_s 9.5, stored_s 9.7, took_s 9.71, slowest_s 0.845 | none |

| % of the time, until 90% of receipts | aggregator | etcd | storage |
| --- | --- | --- | --- |
| Computing | 9.6 | 0.8 | 0.6 |
| Sending, and other kernel work | 4.9 | 0.4 | 0.6 |
| Waiting for a core | 12.0 | 1.6 | 1.4 |
| On disk | 0.0 | 0.3 | 3.2 |
| Frozen | 0.0 | 0.0 | 0.0 |
| Waiting for others | 73.4 | 96.9 | 94.3 |
| Busiest event loop: ready or running | 6.9 |  | 0.2 |
| Busiest event loop: waiting for a lock | 0.0 |  | 0.0 |

- Verified: yes
- The slowest 1% of receipts: waited for its commit 41, in the fault 8, lost its answer 2
- The last tenth of the phones: sending_s 2.65, receipt_s 0.98
- The other phones: sending_s 2.53, receipt_s 0.975
- Aggregators' warnings: peer_unreachable 2, fenced 1
- The fault: victim aggregator, blow kill, receipt_gap_seconds 1.83, recovery_seconds 13.3, open_uploads 54, their_receipt_p99_seconds 5.54, sent_again_gb 0.105
- The restart: none
- The new versions: changed_layers 24, whitened 24, averaged 24, gb 1.27
- Core-seconds by role: aggregator 222, storage 39.9, etcd 31.8
- Aggregators' core-seconds by thread: loop 49.4, downloads 76, uploads 10.6, handshakes 11.2, other 74.9
- At the servers: commits 541, mean_commit_seconds 0.138, mean_receipt_seconds 0.803
- Refusals: short_body 220, unavailable 3, in_progress 1, stale 149
- Prices, ns: cipher 0.106, send 0.179, receive 0.111, digest 0.013, write 0.745, add 0.125, flop 0.014, connection 138,956, check 68,394, sign 27,305, sync_wait_s 3,329,672
- The busiest load process's loop: 0.257

The last phones began last. The close was short of cores here: it had read and added its sums after 5 s, and stepped after 9.5. On eight cores one took 2.5 s to add, 2.1 to step and 3 to store.
