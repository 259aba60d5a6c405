# A cluster whose disks were all full could not be given a larger one

- **Found by** a model testing the changes of nodes. 0.3.0 does the same.
- **How it showed.** `nodes replace` onto a larger disk stopped halfway with "too few nodes are caught up". Nothing was lost.
- **Cause.** Each step waits until a majority do their part, and a full node cannot store the whole copies that it owes. Also, a disk that fills by itself stops a little above the reserve
  and says "cannot write", which the command did not take for full.
- **Fix.** Full nodes count toward that majority. That is safe while a node is added: a loss that spares the newcomer is covered by its part, and one that takes it takes one fewer of the rest than before.
  Before a node that answers leaves, and in any `retire`, the command instead has the full nodes hash their pieces, and applies the rule for a write to the new list (`LastCopies.require_durable`).
- **As first landed,** it let a second node be added while the first had copied nothing. A model testing the change added two that had no room to three, lost two of the five, and with them a round's log.
  An addition that makes the list odd raises the allowed loss, so the pieces are now counted for it too, unless it only fills a retired node's place.
- **Test.** `tests/storage/test_full_cluster.py`: two replacements in a row, each killed at every step; a dead node beside full ones; a second newcomer; and a `retire` that must wait, once for a newcomer and once for a rotten piece.
- **A kept file that was on no node** then refused every such change for ever, with advice that could not help. A model reading the code found that. The count now passes over a file that every listed node, the leaver included, says it cannot give.
  `test_a_file_that_is_on_no_node_keeps_no_full_one_from_being_replaced` failed without that. The same reader doubted that a frozen member is found when all the others are full. It is, as the test after that one shows.
- **What is left.** Beside a silent node such a file still holds the change up, since that node may have it. With no byte free etcd does not run, and no command can.
- **Cost.** Only when most nodes are full: the command lists every kept file on every node, a few times.
- **Tries and wrong guesses.** Two were dropped on paper. Letting a full node call itself caught up after a census fails beside a dead node, since only the command knows the next list. Excusing full nodes in every step of
  `replace` is unsafe when the "new" node has long been listed, which makes it a retirement. The first count asked for the `published` markers too, and never ended: full nodes have none, and need none.
