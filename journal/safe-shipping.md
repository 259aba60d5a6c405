# Commands that ask first, trials, and what phones may read

**Problem.** An operator who tried 0.2.0 from its docs put a damaged version on trial. Three of three makers found it worse, by 2.8 nats,
and `promote </dev/null` shipped it with exit 0. Rolling back a first trial reported success, and left the version on the phones.

## When nobody can answer

0.2.0 printed the consequence to a script and went ahead, so that the scripts of 0.1.0 would keep working.

| Option | Verdict |
|---|---|
| Refuse only in `promote`, whose doubt is news to the caller | It breaks fewer scripts. But `retention --versions 1`, mistyped for 100 in a job, still deletes for good, and the rule differs by command. |
| **Refuse wherever a terminal would be asked, unless `--yes`** | One rule. A script that deletes or reverts must add a flag, and its failure names the flag. |

Looking for the other ways to the same shipment found two. `release N` and `release N --share 99%` asked nothing, and now ask when the
comparison shows harm. And `promote` judged one reading of the status, then read the release's number again, so a trial begun between the two was
promoted unjudged. It now sends the number that it judged.

Only the last comparison is stored, so a later one of other versions hides the doubt. The HTTP routes and `OperatorClient` do not ask.
`export` still writes the latest version outside a terminal: its question is a choice between two harmless results, and it says which it wrote.

## A trial needs a release

A phone that is told "nothing is released" keeps what it has. That is right after a restore, and no released app does otherwise.

| Option | Verdict |
|---|---|
| A signed "go back to the app's own model" | No released phone understands it. |
| Make a first rollback release version 0 | It ships to every phone, in an emergency, a version that nobody chose and that retention may have taken. |
| Refuse the rollback | It fails at the worst moment, and narrowing or replacing the trial strands phones just the same. |
| **Refuse the trial** | It fails while nothing is at stake. A first trial that 0.2.0 stored can be promoted, or ended by a release. |

## A phone's token still reads unreleased versions

We looked at limiting `/v1/versions/N` to the release and the trial, and did not. Phones train from the latest version, which is the most unreleased
of all, and any phone may be invited. Its manifest names the one before, and so on back. Files need no credential, so that a CDN can cache them.
The limit would hide nothing, and would break `Client.version`. A second look asked what it would take to cut that chain as well.

| Way | Why not |
|---|---|
| Serve an old manifest only to a maker's or an operator's token | No released client sends a token for a file, so makers' and scorers' programs would lose every old version. A CDN keeps the copy from when it was the latest. |
| Blind `previous` | Programs that check the chain compare it with the reference that they hold. It would not cover manifests that are already signed. |
| Open a version for a while after a maker asks for it | A read would write to the ledger, and the version would be open to everyone meanwhile. |

Each would stop only a phone that comes late. One that asks for `latest` every ten minutes gets every version. What keeps people's text out of a version is the privacy budget, and a retention deletes old ones.

## Receipts in backups

Receipts name phones, and a folder of backups kept them for ever. Rewriting old indexes without them would change their names, which hold their hashes
and which scripts keep. Deleting old backups loses weights. So the folder has one mark, the oldest version whose receipts the cluster still had, and
readers apply it to every index. It is a version and not a date, so that it inherits the retention's guard against a clock that jumps.
A folder to which nobody backs up again keeps what it has.

## The warning that named a deleted version

A rise is reported five rounds or more after the last good version, so a retention of three has taken that version by then. The warning now names the newest
kept version that is no later than the best, or says that none is left. Sparing each maker's best version would always leave one, but the retention would
then depend on what phones report, and could keep as many more versions as there are makers. The default keeps all.

## Downloads and proxies

- With no length, a cut answer looks whole. We took it for a wrong hash and began again, so a link that dropped every 70 kB never finished.
  Now the part is kept. Patience also ran from the first failure, whatever came after. It starts afresh when an attempt gets 16 kB further.
- The cache deleted the old version only after the new one was whole. With room for one, no download ever succeeded again. It now deletes first.
- aiohttp's `trust_env` is the usual way to honour `https_proxy`. It also reads `~/.netrc`, where a `default` line makes every request with a token raise,
  and it sends loopback through the proxy. A request class of five lines has neither fault.
- For IPv6 we did not widen `0.0.0.0`, as Go does: a host whose firewall covers only IPv4 would be opened by an upgrade. `certs` writes `[::]`, which means both.

## Which results count against a version

`release N` asks if a maker's last comparison found N's weights worse as the candidate, against the release, or against a candidate that won.
