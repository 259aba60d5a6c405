# A kill's recovery, step by step

With 32 models and 40 ms between sites, the slowest 1% of the uploads that were open when an aggregator was killed waited 15 s. The target was 5. Nobody had traced where the time went.

We recorded every request of the bench's phones and every call to the ledger, beside the servers' logs. The command was `python -m benchmarks.far --relays 2 -- layerfold bench --models 32 --dark --processes 2 --seed 43`, with the rates below.
Everything ran on four cores of a shared EPYC. **Those cores were often full, and the phones' own loops were then up to 0.9 s late.** So the steps are well shown, and the totals are rough.

## Where the time went

One phone of a killed home, in seconds from the kill. A call to the ledger takes 0.2 to 0.3 s here, and a commit 0.5.

| Before | Step | Now | What changed |
|---|---|---|---|
| -1.8 | Its last byte has gone, and it waits for the commit. | -1.8 | |
| 0.1 | Every server loses its line to the dead one. | 0.1 | |
| 2.9 | The first model fences it, after `fence_after_s`. | 0.4 to 0.6 | A line that was up and is then refused shows a death. |
| 3.6 to 5.1 | The standby has joined. It began only when a phone came, read twice, and waited 2 s for the dark node's health. | 0.6 | It begins at the death, reads once, and waits only for most nodes. |
| 4.1 to 5.5 | It has fenced the home, at its next poll after the first model's next poll. | 0.8 | `losses.py` wakes every model, and the view that it joined on serves. |
| 4.2 to 14.4 | The standby has said "joining", so the phone tries other addresses. Two are dark, at 4 s each. | | A look-up waits for the takeover, and one that is late tells the phone to stay. |
| 15.4 | It hears `not_received`. It may then ask the dead server twice more. | 1.9 | `Layerfold-Server-Lost` stops that after a cut too, in both clients. |
| 19.9 | Its claim meets the dead one's, and takes three calls. Then the commit. | 3 to 5 | The look-up has found that claim free, so one call replaces it. The resend goes ahead of the door's line. |

The dark site cost more than the fence did. Any refusal that moves a phone on is worth 4 to 8 s there.

## What it gains

The slowest 1% of the uploads that were open at the blow, in seconds. Each figure is one run, and every total was verified. The changes were not timed one by one, and the last four rows' rounds were whitened, with other gains of speed in them.

| Phones a second | Source | Killed | Frozen for 12 s | Runs a tenth of the time |
|---|---|---|---|---|
| 117 | Before | 15.4 | | |
| 75 | Before | 19.1 | 17.7 | 23.6 |
| 40 | Before | 15.4 | | |
| 75 | Early fence and quick join | 7.4 | 11.1 | |
| 60 | And the clients' changes | 7.7 | 6.6 | |
| 60 | And a shorter join | **15.5** | | 25.0 |
| 75 | And phones that stay, beside other tests on the same cores | **20.1** | 12.2 | 11.3 |
| 67 | The same, with late phones | 9.2 | | |
| 40 | And resends ahead of the line, as it ships | 5.5 | | |

A test suite at the lowest priority also shared the cores in the runs at 67 and 40 phones a second.
Each bad run showed one more cause. In the first, look-ups ran out of time and their phones met the dark site. In the second, the door refused the resends, since a dead server's last uploads are in none of its beats.

## Resends pass the window

On a quiet machine at 100 phones a second for each aggregator, those changes left the slowest 1% of the open uploads at 17.8 s, and at 39.6 s with 160. The heirs refused 3,555 and 53,881 requests while their loops were 42% and 63% busy.
A standby's window has no commit to go by, and its first is slow and nearly empty. A place at the head of the line is then worth little. So for 12 s after a member is lost, a resend is let in whatever the window says. The lost server's own window had bounded their number, and their wait is already running, so a refusal shortens nothing.

One run on twelve shared cores, at 83 a second, then had 4.9 s for the 654 open uploads, and 2.7 s for all receipts. Its kill came late in the round. The cost is that storage which is already short gets those uploads at once.

## What was missed before that

- **5 s for the open uploads.** The best run had 5.5. A phone has waited up to 1.8 s before the kill, and the resend needs seats, a claim and a commit, one after another, while the heir also replays.
- **99% of all receipts in 3 s.** That run had 4.5, in a round of 80 s, and the run before the changes had **2.9**. Its victim had fewer phones, so one pair does not settle whether that got worse. Every phone of the dead server needs over 3 s, so they must be under 1% of the round.
- **A busy model with one home.** On separate machines, at 666 phones a second and before the last two changes, the fence took 0.6 to 1.1 s. Yet the slowest 1% took 25 s, on a model of 45 phones a second. The guess is that the standby's window of commits starts at a few places. It was not traced.
- **A frozen server** is not fenced before 3.3 s, and its phones give it 4. So about 6 s is the least with these settings.
- **A restarted server** listens some seconds before it has joined, and holds a phone for up to 6 s meanwhile. That was left.

## Options

| Option | Verdict |
|---|---|
| A shorter `fence_after_s` | It would fence sound servers on a hiccup. A refused connection is evidence, and a silence is not. |
| Take any refusal for a death | A firewall that rejects would then fence a sound server again and again. Only a line that had been up counts, and only once. |
| A standby that is always a member | It saves one call, and costs every model a second member's beats and polls. |
| Fence in the transaction that joins | It saves one call. But a close must have seen the dead member's last beat, to wait for its phones. |
| Join without reading first | The catching up would come after the join, when a late beat gets the newcomer fenced. |

No promise rests on any of this. A fence is safe whenever it comes, and a claim is replaced only under the guard of its revision. `tests/simulation/test_lost_server.py` also gives a false word of a death.
The cost is one idle connection between each two aggregators in a cluster of one model, which had none.
