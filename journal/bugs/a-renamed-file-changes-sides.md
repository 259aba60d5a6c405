# A short file that is renamed could be scored after training

**Found by.** A reading, and then a model testing the known bugs.

**How it showed.** Phones train on `today.txt`. As `monday.txt` it is held out in up to one case of ten, and scored.

**Cause.** Files of up to 128 tokens are held out by a lot, which is drawn from the name and the first token.

**Why it has no fix without saved state.** A file may grow from one token, and what was trained on must never be held out. So the side of the first token can depend only on what stays: that token, and something that identifies the file or the phone. With the token alone, the whole fleet would never learn messages that begin with "I". `Text` is given nothing but paths.
A new lot, from an inode or a secret of the phone, would also draw again at the upgrade. That would do to every short file once what now happens to the renamed ones. A change time later than the modification time would show a renaming only until the next write, and is true of every unpacked archive.

**Fix.** When a short file is trained on, its name is saved in an extended attribute, and the lot is drawn from that. It goes with the file through a renaming or a move, needs no folder, and draws no lot again at the upgrade. The library's texts are named by the app, and must keep their names.

Marks of the content in a folder were weighed. They would also keep every repeated message out of the scores, which would then differ from the library's.

**Test.** `tests/client/test_training_text.py::test_a_short_file_that_was_trained_on_is_not_held_out_under_a_new_name`.

**Cost.** `Text` now writes to the files' metadata. Where it cannot, as outside Linux or on a read-only disk, it logs that once and behaves as before. A copy without attributes is a new file.
