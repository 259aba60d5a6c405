# A short file that is renamed can be scored after training (open)

**Found by.** A reading, and then a model testing the known bugs.

**How it shows.** Phones train on `today.txt`. As `monday.txt` it is held out in up to one case of ten, and scored.

**Cause.** Files of up to 128 tokens are held out by a lot, which is drawn from the name and the first token.

**Why it has no fix without saved state.** A file may grow from one token, and what was trained on must never be held out. So the side of the first token can depend only on what stays: that token, and something that identifies the file or the phone. With the token alone, the whole fleet would never learn messages that begin with "I". `Text` is given nothing but paths.
A new lot, from an inode or a secret of the phone, would also draw again at the upgrade. That would do to every short file once what now happens to the renamed ones. A change time later than the modification time would show a renaming only until the next write, and is true of every unpacked archive.

**What would work.** A saved mark for each short text that was trained on. Every app would need a folder for it, and a lost one would bring the fault back. It was not built.

**Test.** `tests/known_issues/scripts/scores/renamed_file_is_scored_after_training.py`.
