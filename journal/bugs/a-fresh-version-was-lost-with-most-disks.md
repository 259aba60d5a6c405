# A version that was seconds old was lost with most disks

- **Found by** a model that ran a storm of rescues under load.
- **How it showed.** Three disks of four were lost 0.4 s after a close. Phones had seen that version, and after the rescue it was gone.
- **Cause.** A version was published once each node had a piece of it. Nodes made their whole copies seconds later, but a rescue goes on from one disk.
- **Fix.** Where the storage nodes keep the ledger, a version's files go whole to every node, and the write waits for each that is neither late nor failing.
- **Test.** `test_any_one_sound_disk_has_all_of_a_version_once_it_is_written` in `tests/storage/test_spread.py`.
- **Cost.** A close sends a version 3 times in place of 1.5 on three nodes, and 5 in place of 1.7 on five. The nodes no longer fetch it from each other. Times were not measured.
- **Tries, and what remains.** Holding the publication until the nodes had rebuilt it would move more bytes, in two steps, and was not built. With ledger machines or over seven nodes a version still goes in pieces: fifteen nodes would cost a close seven times the bytes. A survivor that was down or late during the close cannot have it either.
