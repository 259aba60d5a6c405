# Nine slow downloads stopped all invitations

**Found by.** A model stressing the servers. The same door had kept uploads out for 25 s in a load test.

**How it showed.** Nine phones downloaded at 100 kB/s from an idle aggregator, and it invited nobody for 172 s. Slow uploads shut the other direction in the same way.

**Cause.** `Link` could tell slow phones from a full link only by shutting, and waiting for the rate to change. A steady trickle does not change, and with the door shut nothing quick could show that the link was free.

**Fix.** A shut door lets one transfer in every 2 s, until such trials are half of those open, and then one in every eighth of `phone_s`. A transfer that ends quickly excuses those that it overtook fourfold, which then no longer count.
If the rate rises with the number of transfers, the phones are setting the pace and are allowed longer. A resumed upload counts only the bytes still to come.

**Test.** `tests/aggregator/test_load.py`: `test_slow_phones_do_not_shut_an_idle_link`, with five mixes of phones at three speeds.

**Cost.** A small link that really is full can carry up to twice its limit for a while in each round. The models of full links still pass. Real shaped links were not run again.

**Tries and wrong guesses.** A fixed budget of eight trials failed when the first twenty phones were all slow: eight more are too few to show a rise. Remembering the link's best rate was not tried, since an earlier gauge that did so stayed open after a real fall.
