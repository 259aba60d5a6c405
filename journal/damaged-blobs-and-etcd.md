# A failed read, and etcd's space alarm

## A blob that fails a read

The scrub deleted any blob whose read failed once. A loose cable then destroyed a sound blob, which on one node is the only copy.

Moving the file to another folder was the obvious fix. It needs a second place for the sweep, the export from bare disks and
the restart to know about, and a rename on a disk that is failing. So the file stays where it is, and its name goes in a set in
memory. Repair counts it as missing, a write replaces it, and each request hashes it again and serves it if it is sound. A restart
forgets the set, and the scrub that begins at every start finds the damage again. Clients check every hash meanwhile.

## The space alarm

etcd refuses every write once one member's file passes its quota, until someone compacts, defragments and disarms. Nodes
said that they were ready throughout, because readiness rested on reads.

Each node now looks at its member's status every 2 s. Having each member disarm only its own alarm fails when that member is
dead: it cannot rejoin, because rejoining is a write. So any member with room disarms all of them. That leaves a member
that is still too large and never saw the alarm, so each also shrinks its file when it is nearly full and mostly garbage.

In one chaos run (seed 2, beside aggregator crashes), 23 alarms in the name of an absent member were all cleared, and the longest time
without a receipt was 3.0 s. The test fills a real 16 MiB quota and restarts every node under the alarm. Defragmenting a file
near the default 8 GiB has not been tried.

Since nodes now defragment, the lowest accepted 3.5 is 3.5.6 and not 3.5.3: the early 3.5 releases could also become inconsistent
in a crash during a defragmentation. conda-forge has only 3.4.16, so the install script no longer falls back to it.

## A damaged record in the ledger

etcd's database has no checksums, so each value ends with one: the CRC-32 of its key and itself, as 32 tabs (0) and line feeds (1). A reader that gets a damaged record
asks another node, and tells the first. A record from before format 4 is believed once two members give the same. Each member compares a write's guards with its own disk, so a damaged one can miss a write or apply one alone.
An aggregator or a command therefore believes a read or a write only once more than a minority of the members show the same. It must reach two of three or four, and three of five.

Members also compare their whole ledgers: at each start, every `scrub_interval_s`, and when in doubt. They compare the live keys every 10 s. A copy that was made
from another has no vote in that. A damaged member stops serving, and is replaced once the others have a majority without it. Its folder stays as `etcd.old` until the new one is sound.
