# Part of a model's custom code was left behind

**Found by.** A model following leads.

**How it showed.** The export lacked a module whose class starts in lower case, and all but the first of `from . import a, b`.

**Cause.** Two regular expressions stood in for reading JSON and Python.

**Fix.** `auto_map` is read as JSON and imports with `ast`, which also finds sub-packages. Nothing outside the folder is taken.

**Test.** `test_all_the_code_that_a_config_needs_travels`, in `tests/models/test_own_models.py`.

**Cost.** `init` refuses, by name, code that it cannot parse.

**Tries and wrong guesses.** Allowing lower case in the old pattern would have made `train.py` public for a config that mentions "train.json".
