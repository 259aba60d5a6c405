# An unreadable file locked a phone out

**Found by.** A model testing the phones.

**How it showed.** Reads of the saved update gave EIO. For six rounds every turn was `disk`, with no request made. By reading, the notes did the same.

**Cause.** `DISK` keeps the turn, and the body was read before any server was asked.

**Fix.** The phone asks for its receipt after any such failure, so it learns that the round is over. A bad block in two reads running counts as damage (`read_replaceable`). Taking the first failure for damage would be shorter, but would delete a sound update over one hiccup. A new file clears the mark of the first failure: a model reading the fix saw that it could outlast its file. A lack of descriptors or of permission never counts: a locked iPhone gives the latter.

**Test.** `tests/phone/test_saved_state.py::test_a_file_that_stays_unreadable_is_given_up`.

**Cost.** One `unlink` a read. The privacy account is never given up, so an unreadable one still sends nothing.
