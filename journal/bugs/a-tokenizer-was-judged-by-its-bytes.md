# `init` judged a tokenizer by its files' bytes

**Found by** a model that tried other projects' bug reports on this one.

**How it showed.** A tokenizer that had been called once with `truncation=True` was refused as another one. By reading, one whose settings gave other ids was accepted.

**Cause.** The hash was of the bytes of the vocabulary's files, which neither decide the ids nor follow from them.

**Fix.** The hash is of [the ids](../tokenizers-by-ids.md).

**Test.** `tests/models/test_token_ids.py`.

**Cost.** One more field in a manifest, and a few seconds in `init`.
