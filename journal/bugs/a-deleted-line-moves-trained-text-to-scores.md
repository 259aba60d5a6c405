# A deleted line moves trained text to the scores (open)

**Found by.** A model testing the phones with edited documents.

**How it shows.** 8 of 580 deletions of 15 tokens made a trained passage held out.

**Cause.** A passage's side comes from a hash of its first tokens. An edit that removes or makes such a start gives the tokens up to the next one a new side.

**Fix.** None was tried. It needs a record of trained text in every kind of round, which only masked ones keep.

**Test.** `tests/known_issues/test_held_out.py`, an expected failure.

**Cost.** None, since it is open.
