# An old command ran again, over later ones

**Found by.** A model that checked a record of clients' requests, and apart from it a model testing keys and privacy.

**How it showed.** An aggregator froze while it held an operator's request. The command moved to another aggregator and succeeded, the operator gave a later one, and the first aggregator woke. It shipped a rolled-back release again, resumed a paused cluster, trusted a revoked key, switched privacy off, and deleted versions under a retention that had been lifted.

**Cause.** The server built each change anew from whatever it read, however old the request was. Its guards protected its own read, and not what the operator had seen. The client sent a request again with nothing that tied the copies together.

**Fix.** The client first asks for a mark: the last revision of the config, the release and a record of the last 32 commands. Every copy names that mark and one id. The change and its entry in that record are one transaction, guarded by all three keys. A copy that finds its id gives the stored answer, and one that finds the mark moved does nothing. A command that changes nothing, or is refused, moves the mark too: otherwise a held copy of `release 5` would ship version 5 once it existed.

A command that is overtaken is sent again by its client, unless the other was about the same thing. So nine `makers add` at once all succeed, and of `pause` and `resume` at once one is told to look again. Scores have a record of their own, or a scorer's token could keep `rollback` from landing. A request is also dropped once its connection has closed or it is 12 s old. One with no header is [refused](unmarked-command-acts-late.md).

**What did not work.** Two designs were dropped on paper. A guard on the aggregator's incarnation misses a request that waits in a socket until the server has joined again, and would stop commands through a server that cannot join. An expiry date rests on clocks.

**Test.** `tests/operator/test_once.py` holds back a copy of each kind of command, and delivers it after its opposite.

**Cost.** One more request and two more reads of the ledger for each command, and a write for a refused one. Nothing on an upload's path.
