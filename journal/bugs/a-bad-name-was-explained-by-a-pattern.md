# A bad name was explained by a regular expression

**Found by** a model that tried other projects' bug reports on this one.

**How it showed.** A seat called `Acme Corp` in `holder.toml` was refused with a bare pattern, and without saying which name was wrong.

**Cause.** msgspec's message was passed on as it was, for every setting that has a pattern.

**Fix.** Such a setting gives its pattern with words, by `support/patterns.py`. The message has the words, and the name that broke the rule. That covers the names of seats and makers, addresses and keys in hex.

**Test.** The last in `tests/holder/test_setting_up.py`.

**Cost.** None.
