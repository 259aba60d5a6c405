# Typed Bengali, Hindi and Arabic were respelled

- **Found by** a model that tried failures from other projects' reports.
- **How it showed.** Words that the vocabulary has were trained and scored as `<unk>`.
- **Cause.** NFC also splits letters and reorders marks.
- **Fix.** [Only a decomposed script is composed](../text-as-typed.md#mending-without-respelling).
- **Test.** `test_typed_text_gets_the_tokenizers_own_tokens`.

**Cost.** It was not recorded.
