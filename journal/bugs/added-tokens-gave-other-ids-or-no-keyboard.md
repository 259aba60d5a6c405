# Added tokens gave other ids, or a keyboard that could not load

**Found by** a model checking the project against others' documented behaviour.

**How it showed.** In Llama 2's form, each added token got a lone `▁` before it. With about 2,500 added tokens, `kit` and `release` succeeded and no keyboard could load the file.

**Cause.** Hugging Face finds some added tokens before it normalises and the rest after, and gives each stretch between them its own space. The library gave the text one space, and then found them all by one pattern, which outgrew PCRE2's 64 KiB.

**Fix.** The library takes the same steps in the same order, and finds added tokens in a sorted map. The rules gain fields for that and keep the old ones. So a library of release 0.7.0 reads a new kit as well as it read an old one, and the new library loads an old file with thousands of added tokens. Mixes of steps that it cannot follow, such as two `Prepend`s, are refused.

**Test.** `test_added_tokens_get_hugging_faces_ids` in `tests/phone/test_tokenizer.py` draws tokens and texts for ten forms, and `test_thousands_of_added_tokens_are_found` has 6,400. In one run, the tokenizers of distilgpt2, pythia-70m, SmolLM2-135M-Instruct and RoBERTa each gave Hugging Face's ids for all of 3,158 texts. XLM-RoBERTa's was refused by name. Llama's and Gemma's own were not tried.

**Cost.** The rules list added tokens twice. An app of release 0.7.0 still gives the wrong ids around them.

**What did not work.** A new format of the rules was dropped unbuilt. It would have shut old apps out of models whose added tokens never occur in their text.
