# Local clusters that leave nothing behind

## The problem

Tests, the demo and the fault injector start dozens of clusters at once, pause and kill their nodes, and are themselves
killed by time limits. An orphaned etcd keeps a port and some processor time for ever. A port that is taken while its node
is down makes a restart fail, and looks like a bug in the product.

## Ending the children

| Option | Why not |
|---|---|
| `atexit` and signal handlers | They do not run after SIGKILL. |
| `PR_SET_PDEATHSIG` | Linux only. It follows the starting thread, not the process, and does not reach etcd, a grandchild. |
| Each server watches its parent | Test plumbing in the servers, and a node under SIGSTOP watches nothing. |
| A watchdog inside the node's process group | Pausing the group pauses it too. |
| A one-line shell beside each node, which kills the group when a pipe from the parent closes | Chosen. |

The test stops one storage node with SIGSTOP, kills `layerfold up` with SIGKILL, and sees every process end. A node's
leader is not reaped until its group has been killed, so the group's id cannot pass to a stranger, and the processor time
of a node that crashed can still be read.

## Ports

Binding port 0 and closing the socket gives a port from the range that outgoing connections use, and a simulated fleet makes
thousands of those. etcd also needs the next two ports, and remembers them. So blocks of four come from 12,000 to 32,000,
below that range. A UDP socket with the block's number is the lock between clusters: it does not hinder the TCP listeners,
holds while the node is down, and needs no lock file to clean up.

## The port that no lock covered

In one CI run an aggregator could not listen on 28016, though its cluster held that block's lock. Aggregators that are set up by `certs` also listen 1,000 above their port, and two tests start such servers. That is the only
listener that we found outside the locks. Locking both blocks would stop a stored cluster whose own ports happen to lie 1,000 apart. So new blocks come from every other thousand, and a stored cluster keeps what it has.
