# `keys replace-all` dropped counted updates without a word

**Found by.** A model testing the operator's commands on real processes.

**How it showed.** 27 phones of three makers had receipts in a masked round. The command ended it at once, and all 54 of their layers were dropped as `too_small`. The runbook said that no counted update is lost.

**Cause.** The open round must be published before the seal key changes, so the command ended it, whatever it held. The same dropped a plain round's layers below Q, and all of a thin private round. It also marked a sealed round as ended, which tells the servers to give up whatever that round waits for. `end-round` was as silent: it printed only two of the five reasons for a drop.

**Fix.** `operator/ending.py` says what an early end can cost. `replace-all` asks before it changes anything, and with no terminal refuses unless it has `--yes`. It lets a sealed round finish by itself. `end-round` asks the same at a terminal, and prints every dropped bucket. With no terminal it goes ahead, since ending the round is all that it was told to do, and scripts rely on that.

Two other ways lost on paper. Waiting for the buckets to fill leaves a thief's keys good for as long as phones take. Counting each bucket, to ask only if one is short, gives a figure that the next upload spoils, since phones with tickets still send. So any masked or private round with an update gets the question.

**Test.** `test_one_command_replaces_every_secret_and_loses_no_update` in `tests/trust/test_leak.py`, and `tests/operator/test_ending_early.py`.

**Cost.** A script that runs `replace-all` may need `--yes`. An upload that lands during the close can still be alone on its layer, as in any round.
