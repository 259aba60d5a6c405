# Where a kit lives, and what a phone may report

## The kit

**Problem.** A kit is code that every native phone runs. It must be signed, and replaceable while rounds go on, since a larger window or a fix to the export needs another. It is about 1 MB, but an adapter's holds the whole base.

| Option | Verdict |
|---|---|
| An asset of the manifest | Signed for nothing. But only `init` writes assets, and every Python phone, release and export would fetch it. |
| A new field of the manifest | A kit would take effect at the next version. A fleet of native phones with no kit, or a bad one, never makes that version. |
| A ledger record with its own rules for sweeps, refills, backups and rescues | Four more places that must agree on which files are needed. |
| **The config names it, and each version's entry copies that** | Chosen. |

The blob is named as a file of the open round. No node sweeps that number until the round is published, and the transaction that publishes it, which already compares the config, lists the kit in the entry.
From there it is an ordinary file of the two newest versions: nodes copy it whole, mend it, and sweep it two rounds after it is replaced.
Setting it compares the round, so a kit that takes longer to store than a round lasts needs a pause. I first left it unmended until its round ended, which [lost it](bugs/a-new-kit-was-not-refilled.md).
A rescue drops a kit that the disks no longer hold, since it can be made again. It must not count toward whether a version is whole, or a lost kit would cost the optimiser's state.

The signature is made when it is asked for, so a change of keys rewrites nothing. I first planned a rising number, as a release has. Signing the base manifest's name with the kit does as well with no state in the phone, because versions already never go back.

## Reports

**Problem.** A maker that ships a build which runs out of memory sees only fewer receipts.

**What is said.** One word for the outcome, one for the stage, and the app's version. No message, time or size is sent. Too little text, a diverged loss and a token outside the vocabulary all depend on the text, so they are `finished`, as a receipt is.
Leaving the report out in those cases would have told the same thing. Two leaks stay, neither new. Outside private rounds a server sees that an invited phone sent nothing. And how long training takes, which can make a phone late, depends on how much text it has.
A kill cannot report itself, so the stage is saved before it begins, and the next call finds it.

**When it counts.** Only with an invitation. Most check-ins are turned away with the token unchecked, and counting those would let a stranger fill a maker's figures, or cost a signature each.
The phone repeats its report until then. A check-in that is repeated after a lost answer counts twice, and a phone that never gets in again is never heard.

**Where it is kept.** Refusals travel in beats, which bookkeepers read several times a second, and are lost at a restart. Nine makers' rows of text would have been most of a beat. So each maker has a note in the ledger, for today and yesterday, which only `status` and that maker read.
An aggregator adds to it every 30 to 60 s, and does not wake without reports. Past 48 rows a day the app becomes `other`, so a flood of names grows nothing and failures still show.
