# Short padded messages counted as used

**Found by.** A model testing the rule that text is used once.

**How it showed.** After one turn, every new message of two to five words that ended in a full stop was left out, in both clients.

**Cause.** Marks ran on into the padding. That of a full stop, an end token and six pads matched every later row.

**Fix.** A row's marks lie within its text, on whichever side it is padded. A row of under eight tokens gets one mark of all of them.

**Test.** `PADDED` in `tests/phone/test_used_text.py`, for both clients.

**Cost.** A row of under eight tokens that grows counts as new.
