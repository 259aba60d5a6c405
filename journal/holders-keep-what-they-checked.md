# Key holders keep what they have checked

## The problem

A holder checks two signatures and opens one box for each phone, about 0.3 ms in all, and does that as the round goes on. It kept the result only in memory. So after every server was killed, each close sent its holders the round again, and the whole round's work came at once. With 32 models and 50,000 phones, [closes took up to 60 s](masks-at-scale.md#32-models), against a target of 10. A round of 200,000 would need a minute of each holder's one thread.

## Options

| Option | Verdict |
|---|---|
| The leader refills a holder when its greeting shows a restart, while the round is still open | Not built. The work stays the same, so it helps only if the restart comes a minute before the close. The target's comes at nine tenths of the round. |
| Check envelopes on several threads | Not built. It needs idle cores at the worst moment, and the aggregators must still read and send everything. |
| Ask five holders and not seven or nine | Saves up to four ninths. We kept a part of it: the spares are left alone while the others catch up. |
| Keep the envelopes on disk as they came | Saves the sending, but not the checks, which are most of the time. |
| **Keep the checked shares on disk** | Chosen. |

## The design

After each batch, a holder appends one page to a file for that round's terms. When it is first asked about a round, it reads that file. The file goes when the round is published or is pushed out of memory, or a day after a restart if nobody asks for it.

- **Nothing rests on it.** It is never synced. A holder lacks whatever a torn or damaged page held, and says so, and the close sends that as before. So an old disk is harmless too. Votes are elsewhere, and their rules have not changed.
- **Only the box key reads or forges a page.** Each is sealed with AES-GCM, under a key that is derived from the round's box key, its terms and the seat. A forged page could put a made-up phone into a bucket as cover, and so draw out this holder's share of one phone. Whoever has the box key can read that share anyway.
- **It outlives no secret.** Once the box key is deleted, a stray page is as useless as a stray envelope. A thief of the whole disk gets the open rounds' shares. Before, the same thief had the box key and needed the operator's envelopes too. Shares open no update without the operator's masked bodies, but those of five holders do give each phone's scores and norms in those rounds.
- **Pins are still checked at the release.** A page names the maker's key that vouched, so dropping a key has the same effect with a restart as without one.
- **Votes come first.** No page is written while the disk has under 256 MB free.

## What it gains

`layerfold bench --masked --model small --lean --tls --phones 10000 --senders 200 --processes 2 --storage-nodes 3 --restart` kills every server and holder at 9,000 phones. Old and new ran in turns, with the same three seeds, on five cores of a heavily loaded AMD EPYC. Every total was verified. The new code also has [the fixes to `status` and the spares](bugs/holders-that-caught-up-looked-down.md), which were not timed apart.

| | Before | After |
|---|---|---|
| The close, s | 26.9, 30.8, 30.0 | **3.9, 4.0, 5.2** |
| The holders' core-seconds | 113, 114, 113 | 61, 61, 61 |
| All servers' core-seconds | 284, 282, 275 | 201, 192, 198 |

## What it costs

Each holder writes 3.7 kB a phone, so 740 MB for a round of 200,000. That about fills what the Helm chart's default disk of 1 GiB leaves. Appending had 2% of a holder's samples in one profile.
