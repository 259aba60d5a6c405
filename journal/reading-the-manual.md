# Reading the manual as a newcomer

**The problem.** Two readings had found the manual correct, and too compressed to understand, so it was rewritten. Its writers cannot judge the result, because they know what each sentence means.

**The method.** One model wrote twenty questions from the code, as an operator, a maker and an ML lead would ask them, with an answer for each. Most have numbers and several parts. Another model answered from the manual alone, and marked each question by its worst part. A third compared the two sets of answers, and rewrote the passages from the code.

| The reader's mark | Questions | Against the answers from the code |
|---|---|---|
| Clear | 13 | All right. One date was a day late, since the manual said two years for 730 days. |
| Read twice | 6 | Five right. The sixth could not tell whether an aggregator that is upgraded too early exits or waits. |
| Not in the manual | 1 | One part of four was derived rightly, and three had no answer. |

So 18 answers were right, counting that date, and two were incomplete. But in four of the five that were right on a second reading, the reader had to guess or to extrapolate. It also listed sixteen other passages that it could not follow.

| What failed | For example | The change |
|---|---|---|
| One example, and no rule | Key holders had numbers only for nine. Budgets had two sums of ε, and no way to get a third. | The formula, and a table computed with the code |
| A rule, and no example | `max_maker_share` had three limits and two floors in one cell. A split's length had four cases in three sentences. | A table of cases |
| A condition far from its promise | "Curves" promised a median, and "What is protected" took it back. Only the changelog said what an early upgrade does. | The condition stands where the question comes up. |
| Pages that disagreed | The runbook had a restore's new number appear at `resume`. It appears at `restore`, and `resume` may add one more version. | Corrected, with an example |
| A pronoun for one of two things | "The other model", "the others", "it has lately had" | The things have names, such as `de` and `fr`. |
| A word with no meaning, or with two | "Being served", "current maker", "holds", and "sealed" for encrypted | Defined or replaced |

Checking against the code also showed that the runbook listed three causes of an aggregator's exit, where the code has five.

**What stays.** `seal_key`, `sealed_url`, `replace-seal-key` and the servers' messages keep the word, since scripts and settings depend on those names. The glossary maps them.

**Limits.** There was one reader, and it was a model. The answers from the code were not tried on a running cluster. No fresh reader has yet read the new passages. Three of the sixteen, on a storage node's start and in the README, were left to changes of those pages.

## A second pass, before 0.7.0

Placement, suspended votes, rolling upgrades, pools and runnable releases had each been written up by their builders, mostly after that reading. A model read those pages beside the code, and found the same kinds of failure again:

| What failed | For example | The change |
|---|---|---|
| Drawings of an earlier design | A close was drawn with "every aggregator", where only a model's homes take part. No drawing had the queue of closes. | Three drawings were redone. |
| A rule, and no example | A suspension had two tables, and no account of what an operator sees. | One day with three nodes, and examples for a model's homes, a pool's size, a stalling aggregator and the queue of closes |
| New second meanings | A phone's *turn* and a close's. The *draw* of phones and a draw of noise. | Closes *queue*, and phones are picked by a *lottery*. The code keeps its names. |
| A false statement | `release --no-runnable` was said to ship no runnable model. A version that has one always ships with it. | Corrected |

The glossary had claimed one meaning for each word. That was untrue of *release*, *budget*, *stand-in*, *vote*, *share* and *lost*, whose meanings are in commands, settings and messages. Renaming those would break scripts, so the glossary now lists them, with the second word that tells the meanings apart.

Of the docstrings written since 0.6.0, a search found 86 that began with "It", "Those" or the like, and 73 now name their subject. Lines that join several assignments were left as they are.

**Limits.** The same model wrote forty new questions from the code, and then made these changes. It chose other numbers for the examples, but the subjects overlap. So a good result on those questions says less than one on a stranger's would.

## A fresh reading of the first twenty questions

A model that had not seen the project answered twenty of those forty questions from the README and `docs/` alone. It wrote its answers down before it opened the answers from the code, and then marked itself.

**It had 19 right, one partly right, and none wrong.** Eleven questions were clear, eight needed a second reading, and one had a part that the manual did not answer. Two of the right answers rested on a guess: how a rehearsal rounds its quorum, and what `release` does without the `kit` extra.

The miss was on suggestions. The reader answered "three" where the library gives up to three. It also guessed from the Kotlin example that threads may share a keyboard, which is true in Java and false in C. Only the header and the binding said either.

The same model then rewrote these passages, from the code:

| Subject | Where the reader stumbled | The change |
|---|---|---|
| Suggestions | Nothing on threads, or on fewer than three words | Both are stated. |
| A model's homes | "At most about 0.6 of an average aggregator's load from it". Every model was said to have "only a few" homes, though a large one has all. | The example shows its arithmetic, and has a large model. |
| Suspended votes | Five nodes with one vote suspended have four voters, and another section said that four voters start without a silent one. | That section says that it needs exactly four nodes, and why. The rule for suspending comes after its result. |
| A lost backup folder | "Run the last command above", and no word that its key is the private one | The command stands in place. |
| A phone's memory | "If not even one layer fits", it trains one, but "if not even the top layer fits", it gives up. One sentence meant deltas, and the other working memory. | The two have names, and a table has three sizes. |
| A hostile phone | What is lost stood under "Limits". The only example had a budget, and nothing led to the table's 145. | The loss comes first. There is an example without a budget, and the gap is defined. |
| A rehearsal's quorum | "Scales the quorum down", with no rounding | A worked example |
| Whitening | "It has one or fewer", and a *width* that could be either side of a matrix | Width is defined, and the example has both ends. |
| A runnable model | A remedy for a missing extra, but not what happens without it | The command fails, and releases nothing. |

Five smaller changes came from questions that were clear: an example of `--keep` with `--keep-days`, whole commands for `--all-at-once` and for going back, "today's `judge_by`", and "Named" in the table of a rehearsal's files.

**Limits.** The reader marked itself. It had the questions before it read, and so knew what to look for. Nothing was tried on a cluster, and no fresh reader has read the new passages.

## A fresh reading of the other twenty

A second model that had not seen the project answered the other twenty questions in the same way, and wrote its answers down before it opened those from the code.

**It had 18 right, two partly right, and none wrong.** Eleven questions were clear, seven needed a second reading, and two had a part that the manual did not state. It guessed both of those rightly: that a suggestion uses no network, and that a rehearsal cannot use the stand-in.

In one miss, it could not say what becomes of an old key holder that was switched off when an upgrade was finished. In the other, it did not say that an aggregator which is stopped with SIGTERM leaves no record in `status`. The manual said neither.

| Subject | Where the reader stumbled | The change |
|---|---|---|
| An old key holder | The makers' guide said that an upgrade "cannot be finished without you", and Operations that `finish` can go on without a silent server. | Both pages have both cases. The code leaves such a holder out only if the terms' format has changed, which is less than the prepared answer claimed. |
| An aggregator that drains | "Nobody is paged", and nothing on `status` | Stated, for a pool too |
| Memory for several models | "The least memory of all its models added together", with no example. The journal said 12 GB for 32 models. | A rule, an example and a table from `memory.plan`: 24.8 GB for 32 models of 45M. The manual's figures were right, and [the journal's was not](lent-memory.md). |
| A stolen backup machine | "Guard the public key from whoever can write to the bucket", though the sender must have both. Nothing on a lost private key. | It says that the sender can forge, and what to do without the key. |
| A full backup disk | Backups that the new one would "displace" | Plain words, and an example |
| A home and its standby both lost | Missing from the table of moves, and "after 5 s" had no beginning. | A row, and the time's start |
| A reboot beside a dead node | "4 s" alone in a cell | An example, which also says that rounds wait |
| A runnable model on a held channel | The makers' guide never named runnable models. | An example there |
| A private round that is too dear | Only a first turn was described. | The rule comes first: the library never takes other layers. |

Smaller changes state the two guessed facts and what happens if all aggregators stall. Others mend passages that no question was about: a model's number of homes, the queue of closes, an emptied node's cluster, a mean that is "against" a version, "13% more" with no noun, and an "it" in the results of learning.

**Limits.** This reader too marked itself, and had the questions before it read. It read the guides, but only parts of the reference, and not the pages on the protocol, curl or the Python client. The table of memory is computed on simulated storage, and was not measured. No fresh reader has read the new passages.
