# The strip went blank in a long word

**Found by** a model testing suggestions key by key.

**How it showed.** From a begun word's fourth or fifth token on, there was often no suggestion.

**Cause.** The search takes the likeliest runs of tokens first. Runs that spell only the start of the begun word are likelier than any that spells all of it, and they took all 24 places.

**Fix.** After the first run of each pass, those go first that have spelled the whole begun word.

**Test.** `check_the_manual_key_by_key` in `tests/phone/test_suggestions.py`.

**Cost.** These are with distilgpt2, on one core of a busy machine. The English runs were alternated, and have 600 keys and 88 words.

| | Before | After |
|---|---|---|
| Blank strips, in 104 keys of six long words, none of them English | 47 | 0 |
| Median ms for those keys, in one run | 61 | 72 |
| Median ms for an English key | 14.3, 11.4, 11.9 | 13.9, 13.7, 12.8 |
| Its slowest 1%, ms | 72, 50, 54 | 60, 54, 60 |
| English words shown after 0, 1 and 2 letters | 43, 65, 57 | 43, 65, 57 |
