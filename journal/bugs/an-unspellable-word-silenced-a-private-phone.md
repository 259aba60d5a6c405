# A word that the tokenizer could not spell silenced a private phone

**Found by** a model testing masked rounds under a budget.

**How it showed.** The model's tokenizer had no token for unknown words. At ε = 1 with masks, the five of twelve phones that sent nothing were exactly those that had typed one word.

**Cause.** `Text` read and tokenized its files as it was made, outside the part of a turn that hides failures. An app of the phone library had to tokenize before it called `turn`, too.

**Fix.** `Text` reads when it is first used, and `train_and_submit` uses it inside that part. The library takes a reader, and calls it there. [The entry on what a server sees](../what-a-server-sees-of-a-turn.md) lists the other instances that were mended with it.

**Test.** `tests/client/test_unseen_text.py` and `tests/phone/test_unseen_text.py`.

**Cost.** A private or masked turn's time now includes reading the text. In a plain round, a file that cannot be read raises after the invitation, and not before it.
