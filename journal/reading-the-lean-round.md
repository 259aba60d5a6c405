# Reading the lean round for faults

The work that made a round cheaper touched the places where a promise is easiest to break: one pool of memory for everything, a second way in for uploads, squeezed sums,
a new code, and a close that waits for more. So the changes since `d27c8f6` were read again, by a model that had written none of them. A suspicion counted as a fault only once a test showed it.

## A rescue that gave budget back

`declare-lost` stores a manifest under the clock's number, and then names it in the ledger. That transaction fails whenever a starting node has just changed the list of nodes. The next try took the manifest up
as a forgotten version, so `resume` counted lost rounds from the clock's number and charged one, however many there were. On a real cluster with three lost rounds, ε was 5.12 in place of 5.24.
The same retry forgot that two manifests had shared the last number. [Both are mended](forgotten-versions.md#numbers-that-were-still-used-twice).

## A lane that slept through its jobs

The test of downloads that nobody reads hung once, for ten minutes. In a loop it stalled twice in 383 runs. A lane's first thread is woken by one edge-triggered event, and a busy second thread polls the same set and could take it.
The first thread was by then marked as awake, so no later job and no stop woke it, until some socket did or a deadline came. Reading had missed this. A thread that takes the event now sends it again, and 1,250 runs had no stall.
The cause was read from the code and borne out by that count. `tests/support/test_stolen_kick.py` forces the race.

## Suspicions that did not hold

| Suspicion | How it was tried | Result |
|---|---|---|
| The pool lends pages that a thread, socket or late write still uses, or stale bytes get stored. | A copy that pools every size, and overwrites each buffer as it is lent and as it comes back. `chaos` seeds 11 and 12 (private), 5 nodes, 70 s each. | 2,572 receipts, 49 versions, 24 faults and no violation |
| The quick path and aiohttp read one request differently. | 200,000 mutated uploads and downloads. The quick parser took 13,009, and a quarter of those also went to aiohttp's. | The same body, length, token and keep-alive |
| Column factors or the quicker norm let an update exceed its length in a private round. | 6,000 tensors with scales and factors of any exponent, at each width of vector | At most 0.999999 of the bound, and the same integers |
| The new C reads or writes out of bounds. | The fuzz, transport and code tests under ASan and UBSan, with 300 seeds | 215 passed |
| A stall of storage keeps the door of commits shut long afterwards. | Admission's model, with stalls of 5, 10 and 25 s | After 25 s, receipts were at their rate again in 30 s, against 50 s before |
| Data of 0.1.0 or 0.2.0 no longer opens. | The stored clusters and the rolling upgrade | 21 passed |
| New tests depend on luck or load. | 43 simulated ones under 6 hash seeds, and 44 others 8 times, at a load of 20 to 45 | No failure. The hang above came later, in a longer loop. |

These were settled by reading alone.

- Only bodies go back to the pool while views of them may linger. Their two writers are waited for: a lane before a cancellation is raised, and a read from the scratch disk until it ends. A late reader belongs to sums that no longer match the ledger's counts.
- No final refusal comes before the hash. A replay opens every head, and its counts are checked against the ledger's.
- Sums are squeezed neither on disk nor between aggregators in a private round. A factored upload's size follows from the layout. The 6-bit grids read only the optimiser's state, which the observer may have anyway.
- A request without a ticket holds a close only while its ticket is being refused, and only if it began before the close. A phone can add `flush_s` at most, and must keep the socket full to do it.
- A reducer that starts before it has the round's final counts takes its owners' counts from the ledger, which the seal has fixed.
- A plan names only who reduces, and a stale one costs time. A node skips the hash only for bytes that its own client has just checked.

## What the libraries and the kernel promise

That reading took their behaviour from memory. A later one, again by a model that wrote none of the code, looked each reliance up or tried it, and found two faults.

| Fault | Evidence | Now |
|---|---|---|
| A download counted as stalled when the kernel took no new byte for `idle_s`. But `TCP_NOTSENT_LOWAT` falls toward a file's end, so a phone may first have to read a megabyte. | On loopback at the default settings, three of six readers at 8 to 32 kB/s were reset after a minute. | Acknowledged bytes count as progress too. |
| TLS allows one AES-GCM key 2^24.5 records, or 389 GB, and OpenSSL never changes it ([openssl 23566](https://github.com/openssl/openssl/issues/23566)). A storage connection lived for as long as it was busy. | By reading | It is replaced after 64 GiB. Those between aggregators end after 2 s of rest. Nothing bounds a CDN's, whose files are public. |

| Reliance | Checked against |
|---|---|
| Seven offsets in `tcp_info`, `SO_MAX_PACING_RATE`, and four constants of OpenSSL's | The installed headers, and `cryptography`'s own values |
| A sender is woken at half of `TCP_NOTSENT_LOWAT`. `SO_RCVLOWAT` grows the buffer that it needs. | Linux's `tcp_stream_memory_free` and `tcp_set_rcvlowat` |
| Each write to an edge-triggered eventfd wakes a poller, though it is never read. | The manual does not say so, but [libuv](https://github.com/libuv/libuv/pull/4400) and libevent rely on it too. |
| `SSL_set_bio` frees the buffer that it replaces. | Its manual |
| llhttp keeps a value's trailing space, and reports a header with no value. | Tried. A padded `Expect` or `Upload-Offset` goes to aiohttp. |
| aiohttp's `read_nowait` may refill its own buffer, and return only a part. | Its source. The reader calls it until it is empty. |
| ISA-L's tables differ by processor ([isa-l 334](https://github.com/intel/isa-l/issues/334)), and its loops stay inside their rows. | Tables are made in each process. 19,488 encodings, of 1 to 4,095 bytes between guard pages, matched plain arithmetic in each of five x86 loops. |
| A read at a given revision inside a write can split etcd's members ([etcd 18667](https://github.com/etcd-io/etcd/issues/18667)), and only a reply's outer revision is final ([etcd 14490](https://github.com/etcd-io/etcd/issues/14490)). | The one such read stands alone, and only the outer revision is used. Nothing uses a watch. |
| `O_DIRECT` takes a page-aligned buffer and multiples of 4 KiB. | That holds for sectors up to 4 KiB. ZFS asks for whole pages, so on a host with 64 KiB pages its writes may be refused. That was not tried. |

## Privacy, once more

The proof, the sampler and the turns were derived again, with no break. 9,000 private folds, of five codes at three widths of vector and with values from 1e-46 to beyond float32, came to at most 0.99997 of the bound. Each code's bodies had one length.
Comparisons cannot change once a round has a phone, so two publishers release the same scores. The faults were all in how the account survives an operator's acts, and each has a test that failed.

| Steps | Result |
|---|---|
| `init` an exported model with a file saved from `layerfold settings` | [The whole budget came back](privacy-after-a-loss.md#a-new-cluster): ε fell from 2.73 to 0. |
| After a loss, set a smaller δ, and then `resume --spent` | The stated ε was read at the new δ. From 1e-4 to 1e-12, ρ was 0.65 where 1.21 was owed. It is now read at the largest δ. |
| After `declare-lost`, start an aggregator on a closing round, or run `end-round` before `resume` | [The number was published again](forgotten-versions.md#numbers-that-were-still-used-twice), and a later skip did not pay for it. |

## Changed tests

No assertion about a promise was weakened. Three tests had come to ask less, and were mended later.

| Test | What had changed | Now |
|---|---|---|
| A close's plan | It bounded fetches and steps together, with the plan's own price for a step. Before, no reducer had over 2 fetches more than the mean. | That old bound holds when steps are free. It cannot when they are priced, since a reducer with two layers [hands fetches over on purpose](planning-the-close.md): the most is 5.7 over the mean, with 14 reducers. The test allows 6, and states the price itself. |
| The salt of a private round that runs twice | A rescue had begun to skip numbers, so only a unit test was left. | A real cluster is told too low a `--last-version`, and runs round 2 again. Without the salt the test finds the same noise. |
| Aggregators that are cut apart | It ran 4 of its 10 cases, for the suite's time. | All 10 run. |

The zombie plant is as strict as before, and was caught in 12 runs of 12. Its cause in CI remains an inference. It can still be felt without effect, if a wrong sum is handed over and arrives too late to be used.

The audit's `arrived` had counted a body as sent while it still lay in the audit's own buffer. Four of its 13 flags had timings that could tell, and each of those bodies left 0.8 to 1.8 s after closing began.
Its new rule holds the server to every body that the old one did, and to more. A seal that waits for no commit drew 52 flags. A close that ignores unread bodies drew none in two runs, and only `tests/aggregator/test_unread.py` showed it.

## Not confirmed, and left

- `resume --last-version` believes a number below one whose manifest the rescue saw, and `--spent` overrides it for the cost. [The manual](../docs/privacy.md#the-guarantee) puts an understatement outside the guarantee.
- The quicker norm takes longer for some values than for others, and a slow answer between aggregators is padded with signs of work. Both show only the servers' timing, which is not hidden.
- Any phone can claim to be resending, and so pass others at a full door.
- Nothing here ran between machines, or checked how well the new rules learn. The pacer and etcd's late timers were only read, and no Arm processor was tried.
