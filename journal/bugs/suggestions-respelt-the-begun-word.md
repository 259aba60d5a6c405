# Suggestions respelt the begun word

**Found by** a model testing suggestions key by key.

**How it showed.** Under NFC, a suggestion had other characters than were typed, in Bengali, Hindi, Vietnamese and Arabic. An app that matches by prefix found none.

**Cause.** Words were built from the normalised text, and the begun word was measured in the typed one.

**Fix.** The begun word is found once, in the typed text. The search uses its normal form, and each suggestion gets the typed characters back.

**Test.** `check_the_manual_key_by_key` in `tests/phone/test_suggestions.py`, under NFKC.

**Cost.** None beyond one more call of the normaliser for each key.
