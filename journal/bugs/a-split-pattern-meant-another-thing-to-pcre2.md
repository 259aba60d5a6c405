# A `Split` pattern meant another thing to PCRE2

**Found by** a model checking the project against others' documented behaviour.

**How it showed.** With `&&` in a class, 119 of 127 English lines got other ids. With `{1,3}+`, long numbers did. BLOOM's nested class could not be loaded at all.

**Cause.** A tokenizer's patterns are Oniguruma's, and the kit passed them on as they were.

**Fix.** `kit/patterns.py` reads the pattern, and passes on only what means the same to both. For any other class it asks Oniguruma which of all characters belong, and lists those, so it need not know that syntax. That also covers `\p{Han}`, `\h`, `\w` and `\s`. Whatever else is not known to be the same is refused by name, and so is a pattern that may be too large to compile.

**Test.** `test_a_pattern_cuts_where_oniguruma_does` and `test_a_pattern_that_may_mean_another_thing_is_refused_by_name` in `tests/phone/test_tokenizer.py`.

**Cost.** `kit` takes longer for each class that it lists. A pattern with `\b`, a back-reference or an empty match is now refused, and its apps must give ids. The compiled size is an estimate, since `kit` has no PCRE2. General categories such as `\p{L}` still follow each library's version of Unicode. Kits and runnable models must be made again to gain the fix.
