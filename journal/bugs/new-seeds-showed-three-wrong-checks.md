# New seeds showed three wrong checks

**Found by.** A model checking the release, with seed 70001. No server or client was at fault in any of the three.

| Check | How it showed | Cause | Fix |
|---|---|---|---|
| `test_no_fault_lets_a_server_tell_two_of_pythons_texts_apart` | With the 30th disk call failing, one text uploaded and the other did not. That looked like a leak, and a second run passed. | A download is saved as it arrives, so the number of calls depends on the network. One text took 26 or 28 in four turns. The 30th call was then a harmless write to the cache for one phone, and a read of the turns for the other. | The test has each file saved once. In 30 turns, both texts then made the same 26 calls in the same order. |
| `test_no_log_is_larger_than_the_smallest_aggregator_has_room_to_replay` | The log was empty where one was due. | The test measured the log without awaiting `finish`, so it missed the commit's own sums. On this seed every layer had one. | It awaits. Its second check, that the log is empty, now sees those sums too. |
| The audit's upgrade from 0.1.0 | Two layers had an age of 1, where the checker wanted 3. | The checker counted 0.1.0's steps as steps of the search for a rate. That release had no search, so it begins at the upgrade. | The checker leaves those steps out of the count, and still requires their ages to equal `steps`. The formulas now say so. |

The first cause was read from eight other turns, since the failing one left no list of its calls.
