# Tokenizers are judged by their ids

**The problem.** Apps ask for a model by name and bring their own token ids. So `init` refuses a deleted model's name for another tokenizer, which it told by a hash of the vocabulary's files. That was wrong both ways. One call with `truncation=True` before saving changes `tokenizer.json`, and so does transformers 5 when it saves an older tokenizer, with no change to any id. And `add_prefix_space` or `add_bos_token` in `tokenizer_config.json` changes every text's ids, in a file that was not hashed.

**The decision.** `init` loads the tokenizer as the evaluator does, and puts a hash in the manifest. It covers:

- the vocabulary, with its added tokens, and the token with which apps end a text;
- the ids of trial texts: every token in five forms (between spaces, run together, between commas, in capitals, decomposed), nearly every character of Unicode's first plane and the emoji, each added token between spaces and letters, and some texts with the tokenizer's own marks;
- what only rarer texts would show: the order of merges, a unigram model's scores, and the patterns of more than one character that the normaliser and the splitter look for.

The hash travels with the manifest, so a backup or a rescue needs no transformers to note it. `adopt` and `compare` use it too, where they compared bytes. If either tokenizer has no such hash, the files decide, now with the tokenizer's settings and code. That is so without transformers, and for a tokenizer with its own code, which is never run. `models delete` works the hash out for a model that 0.6.0 loaded. For one that 0.6.0 deleted, only the old hash is left, and it is compared as before.

| Weighed and not built | Why not |
|---|---|
| Hash the JSON without `truncation` and `padding` | It mends the one case that was seen. `vocab.json` and `merges.txt` saved as `tokenizer.json` would still differ, and so would every new key that transformers writes into the settings. |
| Only trial texts | Two merges that change places may show in no trial. |
| Only the loaded tokenizer's description | It differs in ways that change no id, such as the decoder and offsets. It lacks what transformers does around it, such as `split_special_tokens`. |
| Keep the deleted model's files, and run both side by side | That is the only way to be free of changes in transformers. But a vocabulary does not fit in the ledger, and would be a new kind of blob to keep, back up and rescue for ever. |

**What is left.** A model that did not write this tried 32 pairs. The first version took another end of text, and an added token that swallows spaces, for the same tokenizer. Both are now in the hash. But no finite trial proves two programs equal. Two spellings of one regular expression count as different, which costs only `--new-tokenizer`.

**Cost.** On two shared cores, once each, the hash took 0.8 core-seconds for bert-base-uncased, 1.7 for t5-small, 2.2 for distilgpt2, and 21 for the 250,000 tokens of xlm-roberta-base. Each of the four kept its hash when transformers 5 saved it again with truncation, though that left out its older files.
