# A maker whose bucket was spoiled gets several draws of noise

This entry extends [the holders' noise](holders-noise.md), and uses its notation and the numbers of its steps. A model that did not write it [tried to break it](#attempts-to-break-it). It has had no outside review.

## The problem

Under a budget each maker's holder made one draw of noise, so the maker had one bucket on each layer. Nobody can tell a hostile phone's codes from honest ones
[before the bucket is opened](what-holders-cannot-promise.md#a-hostile-phone-spoils-its-bucket). One such phone therefore cost all of its maker's acknowledged updates: 150 of 150 in a simulated round, and
24% of a round for the largest of nine makers. The target is 1% of a large round, for a hostile phone that keeps coming.

A second cost had gone unseen. A spoiled bucket's noise never reaches the weights, but the next draw took it back all the same, and the draw before it was never taken back.
Each spoiled bucket so left about two draws in the weights for good, which is as much as one maker's noise leaves in a whole period. Splitting alone would have made that the main cost of an attack.

## The design

1. A holder makes up to 128 draws for one set of terms. Each is on a numbered *strand*, and is the whole noise, from fresh random bytes, in an envelope of its own. The envelope's format is unchanged.
2. The leader asks for one strand, as before, unless the maker is *split*. It stores all of a maker's draws before it invites that maker's phones.
3. The one plan packs the maker's cells into buckets of at least ten phones, and gives each bucket a different draw. A draw that is left over is opened alone. Scores stay in one bucket, with the first draw's noise.
4. A maker is split once a bucket of its that holders were asked for fails to open. It is joined again after enough rounds in which none fails. That is the operator's policy, and nothing secret rests on it.
5. With each request for a draw, the leader names for each layer the last round whose draw on that strand reached the weights. The holder takes back that draw and no other, if its rules below allow.

Phones do nothing new, and the terms have no new field. `Portion.phones`, which no phone or holder reads, gives the size of a cell.

## The privacy argument

### The adversary

It is that of [the claim](holders-noise.md#the-claim): the operator with every key, disk and message, at most four of nine holders, and every other phone. The target phone's maker M has an honest holder, which may be restarted with any disk.
The operator now also chooses, as it goes and from all that it has seen: how many draws M's holder makes, which strand each phone's layer is opened with, and what it tells the holder about what reached the weights. It may lie about all of that.

### What a holder refuses

When it is asked for shares of a slot, every honest holder checks the slot's whole list of buckets, and not only those that it is asked for:

- **R1.** The list is that of the one certified plan. (Unchanged.)
- **R2.** No phone's name comes twice for one maker. (Unchanged.)
- **R3.** No mark that is listed as noise comes twice in the slot, and no bucket lists two. (New. Before, the name of the noise could not come twice.)
- **R4.** For each bucket that it gives a share of: it has itself checked every envelope under the listed mark and name, one of them is noise that the bucket's own maker's holder signed for these terms, and there are no phones or at least ten. (Unchanged.)

When M's holder is asked for a draw:

- **D1.** It has one draw for each pair of terms and strand, and gives the same bytes however often, and with whatever hints, it is asked. A draw that it has forgotten is replaced by a fresh one.
- **D2.** A new draw may *follow* one earlier draw, of the same model, schedule, layer sizes and strand, and of a strictly earlier place. The holder forgets that draw as it does so. So at most one draw follows any draw, unless the follower is proved [void](holders-noise.md#a-round-that-opens-nothing), as before. A void draw is in no sum, and none follows it.
- **D3.** On each layer the new draw takes back one of three things: the draw that it follows, if the holder has seen that draw's plan certified; or whatever that draw took back on this layer; or nothing. The operator's hint only chooses among those. From g places back it takes at most λ^g.
- **D4.** Draws are only ever in memory. (Unchanged.)

### No draw is in two buckets

A draw has exactly one envelope, made when the draw is, and bound to the hash of its terms. The envelope's head is signed by a key that is thrown away at once, so nobody can make a second head for the same key and codes. Its mark is the hash of that head.
Any opened sum needs an honest holder's share. By R4 that holder files the envelope under its mark and the name `noise:`, and gives a share only for a bucket that lists it so. By R3 and R1 one list for each slot has that mark once at most.
R3 needs no envelope, only the list, so it holds whichever holders answer for which bucket, and whichever envelopes each was shown. Two honest draws with one mark would take a collision of 128 bits that the adversary does not steer, and R3 would then refuse the list.

So step 1 stands: for each slot the adversary learns at most one sum with the phone's name, and that sum has a whole draw of M's that is in no other sum of this slot.
Each key is still in at most one opened sum, so the lattice is used as before. Step 2 stands too: we give the adversary `G x + z - floor(λ^g z_parent)` for every draw, opened or not, with `x = 0` where the phone is not in its bucket.

### The account is unchanged

What is new is D3's second case. One draw can now be taken back in two sums, which step 3 forbade. The attack that it forbade was a thousand draws *at one place* that all take back one draw. That is still impossible, and nothing less than it is needed:

**3'. Each lineage has at most one draw at each place.** Call the draws that follow one another by D2 a *lineage*. Leaving out void draws, it is a simple path whose places strictly rise, since a draw is followed once. By D3, on each layer a draw's *parent* is an earlier draw of its own lineage, or none.
So on each layer a lineage is a forest, with at most one draw at each place. Lineages share no randomness. A restart, or a draw that is forgotten, only ends a lineage.

**4'. The shift at place t is still bounded by e[t].** Given all earlier sums, each earlier `z` is fixed under either hypothesis. The sum of a draw v is then a discrete Gaussian, shifted by the integers

    d[v] = G x[v] + floor(λ^g z'[parent]) - floor(λ^g z[parent])

So `d[v]` is the phone's updates in v and in v's ancestors, each faded by λ for every place since, plus floors. Ancestors are only some of the lineage's earlier draws, and every term is bounded by its norm.
So `‖d[v]‖ ≤ L e[t] + sqrt(D) / (1 - λ)`, where t is v's place and `e` counts the phone's turns on this lineage. Summing over the lineage, with one draw at most for each t, gives at most `Σ e[t]²`, which is what the account charges: it has always charged for every place from a turn to the period's end.
Passing over a draw only removes a term from later shifts.

The order holds as well. `d[v]` must be fixed before anything is known of `z[v]`. Only two kinds of sum tell of `z[v]`. Its own opens after its plan is certified, which fixes `x[v]`; under terms whose offers are the operator's own it can be read at once, but then no phone that checks the offers is in it.
Its children are drawn only after that plan is certified, by D3: a parent that is inherited was certified when it first became one. A draw that is followed without a certificate is never anybody's parent, and may still be opened later. Its shift depends only on its own plan and on its parent, and no other draw depends on it.

**5'. Strands are several chains.** On each layer, each turn is in one bucket, and so on one lineage. Step 5 already lets the operator put every turn and every layer on a chain of its own: cross terms only vanish, and k turns pay for the floors of k chains. A lineage that the phone is never in has a shift of 0.
So the line of step 5 holds as it is written, and that line is what apps of 0.6.0 compute. The scores have one sum for each turn, with fresh noise, as before.

**6'. The cluster's account.** The schedule's length already pays for the floors of one chain for each turn, so the ρ that is stated at a period's end holds.
Step 6 argued the figure for the first t rounds from there being one draw at each place, which is no longer so. Turn j now brings floors in at most `t - j gap` places of its own. `masks/noise.py` works out what that costs for every t, and shortens updates if the schedule has set less aside. In the eight budgets that we tried, enough was set aside already, so no running period's length changes.

### What an operator gains by faking spoilage

| It fakes | It gets | Why that is nothing new |
|---|---|---|
| A spoiled bucket, or just asks for 128 draws | Sums of as few as ten phones, each with a whole draw | The claim already gives it every other phone, so it already had the target's update plus one draw. |
| That a bucket it opened never reached the weights | The next draw takes back the one before, and not this one | Step 4'. It sees this turn in one sum only, where it would have seen it fade over many. |
| That for ever, so that one draw with the phone in it is the parent of all later ones | Sums `z[t] - λ^g z[s]`, one for each place t | The phone's shift in them is `λ^g L`, exactly as along a chain. |
| The same on many strands, or under many terms | Nothing about `z[s]` | D2: only one lineage has it. |
| Another parent on each layer | Forests that differ by layer | Steps 4' and 5' hold layer by layer. |

It can make the model noisier, or drop updates, as it always could. A holder cannot check a claim of spoilage, and does not need to.

### Without a budget

A split maker's cells are smaller, down to `least_phones`. Holders and apps have always allowed buckets of that size, so a dishonest operator gains nothing.
A hostile phone can now make an honest operator open sums of ten of its maker's phones in place of 64. That is the size that masks promise.

## Attempts to break it

A model that did not write the argument redid steps 3' to 5' before the code was merged, and found no break. It named the attacks below, each of which would work if the code differed from the rules. They are now tests in `tests/privacy/test_several_draws.py`, against the holder's own code.

| Attack | What stops it |
|---|---|
| Let a draw be followed, and only then prove it void, so that its parent comes free twice. Or void it twice, or void terms whose draw was made afresh. | A draw that is followed is forgotten, so a late certificate finds nothing. A random walk of 3,000 hostile requests finds no two kin at one place. |
| Open two buckets that each have both of two draws, one listed as a phone. Their difference has no noise. | R4: an envelope is filed under the name that its voucher gives, also when it is taken on five holders' word. |
| Change a byte of a noise envelope, so that one draw has two marks. | The head is signed, and the signature is not part of the mark. |
| Rest a stated ρ on step 6', which the first draft only checked on samples. | The schedule now pays for it. |
| Not about secrecy: a holder of 0.6.0 refuses a list with two draws of one maker, which would strand receipts. | Holders state in their greeting how many draws they open, and nobody is split while one that answers says one. |

One more came up in building it. A holder that gave the same envelope for two strands would have every holder refuse the slot, for all makers. The leader now refuses to store it, and only that maker's phones sit out.

## When to split, and how far

A split maker gets one draw for each 125th of the round that it had in the last one, so 30 for a share of 24%. Its cells hold a quarter of a bucket. The plan puts each cell into the emptiest bucket, so none passes the mean by a whole cell, and 0.8% becomes at most 1%.
A small round gets fewer: only so many that it would still meet [the least goal](useless-budgets.md) if every maker were split. At ε = 8 that is 3 draws for this maker at 1,600 phones, 23 at 5,000, and all 30 from 5,900.

A first split lasts 32 rounds. If a bucket is spoiled again, during it or later, the split lasts 144 rounds longer than a phone must rest, counted from the last spoiled bucket. It doubles, up to three times, whenever a phone waits for its end.

`python -m journal.experiments.several_draws` runs that policy over a period of 750 rounds, with 200,000 phones a round at ε = 3.69, and follows each draw's part in the weights exactly. The hostile phones are the largest maker's, except in the last row.
Each cell has the share of all updates that were lost, and then the noise for the signal at the period's end, over that of a period with no attack. It is computed, with a constant rate: nothing was trained.

| Hostile phones | One draw, as in 0.6.0 | Split when spoiled, without D3 | **Split when spoiled** | That, with a long first split | Always split |
|---|---|---|---|---|---|
| None | 0%, 1.00 | 0%, 1.00 | **0%, 1.00** | 0%, 1.00 | 0%, 3.76 |
| One, once | 0.03%, 1.05 | 0.03%, 1.34 | **0.03%, 1.32** | 0.03%, 1.76 | 0.00%, 3.76 |
| One, at each of its three turns | 0.10%, 1.15 | 0.07%, 2.17 | **0.07%, 2.10** | 0.03%, 2.19 | 0.00%, 3.76 |
| One in every round | 24%, 1.24 | 0.83%, 9.09 | **0.83%, 2.24** | 0.83%, 2.24 | 0.80%, 3.80 |
| One whenever its maker is whole | 24%, 1.24 | 0.10%, 2.73 | **0.10%, 2.68** | 0.06%, 2.45 | never whole |
| One phone in 100,000, of any maker | 25%, 13.7 | 1.6%, 13.2 | **1.6%, 4.39** | 1.6%, 4.39 | 1.5%, 3.90 |

At this size the masks' rounding is still larger than the noise. With it, the chosen column reads 1.00, 1.06, 1.27, 1.26, 1.38 and 1.93, and the last is 1.71 with no attack. At 5,000 phones and ε = 8, one in every round costs 1.07% and 2.01, against 24% and 1.24 before, and 1.04% and 3.33 always split.

Through the simulated cluster, with real masks and holders, three rounds of 2,000 phones each had one hostile phone among a maker's 480. They lost 480, 16 and 16 updates.

**Why this one.** Most periods have no attack, and there a fixed split costs 3.8 times the noise for nothing. Under a steady attack on one maker the chosen design loses as little, with 0.6 of the noise. The fixed split wins only if most makers are attacked all the time, and then by a tenth.
What it alone gives is a bound on *every* round. The chosen design loses the maker's whole part in a round that finds it whole.

**What it costs.** For the signal alone, splitting is a loss: a lone phone can double the noise in the weights, where before it could take 0.1% of the updates. We put acknowledged updates first, and a maker that is always dropped is not trained for at all.
A draw for four layers of 1,875,000 values at 16 bits took a holder 0.54 core-s and is 15 MB, in one run on a loaded machine. So a maker with 30 waits about 16 s longer for its first invitation, and storage takes 450 MB more a round. With all 24 layers it is 4.0 s and 90 MB a draw.
After eight sets of terms with 128 strands each, a holder counted 22 MB of envelopes for four layers and 128 MB for 24. It forgets the oldest beyond 256 MB or 4,096 draws, and makes one piece of noise at a time.

## Options that were not built

| Option | Why not |
|---|---|
| Give each of k buckets a k-th of the noise | Each sum is opened by itself, so each needs the whole. |
| Open every cell first under a much larger noise, only to test it, and then the sound ones together with one draw | It would lose as little and add no noise, at under 1% of the budget by a rough estimate. But it takes a second plan, puts each key in two sums, and spends what apps of 0.6.0 do not count. It needs a review of the lattice first. |
| Large noises that cancel across a maker's buckets | The total has little more than one draw until a bucket is dropped, and then has that bucket's large one. It changes the account, and the range of the codes. |
| Pick a phone's bucket by a hash of its name | Every aggregator would keep, and store at each commit, a sum for every bucket. |

## What I got wrong

- **I took the cost of splitting to be the extra draws.** It was the broken chains: 9.09 against 2.24 in the table. One draw for each maker had the same fault, whenever different makers were hit in turn.
- **I first wanted the holder to add a spoiled bucket's noise again.** Written out, that is the same as taking back the draw before it, which is D3 and needs no new kind of sum.
- **The first split was as long as the second.** A single accident, such as holders dropping a key, then cost 1.76 times the noise.
