# Marks of used text cut common words out of new text

**Found by.** A model testing masked rounds with a token for each letter.

**How it showed.** Scores of a model that stood still rose from 1.25 to 3.7, and training took the true loss from 1.39 to 3.68. On Russian sayings with distilgpt2, 36% of unseen text counted as used after 100 turns.

**Cause.** [A mark](../text-is-used-once.md) was any eight tokens, which is one word where words are spelt out.

**Fix.** A mark hashes 24 tokens, and is still noted at every eighth. It covers all 24 if all were used, and otherwise its last eight, so no more text is wasted than before. A text's first 23 tokens are marked under its name, and once more, all together, without it. That last mark counts only if none of the named ones does, which means that the text was renamed.
On the same Russian sayings 0.3% now counts as used after 100 turns, and the score stays at 2.504, where it rose to 3.17.

**Test.** `tests/phone/test_used_text.py::test_a_word_of_many_tokens_that_was_used_is_new_in_another_sentence`, and `test_no_token_is_used_twice_though_texts_get_new_names_in_every_turn` in `tests/client/test_secret_text.py`.

**Cost.** An edit, or the loss of a text's start, can free about 24 tokens where it freed 8. An app's own batches [needed more](repacked-messages-counted-as-new.md).

**A try that failed.** At first a text counted as renamed if nothing covered its start. A later mark that reached back into it then hid the renaming, and the second test caught that.
