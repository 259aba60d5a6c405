# What comes back after a loss

**The problem.** A model testing recovery found some twenty cases of one mistake. A restore, a rescue and the copy of a lost model each rebuilt the settings that its author had in mind, from the one manifest or index at hand. The rest took an old value or a default, so budgets, masks, Q and revocations came back looser.

**The choice.** `operator/coming_back.py` has the rules, with no I/O, and all three use it. It lists each field of the config under its rule, and a test fails for a field that has none. The list is a reminder, not the mechanism: nothing checks that the code obeys it, but for the tests of each case.

| Evidence | Rule |
|---|---|
| A newer backup of the model | Its budget and masks, since the operator chose them later. The higher Q. |
| A newer model of the same name | The same, but it cannot switch either off. |
| Manifests that are newer than the ledger | The last budget that one states, the higher Q, and the larger smallest bucket. |
| A declaration of spending on any disk | The highest. `Shown` cannot be built without it ([why](bugs/a-lost-models-declared-spending-was-dropped.md)). |
| None that can tell | `resume` or `init --from` asks. Nothing is guessed. |

| Option | Why not |
|---|---|
| All settings in each manifest | Phones read manifests, and old ones would still need the rules. Three numbers were added. |
| The smallest budget that any backup ever had | An operator that raised it would find it spent after each restore. |
| A new ledger format, with no first model | It would end the special cases, at the price of moving every key. A broken first model comes back broken instead, [by the same path](bugs/a-broken-first-model-came-back-less-strict.md) as a sound one. |

None of these was built. Times were not measured: none of this is on a round's path.

**On real processes.** The audit's drill `recovery` passed on seeds 5204 to 5207, two of them with ledger nodes. Its commands were killed 124 times, and ran 18 times beside a paused node. All 277 versions that were due were served, and nothing came back laxer. Its masked rounds are empty, since the audit's own phones know no masks. Its first runs found [one bug](bugs/declare-lost-refused-emptied-storage-nodes.md).
