# Privacy after a restore or a rescue

## The problem

The account lives in the newest manifest, and so goes back with it. Release 0.2.0 answered that by counting a backup's whole budget as spent. Trials from the docs alone found three faults:

| Steps | Result |
|---|---|
| Back up, set a budget, train, restore | Privacy was silently off, and phones that had spent their budget trained with no noise. |
| Lose two disks of three, and `declare-lost` | ε fell from 7.79 to 5.74, and a phone with one turn counted twice. |
| Back up after round 1 of 100, restore | The budget was gone, and training with it. |

They are one fault. No record knows what came after it, and the code guessed: too kindly twice, and too harshly once.

## Options

Only the last was built.

| Way | Why not, or why |
|---|---|
| Count the whole known budget | It ends training, and is still too little if the budget was raised or first set afterwards. |
| Bound the lost rounds by the clock | No private round has a least length: `invite_s` can be 0, and `end-round` closes one at once. It also assumes unchanged settings, which only the operator knows. |
| Each aggregator writes the account to its own disk before inviting | A witness gives only a lower bound unless every aggregator of the last round survives, and a restore is for when hosts have not. Aggregators would stop being disposable. |
| Ask phones for the last manifest that they saw | A lower bound again, which takes a day to arrive. |
| Stay paused until the operator says how far the cluster got | The default spends nothing and promises nothing. One number, from logs or metrics, gives the exact cost. |

The guarantee already trusts the operator, who can switch privacy off. What it must not do is fail when the operator says nothing.

## The cost

With unchanged settings the lost rounds follow from the plan, so `--last-version` pays exactly what the lost cluster would have stated one round later. That round counts because reducers store noised layers before publishing.
`tests/privacy/test_losses.py` compares the two for 96 histories. The turns of lost rounds are unknown, so the period ends, and ρ adds across periods.

After `declare-lost` the open round may have been published already, and it holds receipts that must be honoured. Its second filling gets fresh noise, since the noise's key includes the receipts. It is one more
discrete Gaussian, whose shift is at most `C / (1 - λ^gap) + sqrt(D) / (1 - λ)` by step 4 of [the proof](privacy-accounting.md), and one more turn of scores. `--spent` adds the same bound for the round that was open.

A second reading found that paying is not enough, because some secrets are keyed by the round's number. A phone with no text sends the same bytes in both rounds of one number, so its two blinded digests were equal, and
with an unchanged cohort so was the noise. Likewise the scores' noise is keyed by their sums, so equal figures showed that the phones that differed had no scores. A settlement now adds a salt to both, and the round that runs again keys its scores by its receipts.

The cost is recorded by ending the open round, as a revert is. A floor in the settings was rejected: `spent_at_least` vanishes with `privacy=off`, and changes meaning with δ. Ending the round also disposes of a
restored round that opened without a budget. `resume` waits for that version, or a phone could be invited in between.

## Marking the loss

`declare-lost` cannot write until the ledger has started, and an aggregator could get in first. So it refuses while any aggregator answers. It marks a loss whenever a declared node is running, since only an empty
node that votes can take the ledger back. If the command is killed between the two steps it must be run again: having the node write the mark would close that gap.

## Keys

The same blindness made the restore recipe endorse a leaked key again. Keys that came back are marked, and `endorse` refuses them. `restore` does not replace them itself, because that needs the offline root and locks out apps that pin the manifest key.

`keys replace-all` first looked like one transaction. But a thief's cluster certificate reads the ledger until every storage node has the new authority, so new signing keys written earlier would leak at once.
And the open round must be published while the old seal key still opens it. So the command has two halves, and waits between them for the folders to be copied.

## A new cluster

Privacy was off by default, and the deployment guide never mentioned it. The first remedy had `init` refuse to run off loopback without a choice. That also stopped scripts that only load a model and serve it, which
harm nobody. So `init` loads it, and the cluster waits as after a loss. A round's settings never change once it is open, so a budget ends round 1 empty. Exporting from a surviving disk and running `init`
was one more way to a fresh budget: an export now notes its ρ in the safetensors metadata.
At first a `spent_at_least` given to `init` replaced that note. But `layerfold settings` prints `spent_at_least = 0.0`, so a saved settings file wiped the account. The higher now counts.
