# A lost `adopt` gave budget back

**Found by** a model that recorded requests under faults, and checked them against the promises.

**How it showed.** A backup, an `adopt`, six rounds, a restore and a true `resume --last-version`: all models had spent ε = 6.47, and then 5.33. The manual said that `resume` asks for `--spent` in that case. The first answer to this find only reworded the manual.

**Cause.** `--last-version` prices lost versions as rounds of the last known period. An `adopt` adds the source's cost, and begins a period in which every phone has new turns. `resume` asked only when it saw a trace of that, and a backup has none. Nor has a rescue whose disks lack the last versions.

**Fix.** `resume` never pays by count for a version that nobody has without asking. It shows the price, names the version since which nothing is known, and asks for `--spent` if there was an `adopt` or a change of privacy settings, or if a higher ε was ever shown. Where nobody can answer, it refuses. That covers every way in which the account can rise other than by a round.
A `revert` needs no question. It keeps the period and its turns, and its round costs at most what the count charges for it.

**Other ways.**

| Way | Why not |
|---|---|
| Ask only if the backup knows a second model | The usual experiment is copied, trained and adopted between two backups. |
| Charge the worst history | Each lost version may have begun a period, so ten of them cost 98% of what was left, at three turns. |
| Always demand `--spent` | Every restore would pay one more turn, which is a third of a period, and list all lost rounds as perhaps without privacy. |
| Let the period go on through an `adopt` | The source's part would still be forgotten. |

**Tests.** The last two of `tests/operator/test_account_histories.py`.

**Cost.** One question. A script that resumes a private model after lost versions needs `--yes` or `--spent`. An operator who answers wrongly still gives budget back, as with too low a `--last-version`.
