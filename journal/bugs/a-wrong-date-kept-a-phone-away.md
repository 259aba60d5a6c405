# A date that was once wrong kept a phone away

**Found by.** A model testing the phones.

**How it showed.** A Python app checked in once with its date a year ahead, and stayed away for that year. By reading, the library stayed away for eight days.

**Cause.** Python capped each sleep, and not the time that apps save.

**Fix.** The attribute itself is capped. Both clients note when they checked in, Python in `seen_models`, and move their saved times back if the date is earlier than that. At first Python had only the cap, and `test_every_step.py` then hung on its wait of eight days. Python measures a round's time left by the date and by the monotonic clock, which stops in sleep, and takes the less.

**Test.** The tests of a later date in `tests/client/test_models.py` and `tests/phone/test_saved_state.py`.

**Cost.** None.
