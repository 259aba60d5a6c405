# One error in any loop stopped every aggregator, or went unseen

**Found by.** Four models, testing the core, the stress limits, the servers from outside and earlier leads. Each find had its own arithmetic, and this is what they shared.

**How it showed.** An exception in admission, a step or a replay ended the process. The next aggregator read the same stored state and ended too, so no server was left to take `end-round`. An exception in `Door.watch` ended only that task: the server stayed ready, and never loaded a renewed certificate.

**Cause.** `Aggregator._live` let anything but `Unavailable` out of its task group, and `server.serve` watched only one of its five tasks. Admission ran inside the beat, and learning inside the close, with no way round either.

**Fix.** Every loop runs under `Supervisor`. An error in the counting ends the incarnation, admission keeps its last plan, and a step that cannot be computed waits for `end-round` or `revert`. The manifest then lists it in `round.failed`.
A total, and a lack of memory, are never passed over. An aggregator with a stalled scratch disk also stops inviting.

**Test.** `tests/simulation/test_planted_errors.py` plants an error in each part in turn.

**Cost.** A manifest's round has one more field. A failing chore leaves the server ready: were it unready, one bad number would take every aggregator out of the load balancer.

**Tries and wrong guesses.** Restarting alone would have brought in a worse bug. An error in the middle of `Book.record` used to end the process, and would now have left half a commit in the counts. Building a new book under the same incarnation is unsafe too, since its tally would start again from commit 0. So that one case still exits.
