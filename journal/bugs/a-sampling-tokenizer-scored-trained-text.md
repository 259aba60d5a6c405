# A sampling tokenizer scored text that had been trained on

- **Found by** a model that tried failures from other projects' reports.
- **How it showed.** With BPE dropout, half of the held-out text had been trained on in the run before.
- **Cause.** The split hashes tokens, which changed from run to run.
- **Fix.** Sampling is switched off in a copy of the tokenizer, or refused.
- **Test.** `test_a_sampling_tokenizer_is_read_without_sampling_and_left_as_it_was`.

**Cost.** It was not recorded.
