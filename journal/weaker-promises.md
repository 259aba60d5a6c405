# Promises that had grown weaker

## The problem

A model that had not written the code listed all that release 0.5.0 promises. It held the list against the customer's brief, our own rules and the manual of 0.4.0, and found 29 promises that had weakened, often with no word in the changelog.
Three contradictions between pages were also still open. We read each against the code and the manual of 0.6.0. Nothing was measured again for this.

A promise that the product keeps is stated again. One that it does not keep is a bug in the README's known issues, or a limit with its reason. We did not take the easier way of leaving the weaker words wherever they were true, since users then cannot rely on what does work.

## Kept, and stated

| Subject | What holds now |
|---|---|
| TLS to storage | Sealed updates and sums [travel inside it again](bugs/recorded-logs-opened-with-a-disk-and-the-seal-key.md). |
| Forged tokens | A check-in tells nothing of the phone, [even by its timing](bugs/check-in-timing-showed-a-lot.md). |
| The privacy observer | It may read at any time, optimiser state and status included. |
| Models apart | One that is stuck delays no other, and a broken first model [stops no backup](bugs/one-lost-file-stopped-every-backup.md) of the rest. |
| Four lost holders | Nothing is lost, and an open round [outlasts fourteen days](bugs/fourteen-days-lost-a-masked-round.md). |
| Honest buckets | None is dropped as lopsided or too faint. |
| A private round with no layer at Q | Once it has given a receipt, it stays open. The guarantees still said that it ends by itself. |
| The web page in an outage | It gives one aggregator's view. |
| Any aggregator serves any request | One with too little memory for a model says "try again", and fails `/readyz` for that model's tickets. The operations page still said that a balancer keeps phones on it. |
| Sentences that had only been cut | `status` tells of a closed port 9443, a slow upload's file has no name, `export` says whether it is the release, `init` lists the files that it leaves, and a score's point lasts as long as its weights or receipts. |

## Bugs

| Subject | Outcome |
|---|---|
| `keys replace-all` loses no counted update | It did lose some. It [now asks first](bugs/replace-all-dropped-counted-updates.md). |
| No drift, and no version worse than the start | Open. A small maker whose text the model knew can end worse, as it does under FedAdam. |
| No version number is reused | Open with `start_without_silent_s` and a disk from a snapshot. That setting [is off by default](start-without-silent.md). |
| Small buckets | Open. A maker with under ten phones loses their updates in a masked round. |
| Masked rounds go on while most holders are up | Open. A round [waits for seven unbroken votes](what-holders-cannot-promise.md#a-round-waits-for-seven-unbroken-votes), or for all nine, so a lost holder must be started empty. |
| Full pace with a site dark | [One cause of the slow receipts](bugs/a-dark-site-passed-for-a-slow-link.md) is fixed. The run on separate machines was not repeated, so the manual keeps its 7.8 s at p99 and 39 s at worst, against aims of 3 and 30. |

## Limits

| Subject | The limit, and why |
|---|---|
| Every update lands in an aggregate | Each is counted in one round's total. To apply it below Q would break the third promise, to open a small bucket would expose it, and `revert` asks before it drops one. |
| Other reasons to drop a bucket | A sum with too many phones can wrap. One with no key, or on no disk, cannot be read. A key that its holders have dropped may have vouched for a thief's phones. |
| A masked round with no layer at Q | Spoiled buckets show only once they are opened. The round then ends, since [a second plan](masks-one-plan.md) could expose a phone. |
| A round waits a bounded time | A thin private round stays open, and its layers need more than Q. Closing would spend budget, which never comes back, [on noise](useless-budgets.md). |
| Progress needs only an aggregator and most nodes | A masked round needs its holders too. If servers could open it alone, masks would hide nothing. |
| Whom masks hide from | Whoever knows nine updates of a sum of ten knows the last. Keys that outlast four lost holders of nine can be rebuilt by the other five. |
| A receipt shows its clip | Not in a masked round, where no server sees a phone's norm. |
| One privacy guarantee for the cluster | Each model has its own, and they add up, because the same text can train several. `status` gives the sum. |
| Models share only nodes, keys and makers | They also share holders and their aggregators' memory, since they run on the same servers. |
| No layer is starved | A small round has too few phones to give every layer Q. A block that few phones reach learns slowly, since no weight stands in for the others' text. Private rounds train the top four by default, as each further layer takes more noise. |
| Phones train 2 to 6 layers | The app chooses its number. Servers take from 1 to `max_layers`, which is 8 and can be set to 6, so no such phone is refused. |
| Layers change only with Q phones | `adopt` changes them too. Like `revert`, it is an operator's act that asks first and is marked in the manifest. |
| Only the open round needs the seal key | Private rounds' tickets [are proved by it](private-tickets.md) too, so after a new key they get `no_longer_known`. To honour the old key would let its thief ask about any phone's text. The security page now says so. |
| What a masking phone refuses | An app may allow fewer holders or smaller buckets, so that one holder's leaving need not end its training. Both clients default to the strict rule, and the body's reference now says that. |
| Upgrades | Every server stops, so that none needs code for a peer of another release. Apps of 0.4.0 cannot name a model, so they train the first. Those of 0.3.0 read `recipe.importance` as a rule that drifts. Private tickets of 0.2.0 [could be forged](bugs/tickets-of-0-2-0-have-no-proof.md). A closing private round may publish no scores, since a second release could give the same sums other noise. |
| Fencing in 3 s | After 90 s with no request it may take 20 s, or 50 s for a later model, since [idle servers doze](idle-cluster.md). The usual time holds from the next request. |
| Only small modules are native | C also masks, runs TLS and moves bytes. Each was [a measured cost](cost-of-a-byte.md), and every decision stays in Python. |
| A library for Android and iOS | It has been built only for Linux, on x86-64 and arm64. The aim is not met. |
| The Java phone, and `encode_update` with `"int8"` | The phone library's Java binding and `"int4"` replace them, as the changelog says. Servers still count int8 uploads. |

## Figures that fell

These are measurements, so the manual gives the later one.

| Subject | Was | Is |
|---|---|---|
| 99% of receipts | 1.9 s | 2 to 4 s, and longer with slow storage |
| Share of FedAdam's gain | 92% at round 300 | 78% at round 1,000, against an aim of 95% |
| Gain that other makers keep under a push | 90% | 89% |
| Rate against Flower | Five times, on float32 | Twice, on the default updates of 4.2 MB |
| Runs of `chaos` that passed | 56 of 56 | 36 of 44 on 0.5.0. [Run again](stalled-runs.md), the other eight lost no receipt. Power cuts on separate machines were last audited on 0.3.0. |
