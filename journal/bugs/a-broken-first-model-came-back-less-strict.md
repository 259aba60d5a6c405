# A broken first model came back less strict

**Found by** a model testing recovery.

**How it showed.** A budget and Q = 5 were set after the surviving ledger's time, and the first model's frozen file was damaged. After the rescue and `init --from`, two phones changed layers, and ε went from 1.55 to 0. In a second case none of the open round's three receipts was listed as dropped.

**Cause.** The search of the disks raised an error when no version was whole, and threw away all that it had found. The handler of that error was a second rescue, which read only the ledger. So it also missed a replaced signing key, the later versions' receipts and the highest number in use, and phones saw the version go backward. A restore had the same second branch, and took an older broken backup's account in place of the newest one's.

**Fix.** The search returns what it found, and says whether a version is whole. A broken model goes through the same code as a sound one: it gets a new version that states the highest account, and lists the dropped receipts. The only difference is a mark that keeps it paused until `init --from` gives it weights. That version lists the dropped receipts again, since with no manifest at all the rescue cannot make a version to list them under. Any other model with no whole version is lost, and is not served, so `declare-lost` prints its dropped receipts.

**Test.** The tests of a broken first model in `tests/operator/test_broken_models.py`. On six real nodes, two phones then changed no layer, and ε went from 1.55 to 2.21, which includes the round that was open.

**Cost.** Such a rescue publishes a version whose weights cannot all be downloaded, as its last version already was.

**Weighed.** Copying the missing steps into the second branch would have mended the two cases that were seen, and none of the four others.
