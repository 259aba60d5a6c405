# A deletion moves trained text into the scores

**Found by** a model that read the rule for held-out text. It is still open, and `tests/known_issues/test_held_out.py` shows it.

**Cause.** A passage's side comes from a hash of its first tokens, and nothing is saved. A deletion can make a new first token, or remove one so that a held-out passage runs on.

**No rule without saved state can fix it.** Suppose that a rule holds out a token of some file. That file can be made by deletions from any long file that has its tokens in order, and nearly every place of that token in the long file can be the one that survives. To be safe, the rule must hold out all those places. So it would hold out words and not text, and the scores would be of words that the model is never taught.

**Tries.** [`experiments/deleted_words.py`](../experiments/deleted_words.py) deletes runs of 15 tokens from 60 files of 3,000 random tokens, all of whose other tokens had been trained on. The table has the share of held-out tokens that had been trained on.

| Rule | 1 deletion | 5 | 20 |
|---|---|---|---|
| Today's | 0.11% | 2.61% | 8.78% |
| A mark holds out 16 tokens, so no passage runs on | 0.44% | 2.40% | 10.28% |
| Today's, with a saved hash of every run of eight trained tokens | 0.05% | 0.05% | 0.28% |

Only saved hashes help. They were not shipped, because hashes that overlap so closely spell the text out: the phone would keep a readable trace of the very words that its owner deleted. [The sparser marks of masked rounds](../text-is-used-once.md) are the next thing to try, in both clients.
