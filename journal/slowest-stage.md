# Admitting by the slowest stage

The [window on trips](capacity.md) had one signal, the time from invitation to receipt, for three causes. It could not tell slow phones from
a full link, so phones twice as slow gave rounds of 133, 71 and 188 of 1,000. It began every start with a ninth of the goal. And it let
the queue stand between the last byte and the receipt: at 50,000 phones the p99 was 53 to 86 s.

Figures marked *model* are from `python -m benchmarks.admission`, which runs the real `Admission` and `Load` against phones that retry as the client does.
*Real* ones are from `python -m benchmarks.admission_links`, on shaped links. All are single runs, and the real ones shared a busy machine.

## The rule

A server can see three stages itself: its downloads, its uploads and the wait for a receipt. Each has a **door**, which keeps a phone out before
it has sent anything. The **pace** of invitations is 1.5 times what the server has been seen to count, times the share of uploads let in
to the power 0.4. Until a server keeps an upload out it has no limit. So a cold start and slow phones cost nothing, and a slow server
loses its phones to the others without anybody deciding so.

Both halves are needed (`experiments/admission_variants.py`; model, lean phones, second round):

| | Storage at a third: of what it carries; on-time counted; p99 | Storage at two thirds | Download link at a third |
|---|---|---|---|
| The clock alone | p99 of 30 minutes | p99 621 s | 20% in the first round |
| Doors alone | 100%; **29%**; 5.2 s | 100%; **69%**; 5.2 s | 96%; **29%** |
| Pace alone | 90%; 100%; **145 s** | 83%; 100%; **39 s** | 97%; 99% |
| Doors, and no invitations while one is shut | 88%; 100%; 5.3 s, after **38 s** at the door | **78%**; 100%; 5.0 s | 96%; 99% |
| **Doors and pace** | 94%; 100%; 5.4 s, after 6 s at the door | 97%; 100%; 5.2 s | 96%; 99% |

An invitation reaches storage a minute later, so no rule at the invitation alone can hold the p99, and stopping and going leaves a minute idle in each cycle.
A download follows at once, so there stopping is enough, and is what we do. In steady overload a phone still waits about 10 s at the upload's door.
That standing queue is what keeps storage busy and shows when it has grown.

Two were not built. Estimating storage's capacity from the duration of quiet commits fails because every server then claims all of a shared link.
A window of phones at work needs to know who has vanished, which was the larger part of the old rule.

## The first door of commits

[A rate](door-of-commits.md) has replaced it, and the figures for storage and a slow aggregator on this page are those of the window.

It was a window of open uploads, which each receipt opens or closes by how the longest recent wait compares with the limit.
It was also shut while any phone has waited longer than that. The limit is stricter while another server is quick, since steering is then free.
It is looser when even small commits are slow, as between sites, where fewer phones would not help.

| What went wrong | Result | Now |
|---|---|---|
| The window was cut to the uploads open, while a batch's receipts were emptying it | It fell to 1, and rounds used 62% of storage | It is cut to the recent peak: 94% |
| Each phone that a stall had held up cut it again | After a 30 s stall the round counted 1,942 of 5,000 | One stall cuts once: 4,853 |
| Equal steps up and down | p99 of 5.1 to 5.5 s, and 3.7 s with one slow server of two | Down 3.5 times as fast: 4.2 s and 2.2 s |
| The signal was the mean plus two deviations | One quick receipt looked like slow ones, and storage stayed at 67% | The longest wait, fading by 2% a receipt |
| The fixed part of a commit was taken from the quickest wait anywhere, and an idle server could set the standard | With commits of 1.3 s at any load, three sites counted 86% of the goal, and 96 aggregators ran at half their pace | The third quickest of 16 commits. With a step to 2.3 s the model counts 4,942 of 5,000, not 3,392. **It raised the model's p99 on too little storage from 4.4 to 5.4 s.** |
| Waits during a close moved it | The next round began throttled | They are ignored |

## The door of a link

A link holds what it moves in a quarter of `phone_s`. The gauge that this replaces compared the rate with the best it had seen, so after
a sudden fall it stayed open. Slow phones fill the same measure, and the door tells them apart by experiment: with newcomers kept out, a full link keeps its rate.

The model passed at once, and **the first real run counted 29 of a possible 210**. The server sees bytes enter sockets' buffers, not leave the machine,
and that rate swung from 3.4 to 0.9 MB/s on a steady link of 2.3. Each dip passed for slow phones and doubled the allowance, until hundreds of flows were timing out.
Capping the allowance at twice the limit cured that, and starved phones three times as slow (258 of 5,000 in the model). A fall now counts only once a quarter of the transfers have left,
and an allowance that fills up is withdrawn.

## A link that no server sees

Behind a CDN the only sign is still the trip. We first cut the next round's aim only after a collapse, and the test of 0.2.0 showed half of the invited phones
working in vain in every milder round. Now a round with long trips that was still counting at full rate at its deadline sets the next aim to what it counted. Slow phones
do not meet that condition for long, because their next round invites sooner. In the model, at a third of the link, rounds counted 21%, 64%, 70% and 74% of what it carries.

Release 0.2.0 had 86% in that first round, because it started slowly. By the time that long trips show, half of a round's invitations are out, and transfers that share a link all finish late together.
So where `files_url` names a CDN, a round now limits the phones at work (`admission/flight.py`). We tried to have that one rule replace the cut of the next round's aim. Each cell is successive rounds in the model, with float32 files:

| Phones at work | A third of the link: of what it carries | Sound CDN: of the goal | Phones twice as slow: of the goal |
|---|---|---|---|
| No limit | 20%, 65% | 100% | 96%, 97% |
| A ninth of the goal, or those counted within a tolerable trip | 83%, 57% | **70%** | **30%, 56%** |
| Three times those while trips are short | 85%, 65% | 100% | 75%, **80%** |
| Growth that falls smoothly as trips lengthen | 88%, 60%; at a tenth the third round collapsed | 100% | 78%, 96% |
| Growth unless trips are twice those of the first phones | **37%, 21%** | 100% | 92%, 100% |
| **Three times while trips are short, and the next round aims at what was counted** | 93%, 92% | 100% | 92%, 100% |

No measure within one round told slow phones from a full link in every case: the ratio of trips to the first phones' was 1.6 for both. So both rules stay. Two more faults showed at sizes that we had not tuned on.
The "first phones" were a fixed eight, which spoiled a round of 1,000 (17% of on-time phones counted); they are now a share of the first flight, and four seeds counted 50% to 93% of the link. And with two thirds of the link, a round took the last one's queue for the phones' own
pace and collapsed to 40%. Long trips no longer become the standard, and rounds there count 69% to 97%. With a third of the link, the first round now counts 78% to 95% and later ones 71% to 87%.

## Trips

Otherwise trips only decide who has vanished, and when it is too late to invite. A ticket carries the time of its invitation, so any server can time a phone, and the cluster shares one sum and one count.
The phones that are back are the quick ones. Taking their mean as it is replaced too many, and a three-minute round closed on 88% of its on-time phones.
Fitting a log-logistic curve to that mean and to the invitations' ages gives 97% to 100%.

On 32 separate machines a round that began late caught up at their ceiling, and the p99 was 4 to 5 s: each server could double its pace, and offered
at least eight places a window. Catching up is now 1.1 times the pace unless time is short.

## A restart in the middle of a round

With one of two aggregators killed halfway and restarted, a real round of 5,000 invited 6,831 phones and counted 89% of those on time. Fencing deletes a beat, and with
three members or fewer no digest kept its invitations. The new process never heard of them, and went on inviting until the goal was counted. The leader now writes the digest
whenever a process of the round has gone. The new process also dated every earlier invitation to its own start, took a trip of 60 s for about 800 s, and invited nobody for a minute.
It now spreads them over the round so far. In virtual time, with real aggregators and a goal of 2,000, a restart after 5 s invited 2,760 phones before and 2,531 after, against 2,533 with no kill.
If every aggregator is down before that digest is written, the fenced process's invitations are still forgotten.

That left a gap. A trace of a real round showed the new process planning its first window 1.5 s before the digest came. It knew of 1,099 invitations out of 2,030, made 53 more, and dated the missing ones to that moment.
Three such rounds of 1,700 counted 96.4% to 97.3% of on-time phones. Our first guess, that receipts held up by the kill passed for vanished phones, was wrong: waiting a fifth of a trip before replacing them changed nothing in the model.
A process that joins late now offers one place a window for three windows, and dates the history afresh in each.

## Results

Real runs have 2 aggregators, 5 storage nodes, a tenth of the model and three times the speed. Each cell is a round: phones counted, the share of on-time phones counted, and the p99.
All totals were verified. `benchmarks/results/admission.txt` has the model's tables.

| Case | Goal | First round | Second round | For comparison |
|---|---|---|---|---|
| Calm, with downloads* | 1,500 | 1,500; 99.7%; 1.8 s | | |
| Phones twice as slow as expected* | 1,000 | 1,000; 98%; 1.7 s | 1,016; 98%; 1.8 s | |
| Three minutes, with the other settings left alone* | 1,000 | 1,048; 98%; 1.8 s | 1,028; 99%; 1.8 s | |
| One aggregator of three on 8 Mbit/s | 1,500 | 1,500; 99.8%; **3.4 s** | 1,500; 99%; 2.4 s | 0.2.0: 98 s |
| A tenth of the link to the phones* | 1,500 | 187; 100%; 1.8 s | 194; 100%; 1.7 s | It carries about 210 |
| The same, falling after a calm round* | 1,500 | 219; 99%; 1.9 s | | |
| Storage nodes on 15 Mbit/s | 1,500 | 1,281; 99%; **7.2 s** | 1,179; 100%; **5.3 s** | Flat out with 24 phones open, about 1,080. 0.2.0: 1,512, with 38 s |
| Two of five killed, the rest on 30 Mbit/s | 1,500 | 990; 98%; **10.9 s** | 1,023; 100%; **6.4 s** | Flat out, about 890 |

\* Before the last changes to the door of commits and to the pace.

In the model, a cold cluster counted the whole goal in 450 to 480 s: 5,000 and 50,000 phones on 2 to 64 aggregators, and 200,000 on 64. So did the next round, with one killed.

## Misses and costs

- At a tenth of the storage, those invited before the first slow receipt are more than the round can count: a third to two thirds of them are wasted, and the p99 is 14 to 59 s.
- Behind a CDN with a tenth of what is needed, the first round counts 15% to 30% of what it carries (0.2.0: 82% after a start), and if it falls so far after a calm round, that round can stay open for its quorum for 40 minutes.
- A first round of 1,000 behind a jammed CDN is below 75% of the link in some seeds. [That was later mended](bugs/fallen-cdn-kept-a-round-open.md). The estimate of the trip dips under the mark for long ones, and the flight trebles at once.
  We tried keeping trips long until they fall to 85% of the mark. That cured all 5 bad seeds of 20, but behind a sound CDN, phones three times as slow as the model's usual fell from 81% of the goal to 69%, and stayed there in the second round. So it was left out.
- Behind a sound CDN, a round of 1,000 with phones that slow counts under 85% of the goal in 9 seeds of 20. With two thirds of the CDN needed, its second round counted only 25% to 32% of what the CDN carries, in four seeds.
- When three of ten load machines ran out of processor, their phones trickled, and aggregators kept nearly all uploads out for 25 s while commits took 0.1 s. The door of the link is the likely cause, since it tells slow phones from a full link only by shutting.
- Behind a sound CDN, float32 phones three times as slow give 33%, 61% and 71% of the goal, and 75% without one.
- With float32 files, phones three times as slow give 75% of the goal. If a site's loss leaves 87% of the links needed, rounds fill, but up to 13% of on-time phones are surplus.
- **It is not smaller.** With `load.py` and the link's gauge, 49 named constants in 1,172 lines became 41 in 1,314. Of those, `admission/` went from 43 to 28.
  The flight, the line at the door and the shared census and early phones have since made that about 1,580 lines.

## When phones are kept out

| `status` says | An aggregator keeps phones out when |
|---|---|
| Downloads or uploads are queueing | Its threads are behind, its downloads are giving way to commits, or its link needs over a quarter of `phone_s` for an average transfer. Phones that are slow by themselves are allowed longer, and a full link still tries a newcomer every 2 s to find that out. |
| Receipts would take too long | Uploads come faster than the rate that keeps a commit to 1.3 s, or to as little as 0.9 s while the other aggregators are quick. Where even small commits are slow, it allows 1.4 times what those take. |
| Phones took too long, and many missed the deadline | Never. With a CDN in `files_url`, it keeps only as many at work as have come back of late. The next round aims at about what was counted, and later ones at most double it. |

Behind a CDN, the first round after a start sets out with a ninth of the goal and grows as phones come back, unless `phone_s` is as long as the time for invitations. If the CDN has a third of what is needed, rounds count 70% to 90% of what it carries.
Later rounds wait for the first of a few scouts, so one that meets a far smaller CDN is small and on time. Behind a cache that `files_url` does not name, the first such round is spoiled. Phones whose median trip is over `phone_s` look the same as a full CDN, and their rounds take several to grow.
