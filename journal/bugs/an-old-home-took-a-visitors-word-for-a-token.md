# An old home took a visitor's word for a token

**Found by** the drill of upgrades from 0.7.0, with faults, after the speed work was merged. No release had it.

**How it showed.** In three runs of three, chaos's checker said that a token for another model was taken, 8 to 58 times a run. That needed a visitor of this release and a home of 0.7.0.

**Cause.** To save a signature's check, a visitor had begun to send the caller that it had proved with every check-in that it passed on. This release's homes judge the claims again. A home of 0.7.0 does so only if the phone offered several models, since nothing else used to bring a caller. So nobody checked that the token was for that model.

**Fix.** A visitor sends a caller only where 0.7.0 did: when several models were offered.

**Test.** `test_a_visitor_vouches_for_no_phone_that_offers_one_model` in `tests/aggregator/test_placement.py`, and the drill.

**Cost.** The home checks such a token's signature again, as it did before.

**The lesson.** The message's format had not changed, so the change passed for one that needs no care. Four tests of placement on mixed clusters passed too. Run the drill with `--seconds` after any change to what servers tell each other.
