# A pause of all and a resume of one changed places

**Found by.** A model that sent commands through a proxy that held requests back. Another, testing shipping, found the same.

**How it showed.** `pause` said "Paused every model". A `resume --name` from a second before then acted, and its model published a version. In the other order, a late `pause` stopped a model after a confirmed `resume`.

**Cause.** Each model has its own list of commands, and a pause of all was entered and checked only in the first's. The other model saw a change with no rival, and had the command sent again.

**Fix.** Each reads the other's list. Two that agree do not overtake each other. See [One mark a command](../one-mark-a-command.md).

**Test.** `test_a_pause_of_all_and_a_resume_of_one_keep_their_order` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** None.
