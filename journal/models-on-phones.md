# One phone, several models

A phone checks in once for all of its models, and trains the one that invites it. Three things on it were built for one model: the marks that keep versions from going
backward, the cache, and the library's one unfinished turn.

## Marks

A model can be deleted, and another added under its name, which starts again at version 0.

| Option | Outcome |
|---|---|
| A mark for each name | The phone refuses the new model until it passes the old one's number. |
| A mark for each name, reset when the id changes | Two replayed answers, one of each id, take a phone back to any version. |
| A mark for each scope, and a replaced id is refused | A restore can bring the deleted model back, and one answer from a server that lags can replace the live id. Either shuts the phone out. |
| **A mark for each scope, kept for good** | Chosen. A deleted model costs about 50 bytes. Whoever can forge TLS can replay its last release to a token that was given it, but no earlier one. |

The first model's scope is empty whatever it is called, so `seen_version` and `seen_release` are still its marks.

At first only the manifest named the model, and a release named the manifest. That was not enough: a phone raises its mark before it fetches the manifest, so release 900
of one model, relabelled, would have shut it out of another's. The release's signed text now ends in the id, as a receipt's does. A kit's text has the base's manifest, and needed nothing.

## Files

Caches are by name and not by id. Files verify themselves, so a new model under an old name just pushes the old files out. The library does not delete a model that a call leaves out,
because an app may take its models in separate jobs.

## A model that fails

The servers invite a phone to the model that needs it most, and a model that no phone can train needs it most for ever. One with no kit would have taken every turn. An unfinished
turn goes first, too, so an upload to a stuck model would have kept the phone from all the others. Both were seen by reading, and have one cure: each model has its own unfinished turn, and one whose turn
fails *gives way* until a call ends otherwise, or until all have failed. A failure that the text can cause does not count, since the next check-in would show it.

## Checking the servers

`layerfold chaos --models` keeps a record for each model, so the checker needed no second index. Every model starts from the same weights, which gives their first files the same names.

Reading every file at the end was to be the check on sweeps. It would miss a sweep that is wrong on one node, since the others refill it within seconds. So each node's wrapper notes whose files each sweep takes.

An upload goes to the model that its ticket names, so there is no wrong address to send it to. Phones write another scope into their tickets instead, add `?model=` to uploads, and check in with tokens for other models.

| Run, on three cores | Acknowledged | Versions | Faults | Models added and deleted | Files swept | Violations | Stalls |
|---|---|---|---|---|---|---|---|
| `--models 3 --seeds 20 --jobs 2` | 19,502 | 828 | 66 | 27 | 132,847 | 0 | 1 |
| `--models 3 --seed 4` | 1,558 | 58 | 6 | 2 | 12,058 | 0 | 0 |
| `--models 3 --seed 2 --private --storage-nodes 3 --seconds 25` | 1,980 | 46 | 3 | 2 | 6,613 | 0 | 0 |
| `--models 2 --masked --seconds 20` | 925 | 23 | 7 | 1 | 4,741 | 0 | 0 |

The stall was seed 4's: the ledger did not answer a deletion for 45 s, with every storage node up. A second run and other tests shared its three cores then. Alone it kept 2.8 of them busy and passed,
so starvation is the likely cause. Three cores are too few even for that: rounds took about 6 s, and each fault waits for a round in every model.
