# A new aggregator sent the rare phones away

**Found by.** A model trying to prove that no server could feed the low layers in [a cluster's first three rounds](rare-phones-missed-rounds.md).

**How it showed.** In the model of admission, one phone in a thousand of 20,000 reaches the low layers. If the whole fleet came within the first round, those layers missed Q in all of the first eight, on six seeds. When one of two aggregators was replaced, they missed it in 13 of the next 14 rounds on two seeds of five. A short round starved them too.

**Cause.** An aggregator learned which phones are rare only from a large round that it had seen end. Without one it told them the usual wait, which is up to a day, and nothing can call a phone back. Recalled phones come three times a round, so a new aggregator soon met most of them.

**Fix.** In its first round an aggregator goes by the reach in the check-ins whose tokens it has checked. A short round keeps what was known before. None of those eleven runs then missed Q.

**Test.** The last four of `tests/simulation/test_recall.py`.

**Cost.** A sort of the reaches for each checked token, in an aggregator's first round only. That round takes phones for rare at up to twice the usual share, because others may have recalled them.

**Tries and wrong guesses.** The misses had been put down to phones that had not come yet, and the fleet of that test comes over seven rounds. Letting it all come at once was meant to confirm that, and refuted it.
What is left is a matter of counting: eight low layers need eight phones, and a round in which fewer have ever checked in cannot have them. On six seeds, no round missed Q once twelve had come. Some of those that are invited vanish.
