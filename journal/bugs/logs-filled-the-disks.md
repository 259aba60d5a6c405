# Logs filled the disks, and then no round could publish

Found by a model playing 32 full-size models on separate machines. No receipt was lost.

## How it showed

Logs of commits took 16 GB of each node's 25. Every version's write was then refused, and only a publication frees a round's logs. All 32 rounds stood for four minutes, until we made room.

## The cause

A node took any write that fitted, so commits could have the room that their own rounds' versions needed. A receipt came before the check that it could be honoured.
The logs were also three times the size that their bound intended. A sum was charged at its size in memory, and is stored squeezed.

## The fix

A node refuses a commit that would leave too little for the open rounds' versions, and a sum is charged at its stored size. [The entry](../room-for-versions.md) has the options and the cost.

`tests/operator/test_small_disks.py` gives real nodes room for 3.3 first versions. Without the refusal, its round never publishes.
