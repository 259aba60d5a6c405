# A second reading of the checks that were loosened

**The problem.** Before 0.5.0, several checks were changed after they had failed, and only their authors read the changes. A model that wrote none of them read the diffs. It ran only the two that it changed.

| Change | Verdict |
|---|---|
| Chaos excused a doomed model's receipts of any round after its last version (`24567394`). | Too loose: a lost receipt of the open round passed. Now only one that came after the reading began is excused. |
| Chaos excused all missing terms (`23fa22c7`). | Too loose. They must now be there if `latest` shows afterwards that their round was open. |
| Chaos took a reading as done once it had begun. | [Mended](stalled-runs.md). |
| Both checkers of the holders' noise wrap round the modulus (`3bcf9ace`). | Sound. A wrap under 4.5 deviations is a violation, and the two candidate totals differ only within one step of the edge. |
| The simulation lets an idle private round publish nothing (`40f212e8`). | It excuses a real bug, which is open: such a round gives receipts. The excuse should go with it. |
| The audit's bound of 1e-4 leaves out the rounding to the grid (`5cbc23fb`). | Weaker. Each value is bounded, and their bias is not, so a quiet tensor that is rounded away passes. That bug is open, except in a plain mean. |
| The upgrade drill holds each receipt to its own release's arithmetic (`e6f0fbc7`). | Sound. Totals are still exact, and the old receipts get the tighter bound. |
| The drill `busy-upgrade` was deleted (`49d0b121`). | A loss. Phones still meet an upgrade under load, and no drill has replaced it. |
| The start-up model leaves silent nodes out of a generation (`4a63c5ac`). | It applies only where nodes are passed over. It was not held against the nodes' code. |
| Plants stay on until a witness sees harm (`e00fe2aa`). | Sound: no witness uses the checker's rules. |
| Storage tests write until damage shows (`d9318a76`, `71b1ec5b`, `1b32cf87`). | Sound where read: the set-up changed, and no assertion. The tests that place pieces were not read. |

**Still missing.** The audit has no masks and no second model. Chaos recomputes a masked step only under `mean` or a budget, since makers' credits are never served, and its buckets are smaller than the default's.

**Since.** [Stricter checkers](strict-checkers.md) closed these gaps, and brought `busy-upgrade` back.
