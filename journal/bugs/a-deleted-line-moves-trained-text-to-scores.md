# A deleted line moves trained text to the scores (open)

**Found by.** A model testing the phones with edited documents.

**How it shows.** 8 of 580 deletions of 15 tokens made a trained passage held out.

**Cause.** A passage's side comes from a hash of its first tokens. An edit that removes or makes such a start gives the tokens up to the next one a new side.

**Tries.** `journal/experiments/deleted_lines.py` makes 3,740 deletions of 15 tokens in 20 random texts of 3,000, all trained on. Neither try was built into a client.

| Rule | Edits that leak | Tokens leaked | Why not |
|---|---|---|---|
| Today's | 132 | 7,426 | |
| Score only about the first 32 held-out tokens of a passage | 73 | 1,411 | It still leaks, and most held-out text is never scored. |
| Save [marks of used text](../text-is-used-once.md) in every kind of round | 96 | 467 | It still leaks beside the cut, and closer marks would spell the text out. Every phone would keep hashes of its text, and without masks the Python client has no file for them. |

**Why a rule without saved state cannot do it.** Take a token that is held out in some text. Adding text at the end must hold out nothing that was trained, so it is held out as the last token too. A deletion must not either, so it stays held out whatever is inserted before it.
A long enough text has that short one scattered through it, so the token ends up held out wherever it comes. That leaves two rules: by the token alone, so that some words are never learnt, or by the whole text, so that a phone with one document only trains or only scores. Either would also draw every side again at the upgrade.

**Test.** `tests/known_issues/test_held_out.py`, an expected failure.

**Cost.** None, since it is open.
