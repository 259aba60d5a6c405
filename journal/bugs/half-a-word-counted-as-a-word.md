# Half a word counted as a word, and a word after a no-break space as none

**Found by.** A model testing learning, and one trying other projects' bug reports.

**How it showed.** Text of "l'" and one of 200 random nouns had Word 1 of 100%. With no-break spaces, 34 words became 20.

**Cause.** A word ended at the first token that did not start with a letter, and before any token that ended in punctuation. It began only after U+0020.

**Fix.** The run of tokens is decoded, the word is found in the text, and it ends with the token that completes it. An apostrophe or a hyphen between letters belongs to it. Any space begins one, even a space in loose bytes.

**Test.** `tests/client/test_training_vocabulary.py`, and `tests/phone/test_text.py` for the library.

**Cost.** Word scores move at the upgrade, and old apps keep the old rule. A tokenizer that makes an apostrophe a word of its own, as BERT's does, still gives two words.
