# A bound refused a masked update that 0.5.0 had saved

**Found by** the test of what earlier releases stored, before any release had the bug.

**How it showed.** An app with `max_epsilon` had saved a masked update under 0.5.0. The library ended its turn as `not_masked`, since the terms have format 1. The Python client had the same flaw, which no test showed.

**Cause.** [The second look at the account](a-saved-masked-update-passed-a-stricter-bound.md) reads the round's terms before an upload. It judged them by the rule for making an update, which allows only format 2.

**Fix.** For an update that is already made, both clients take format 1 too. They still check its holders, round and budget, and count the turn. Neither makes an update under format 1, so Python does not keep such terms for later calls.

**Test.** `tests/phone/test_stored.py` for the library, and `test_a_saved_masked_update_is_sent_and_noted_whatever_its_terms_format` in `tests/test_stored_models.py`.

**Cost.** The library reads two formats of terms.

**What did not work.** Passing over the account for old terms would be less code, and was not built. Such an update could then pass a stricter bound.
