# A version that was seconds old was lost with most disks

- **Found by** a model that ran a storm of rescues under load.
- **How it showed.** Three disks of four were lost 0.4 s after a close. Phones had seen that version, and after the rescue it was gone.
- **Cause.** A version was published once each node had a piece of it. Nodes made their whole copies seconds later, but a rescue goes on from one disk.
- **Fix.** A version's files go whole to every node, and the write waits for each that is neither late nor failing.
- **Test.** `test_any_one_sound_disk_has_all_of_a_version_once_it_is_written` in `tests/storage/test_spread.py`.
- **Cost.** A close sends a version 3 times in place of 1.5 on three nodes, and 5 in place of 1.7 on five. On fifteen it sends seven times the bytes. The nodes no longer fetch it from each other. Storing 60 MB on nine nodes, on loopback and three cores, took 0.32 to 0.42 s, against 0.15 to 0.38 s in pieces: four alternating runs each. Between machines it was not measured. By arithmetic, 450 MB to fifteen nodes from nine aggregators at 1 Gbit/s adds 5 s to a close.
- **Tries, and what remains.** Holding the publication until the nodes had rebuilt it would move more bytes, in two steps, and was not built. The first fix spared clusters with ledger machines or over seven nodes that cost, and left them the bug. Now only a restore into over seven nodes writes pieces: its backup still exists, and the whole history must pass one link. A survivor that was down or late during the close cannot have it either.
