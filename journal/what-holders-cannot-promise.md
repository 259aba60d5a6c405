# What key holders cannot promise

These limits of masked rounds are left after an attempt at each. [What masks cannot hide](what-masks-cannot-hide.md) has those of secrecy. The numbers are for nine holders, of which four may collude with the operator.

## A hostile phone spoils its bucket

A [checksum](masks-one-length.md) stops a body that was damaged by accident. A phone that means harm computes it too. Its codes are uniform to anyone without its key, as honest ones are, so only a proof by the phone, or a look by five holders, can tell them apart.
[`experiments/proving_a_masked_body.py`](experiments/proving_a_masked_body.py) prices both, in one run on a loaded machine. Neither was built into the product.

| | What it gave |
|---|---|
| A proof of the range, over a group | One addition of points took 18 µs through libsodium, which is 138 s for a body of 7.5 million values before any proof. Code a hundred times faster would still need 7,000 core-seconds to check a round that now takes under 300. |
| Holders unmask 1,000 signed sums of 64 values, for each layer | It caught 100 spoiled values in 194 tries of 200, ten in 61, and one in 8. One is enough to put a bucket out of range. Each sum also tells the operator about one phone's update and key. |
| Find the phone by opening halves | Each half is a second plan, and two sums that differ by one phone are the attack that the votes prevent. |
| Apply the bucket all the same | That publishes garbage. |

So the harm is one bucket for each layer that the phone sends, and no design that opens only sums can make that fewer than ten phones.
Buckets are larger than that because every aggregator keeps and stores each one apart. `masks.most_phones=30` brings the usual bucket from 64 phones to 20, for about three times as many sums.
So only [a maker whose bucket was spoiled](several-draws.md) gets the smallest ones, with a budget or without.

## Holders that lie

A key proves itself by opening its sum, and a bucket's figures by [their commitments](commitments.md).

Four liars can still have a bucket dropped while two others are down. Their answers are exactly those of honest holders to whom a phone gave a false key. Waiting in that case would let one phone stop every round while any holder is down.

## A round waits for seven unbroken votes

Take one holder down and two restarted, and suppose that the eight could pass a plan. Now let an earlier plan have passed with four colluders and three honest votes. One of those three is cut off, and the other two were restarted from yesterday's disks.
Every honest holder that can be heard has the same memory and the same disk in both histories. So a second plan passes though an honest voter remembers the first, and [the promise](masks-one-plan.md) is broken. With three down, the same holds with no old disk at all.

The wait is therefore the price of hiding updates from four holders. It loses nothing, and `status` names the holders that it needs. [A holder that is told to stop now waits](bugs/a-routine-restart-stalled-a-masked-round.md), so only crashes lead there.
When all three honest voters do lose their disks, no protocol can tell that history from one without a first plan.

## A maker whose holder is down

The other makers' rounds go on, and their limit of seats is lifted if they need that. A round used to wait if they could not reach its quorum alone. The second row below [has since been built](stand-ins.md).

| Who else could add its noise | Why not |
|---|---|
| One rival's holder | It may be one of the four, and the phones then have no noise at all. |
| Five rivals, each the whole | Sound, but the round has 13 draws in place of 8. That pays only for a maker with over 22% of the phones. |
| The noise that five rivals add anyway | A draw can be in only one bucket, so six makers would share one, and one phone could spoil it for all. |
| Its own holder, for rounds to come | A draw is bound to its terms, and may follow only [a round that has a plan](holders-noise.md#rounds-out-of-order). |

The second row was worked out further once a holder could make [several draws](several-draws.md), and at that time was not built. Five draws have 2.2 times the deviation, so at 5,000 phones about 1% of that bucket's values would wrap. The maker would need a coarser grain, which the terms fix before anyone knows that the round will be stuck.
The five draws also stay in the weights once the holder is back, which adds 13% to a period's noise. And a round that needs one maker is near its least goal, which 13 draws raise by a fifth. So the stand-ins would mostly spend budget for good on a round that the guard calls useless, where waiting loses nothing.

## Ten storms

`experiments/masked_storm/storm.py --seconds 150 --varied --wait-s 30` ran seeds 8101 to 8110 on `e08428e2`, with faults of up to a minute and with holders' and makers' keys replaced under load. They gave 32,286 receipts and no violation.
The only honest drops were 857 phones' layers, all `too_small`. The storm's phones ignore prices and its operator ends rounds early, so the wait cannot fill their buckets. We did not check that these two explain every drop.

## A receipt for a bucket that stays too small

Take a maker's first phone on a layer. In one history nine more come, and in the other none does. Until the round closes, the servers see the same in both, so they must answer that phone alike.

| They could | Which breaks |
|---|---|
| Hold its receipt until ten have come | A phone is online once, for seconds. The first nine would leave with no answer, and be counted or not without knowing which. That is the same loss, with no receipt to show it. |
| Refuse until ten have come | Nobody is ever the first. |
| Open a bucket of fewer than ten | Secrecy, since that sum is the phone's update. |
| Fill the bucket with another maker's phones | Secrecy. That maker can invent nine, which today only the phone's own maker can. |
| Carry the update into the next round | A layer changes only by updates that were trained on the version before it. |
| Wait for the nine | One maker with nine phones would stop every round. |

So some receipts of small makers are never applied. [Steering, a bounded wait and rests](bugs/a-small-makers-updates-were-never-applied.md) make that rare, and the manifest lists each case.

## A round that stays open for days

A masked round with a quorum closes by itself, so one that stays open for a week is in one of three states.

| The round | Its updates |
|---|---|
| Has no layer at Q | They cannot be applied without more phones, and after seven days apps refuse the terms. Ending the round gives up only what Q already forbids, but it takes `end-round`, which `status` advises from the fifth day. |
| Is paused | They are kept for 104 days, and `resume` or `end-round` applies them. Closing it unasked would break `pause`. |
| Waits for holders | The same 104 days, which each maker sets with `open_round_keys`. |

Neither limit can go. A holder cannot tell a round that is really open from one that the operator keeps open on purpose, and a key that is kept for ever gives that round's updates to whoever later takes five disks. Likewise an app cannot tell an old round from old offers whose keys have leaked since.
Holders could sign their offers again for a round that is still open, so that phones could go on joining it. That changes the terms that every phone signs, and both clients, and it was not built.
