# Admitting by the slowest stage

The [window on trips](capacity.md) had one signal, the time from invitation to receipt, for three causes. It could not tell slow phones from
a full link, so phones twice as slow gave rounds of 133, 71 and 188 of 1,000. It began every start with a ninth of the goal. And it let
the queue stand between the last byte and the receipt: at 50,000 phones the p99 was 53 to 86 s.

Figures marked *model* are from `python -m benchmarks.admission`, which runs the real `Admission` and `Load` against phones that retry as the client does.
*Real* ones are from `python -m benchmarks.admission_links`, on shaped links. All are single runs, and the real ones shared a busy machine.

## The rule

A server can see three stages itself: its downloads, its uploads and the wait for a receipt. Each has a **door**, which keeps a phone out before
it has sent anything. The **pace** of invitations is 1.5 times what the server has been seen to count, times the share of uploads let in
to the power 0.3. Until a server keeps an upload out it has no limit. So a cold start and slow phones cost nothing, and a slow server
loses its phones to the others without anybody deciding so.

Both halves are needed (`experiments/admission_variants.py`; model, lean phones, second round):

| | Storage at a third: of what it carries; on-time counted; p99 | Storage at two thirds | Download link at a third |
|---|---|---|---|
| The clock alone | the close drains a queue for 21 minutes | p99 605 s | 17% in the first round |
| Doors alone | 94%; **27%**; 4.5 s | 97%; **64%**; 4.3 s | 97%; **29%** |
| Pace alone | 101%; 100%; **227 s** | 86%; 100%; **16 s** | 96%; 99% |
| Doors, and no invitations while one is shut | 87%; 91%; 4.7 s | **77%**; 98%; 4.2 s | 96%; 99% |
| **Doors and pace** | 92%; 100%; 4.2 s | 94%; 100%; 4.4 s | 96%; 99% |

An invitation reaches storage a minute later, so no rule at the invitation alone can hold the p99, and stopping and going leaves a minute idle in each cycle.
A download follows at once, so there stopping is enough, and is what we do. In steady overload a phone still waits 10 to 15 s at the upload's door.
That standing queue is what keeps storage busy and shows when it has grown.

Two were not built. Estimating storage's capacity from the duration of quiet commits fails because every server then claims all of a shared link.
A window of phones at work needs to know who has vanished, which was the larger part of the old rule.

## The door of commits

It is a window of open uploads, which each receipt opens or closes by how the recent waits (mean plus two deviations) compare with the limit.
It is also shut while any phone has waited longer than that. The limit is stricter while another server is quick, since steering is then free.
It is looser when a lone commit is itself slow, as between sites, where fewer phones would not help.

| What went wrong | Result | Now |
|---|---|---|
| The window was cut to the uploads open, while a batch's receipts were emptying it | It fell to 1, and rounds used 62% of storage | It is cut to the recent peak: 94% |
| Each phone that a stall had held up cut it again | After a 30 s stall the round counted 1,942 of 5,000 | One stall cuts once: 4,853 |
| Equal steps up and down | p99 of 5.1 to 5.5 s, and 3.7 s with one slow server of two | Down 3.5 times as fast: 4.2 s and 2.2 s |
| Waits during a close moved it | The next round began throttled | They are ignored |

## The door of a link

A link holds what it moves in a quarter of `phone_s`. The gauge that this replaces compared the rate with the best it had seen, so after
a sudden fall it stayed open. Slow phones fill the same measure, and the door tells them apart by experiment: with newcomers kept out, a full link keeps its rate.

The model passed at once, and **the first real run counted 29 of a possible 210**. The server sees bytes enter sockets' buffers, not leave the machine,
and that rate swung from 3.4 to 0.9 MB/s on a steady link of 2.3. Each dip passed for slow phones and doubled the allowance, until hundreds of flows were timing out.
Capping the allowance at twice the limit cured that, and starved phones three times as slow (258 of 5,000 in the model). A fall now counts only once a quarter of the transfers have left,
and an allowance that fills up is withdrawn.

## Trips

Trips now only decide who has vanished. A ticket carries the time of its invitation, so any server can time a phone, and the cluster shares one sum and one count.
The phones that are back are the quick ones. Taking their mean as it is replaced too many, and a three-minute round closed on 88% of its on-time phones.
Fitting a log-logistic curve to that mean and to the invitations' ages gives 97% to 100%.

On 32 separate machines a round that began late caught up at their ceiling, and the p99 was 4 to 5 s: each server could double its pace, and offered
at least eight places a window. Catching up is now 1.1 times the pace unless time is short.

## Results

RESULTS

## Misses and costs

MISSES
