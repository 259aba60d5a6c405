# A node's loops sleep through a lull

## The problem

Five idle nodes took about 6 core-s in ten minutes, and the same chores were 40% of their cost in a round that moves no bytes.
Seven loops each woke every 2 s to look at a flag or a file, and one of them went to a thread and back. Timed by callback, that was 77 callbacks a second in the five, nearly all from cold caches.
[An earlier pass](idle-cluster.md) had turned down rarer looks, since faults are then noticed later.

## The change

A node already had one thread that looks at `data_dir` every 2 s. It now also takes the *signs*: every attribute of the node's state, what the node remembers, the inode of etcd's database and the stamps of the TLS files.
After 10 s with no change and no trouble the node is in a *lull*. Each loop then sleeps until its own next duty, and a changed sign wakes them all. So a flag is still seen within 2 s.

- The signs are all the state's attributes, and not a list. A flag that someone adds later is then among them. Only the two times of writes are left out.
- If the thread hangs on a disk, the lull ends after 5 s, and a loop that is asleep wakes within 30 s.
- Our first version waited for *all* of a wake-up and etcd's end, which is `asyncio.wait`'s default. The figures looked right, and no loop would have woken early. The test on a real node found it.

Two smaller things went with it:

| Change | Why |
|---|---|
| A node's URLs and list are worked out once from its settings. | Each `holds_blobs` or `is_voter` checked every name and parsed every URL again. That was about 6% of the nodes' Python in a round. |
| A client's write takes the place of the trial write every 5 s. | It proves the same. |

The figures are in [the round's entry](fewer-steps.md).
