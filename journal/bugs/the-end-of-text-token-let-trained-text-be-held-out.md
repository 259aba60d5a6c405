# The end-of-text token let trained text be held out

**Found by.** A model testing [the first fix](held-out-text-leaked-at-a-files-ends.md).

**How it showed.** In a file that grew token by token, some tokens that had been trained on were later held out.

**Cause.** The last run of 8 tokens ends in the end-of-text token. Its hash could begin a trained passage inside a held-out one, and that start vanished when text took the token's place. The first fix was tested on tokens without one.

**Fix.** A run that includes one of a file's last three tokens decides nothing, and a passage is held out from its eleventh token.

**Test.** `test_no_trained_token_is_held_out_once_a_file_with_an_end_of_text_token_has_grown`, in `tests/client/test_training_text.py`.

**Cost.** Three tokens less of each passage are held out.

**Tries and wrong guesses.** Leaving out the last run alone failed the older test: a passage's eighth token can now be trained on before the passage is known.
With only the last token left out, a tester still found 35 leaks in 4,551 tokens: in Llama 3's and Qwen's tokenizers a last full stop merges with the newline that follows.
