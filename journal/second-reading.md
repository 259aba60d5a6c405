# A second reading of changed tests

A fault test may be replaced only by one as strict, and not on its author's word alone. A model that had written none of these changes read each against what it replaced.

## Changed since 0.5.0

| Change | Verdict |
|---|---|
| The audit's `check_age` | **Less strict, mended.** It excused any wrong age if neither manifest had the field, for the sake of old releases, though that check never sees one. A server that never wrote `age` passed. The drills also took `age` on trust. The excuse is gone, and drills check it too (`test_a_manifest_that_leaves_out_the_age_gets_no_excuse`). |
| `test_policy.py`: an old state's sunken rates | **Less strict, mended.** Its 700 steps became 200 when the floor began to fall at 300, so no test had an old state in a long run. It now has both, each with its exact floor. |
| The fuzzer of the phone's notes | **Less strict, mended.** It no longer wrote back what it had read, so notes that could be read and not saved would have passed. It saves them again. |
| `test_full_scratch.py` | Stricter. It allowed the disk to fail and mend within 2.5 s, and now allows no failure. The longer patience only keeps a slow machine from counting as a stall, and makes the mending probe too late to hide anything. |
| `test_a_key_is_taken_once_every_holder_lists_it…` | As strict. The key must now be new, since one holder may no longer veto a key in use. All its assertions stay, and the old case has its own test with the new answer. |
| `sim/chaos/faults/models.py` | Stricter. A stalled model is now read at the end, and the stall is still raised. |
| `sim/chaos/faults/disks.py` | As strict. The volume is as full for as long, and is now also healed when the fault is cut short. |
| `tests/storage/model_plants.py` | Stricter. Three plants are added, `test_model.py` must catch each, and none is removed. |
| `test_connections.py` | Stricter. The 200 strangers come at once, and none may time out, so only eviction can make room. |
| `tests/holder/test_server.py`: lax terms | Stricter. The bucket of nine must first hold the round up. Once the round is ended it must still stay shut, while that of ten opens. |
| `test_a_revoked_keys_voucher…` | Sound. It wanted a final refusal that a returning key could contradict, and switched the history off to get it. Its successor wants `key_revoked` after 60 s and then a receipt, with the history on. The earlier receipt is still checked, and the round still opens exactly five. |

## Later changes, by another reader

| Change | Verdict |
|---|---|
| `history.py`: idle rounds | **Too lax, mended.** The product no longer closes an idle round over a receipt, but the checker still excused it. With the old rule planted, such a round passed. It now fails. Counting resting phones by the period's rounds is sound. |
| `history.py`: buckets, their wait and spent budgets | Stricter, by reading. Two checks are new, and two excuses are narrower. |
| `test_thin_rounds.py`: the idle cases | Stricter. Two of them fail under that plant, which they used to require. |
| Chaos: a masked layer's mean | Stricter. Both checkers were given made-up means. Both refuse one that is 1% long, has a cleared row or is NaN. Only the new one refuses a bucket left out, shares of 60:40 for 50:50, and small values cleared. Both accept a credit of 0, since credits are taken on trust. |
| Chaos: noise taken back across missed rounds | As strict, by reading. The factor for one round is unchanged, and a draw of no earlier place is now a violation. |
| Chaos: the plants | Stricter. The two masked ones moved unchanged, and four are new. |
| `test_half_of_a_file_stops_no_member` | As strict. With the files handed to etcd unchecked, all three cases fail. |
| The audit's `buckets` | As strict. It still wants one exact list. `tests/audit/test_buckets.py` plants a bucket named below Q, one unnamed at Q, a full one called small, and a layer at Q that is not applied. |
| A keyed hash below Q | As strict on totals, by reading. Chaos requires it. The audit and `twin.py` also take a right plain hash, for earlier releases, so they would not notice the key being dropped. |
| An envelope's bound, from 30,000 to 33,000 bytes | Looser, by the commitments' cost. It is no fault test, and the bound of 10 MB on the upload stays. `test_native.py` still holds every build to one hash. |
| `test_up_to_four_holders_cannot_change_a_figure` | Stricter, by reading. It has 42 cases for two, and each wants the true figure, or a shut bucket with under five honest holders. |
| A bucket without squares votes `unclear` | Sound, by reading. The verdict is still exact, and a new test wants `release` to ask about either side. |
| `test_a_full_disk_costs_the_earlier_release…` | Stricter, by reading. The earlier release must now outlast a full disk, and the old assertions follow once the app drops it. |
| Joining beside a frozen member | Stricter, by reading. The node must be ready while the other is frozen. The plant `no fence` showed only as the stall that is gone. Its model must still pass, and `an idle fence` must still elect a second leader. |
| The only node with little room | Sound, by reading. The refusal is tested at 10 MiB, and a replacement at 17. |
| `keys replace-all --yes`, and advice with placeholders | As strict. No check was removed, and the refusal without `--yes` is asserted. |
| A CDN that falls to half | **Fewer seeds, mended.** The limit rose from 50% to 75%, but ten seeds became four. All ten are back, and pass. |
| Slow commits | **Narrower.** The limits stay, but each case runs one seed of 40. By hand, seeds 0 to 24 passed with fixed commits, and 0 to 17 with growing ones. Seed 19 is still an expected failure. The rest were not run, and the 40 were not put back: they take minutes. |

## The rest, by a third reader

These are by reading, unless a run is named.

| Change | Verdict |
|---|---|
| Slow commits, again | **Narrower, mended.** `make test-faults` runs all 40 seeds, and CI two. In one run of all, fixed commits counted 587 to 609 phones. Growing ones had a p99 of at most 7.4 s, but for seed 19, the expected failure, with 10.6 s. |
| `test_stalls.py` | As strict. The closed port must be told by a ready node. The scratch case reaches the disk sooner, with the same assertions. The frozen case required a wait that is gone, and `test_startup.py` now requires a ready node under that fault. |
| `test_startup.py` | Stricter. The silent member's etcd stays frozen, and ten seen calls replace a second's sleep. |
| `test_membership.py` | Sound. Adding beside a frozen node is no longer refused, and `test_joining.py` requires it to work. The refusal that remains is tested, and must leave the list unchanged. |
| `test_old_lists.py` | Sound. The old disk's first start must be empty, which rules out its old log. A count of peers only implied that. |
| `model_world.py` | As strict. Reports gain the members that real ones now carry, and no check changed. A node's members are the true ones unless it is outgrown, so lists that lag are left to `model_members.py`. |
| `test_bare.py`, and storage's `test_turns.py` | Sound. The deleted cases were of bytes outside TLS, a path that is gone, and `test_wire_secrecy.py` guards against its return. The pacer must now be seen to look four times. |
| `test_what_phones_get.py` | Stricter on weights and shares. One phone's place in a trial was certain, and is now so only at the highest of four shares. At the others its lot must stay consistent. |
| `test_door.py`: stalled readers | **Not as strict.** The expected failure wanted a tenth of the budget free at once, and would still fail. Its successor fakes a short budget and wants the reader cut off. That tests the fix, but no test has a hundred real readers give the budget back. |
| `test_checks.py` | As strict on its subject: no second file is made. It no longer says which memory is used. |
| `test_room.py` | Stricter. A warning became a refusal that must leave no model. |
| Two seeds in `test_storms.py` | As strict. A recorded seed only sets the order of a search through the same 300. In a run, each found its plant. |
| `counted_in` in `test_binding.py` | Sound. The test requires the same masked contents with it. The Python client uses it only to add spending where it has no record. |
| The fuzzers of receipts and of `examine` | As strict for `examine`, whose two sets of signs both get every check. The receipts' fuzzer gains the new column, and no longer starts from a table without it. |
| Three testers' rigs, whose tokens now name their cluster | As strict. No check changed. |
| The script for a token on two clusters | **Narrower.** It now has public clusters and a new key. The first form, with two trials, still shows, [on purpose](bugs/a-token-with-no-cluster-worked-everywhere.md). |
| The script for a third release on a small disk | **Narrower.** Its app now drops the older release. Without that the disk still fills, since the library [must not delete what may be in use](bugs/a-full-disk-deleted-a-release-in-use.md). |

## Changed before 0.5.0

| Change | Verdict |
|---|---|
| The checkers of holders' noise wrap round the modulus (`3bcf9ace`) | Sound. They compute each wrap from the holders' secrets, and refuse one within 4.5 deviations. The two totals differ only where a value is within one step of the edge. The plant `false_wrap` shows that any other wrap is caught. |
| Storage tests place their own pieces (`d9318a76`) | Sound. They test scrubs, repairs and retiring, and need a piece on a named node, which no writer promises. The writer's own placement is still judged by the other commits in those files, and by `piece_too_few`. |
| They write until damage shows (`d9318a76`, `71b1ec5b`, `1b32cf87`) | Stricter. Before, etcd's buffer could hide the damage. The assertions after it are the same. |
| They wait for a condition, not a time (`d9318a76`) | As strict. With the collector off, waiting longer cannot free a cycle. |
| The start-up model leaves silent nodes out of a generation (`4a63c5ac`) | Sound. It applies only where silent nodes are passed over, and gives `hearing.generation` only those that answer. |
| Plants stay on until they do harm (`e00fe2aa`) | Sound. The witnesses use none of the checker's rules, and a plant that does no harm in 20 tries fails its test. |

A model testing the commands read the audit's new estimate of the scores' noise. On synthetic runs it caught noise that was a fifth too small 93 times in 100 or more, where the old one caught at most 12. But it never caught one draw for all columns. So the audit now applies both.
