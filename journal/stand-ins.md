# Other holders stand in for a maker's that is down

This entry extends [the holders' noise](holders-noise.md) and [several draws](several-draws.md), and uses their notation and the numbers of their steps. It has had no outside review.

## The problem

Under a budget a maker's phones were invited only once its own holder had given the round's noise. If the other makers could not bring the round to its quorum or its least number of phones, it waited for that one machine, with no limit. A cluster with one large maker so had a single point of failure, though the manual said that two of nine holders may be down.

[An earlier entry](what-holders-cannot-promise.md#a-maker-whose-holder-is-down) found one sound remedy and left it unbuilt: five draws did not fit the range of the codes, and would stay in the weights. [A grain for each maker](room-by-share.md) has since removed the first objection, and a chain for each stand-in bounds the second.

## The design

1. A holder H can draw noise *for* another maker M. It is a whole draw with M's grain, in the usual envelope. The voucher and the signed statement name `M/by/H` where an own draw names `M`.
2. Holders open a bucket of M that has the draw of M's own holder, as before, or else draws for M by `shares` different seated holders. That is five of nine.
3. The leader asks for stand-ins only if M's own noise is missing and the round is still open 10 s after its deadline and its `quorum_wait_s`. Once their noise has reached the weights, later rounds ask at once, and ask the same five, which take it back.
4. The leader goes on asking M's own holder. If that answers before the seal, the plan takes its noise and none of the stand-ins'. Their noise is never opened without phones.
5. Terms give M a grain with room for five draws if its holder was silent when they were drawn up, or if it was stood in for last. Otherwise the stand-ins take nothing back in that round.

Phones do nothing new. Points 3 to 5 are the operator's policy, and nothing secret rests on them.

## The privacy argument

The adversary is that of [the claim](holders-noise.md#the-claim): the operator, at most four of nine holders, and every other phone. It may ask any holder for draws for any maker at any time, also while M's holder is up, and may put any of them into any bucket.

The rules of [several draws](several-draws.md#what-a-holder-refuses) change in three places:

- **R3'.** A name with a colon is a name of noise, and no phone's name has one. No bucket lists one such name twice. No mark that is listed under such a name comes twice among one maker's buckets of a slot.
- **R4'.** A holder files an envelope under the maker and the name that its signed voucher gives. That is `noise:` for M's own draw and `noise:H` for `M/by/H`, where H must have a seat in the terms and have signed. It gives a share only if every envelope of the bucket is filed under the bucket's maker and the listed name, and the names include `noise:` or `shares` different others. Names of noise do not count toward the ten phones.
- **D1', D2'.** A holder has one draw for each set of terms, *maker* and strand, and a draw follows only one for the same maker.

**1'. Every opened sum with the phone's name has a whole honest draw that is in no other sum of that slot.** An opened sum needs an honest holder's share, so R4' holds for it. If it has `noise:`, step 1 applies as it stands.
Otherwise it has envelopes that five different seated holders signed for these terms and for M. At most four are the adversary's, so an honest H made one. A word of five witnesses stands for such a signature as before, since the first honest witness checked it. That envelope is sealed to the same offers as the phone's, and H took its grain from M's portion of the same terms.
It is filed under M, so no other maker's bucket can have it, and by R3' and R1 only one of M's does.

**2'. The sum is a function of one private total.** Take the first honest stand-in of the bucket, by name. The plan fixes that choice. The opened sum is `x + round((z - floor(λ^g z_parent)) / G)` plus the other envelopes' values.
Give the adversary `G x + z - floor(λ^g z_parent)` for that draw, and the same with `x = 0` for every other draw that any honest holder ever makes. It can compute the sum from those and from its own envelopes. A dishonest stand-in's values are fixed by its envelope and by the codes that the operator adds, so they are post-processing.

**3'' to 6''. The account is unchanged.** Each honest holder's draws for M form lineages by D2' to D4, exactly as M's own do, and lineages share no randomness. On each layer each of the phone's turns is on one lineage. Step 5' already lets the operator put each turn and layer on a lineage of its choice, and does not ask whose it is. The scores have at least one fresh honest draw in the same way.

**Who can remove the noise** is as the manual says: M's own holder, or any five holders. Five that could supply all the stand-ins hold five shares, and can read the update with or without noise.

**What is new to trust.** M's phones used to rest on M's holder for the noise. They now also rest on each other holder that is counted as honest: on its random numbers, on its not being resumed twice from a snapshot, and on its signing keys. So a holder whose identity key has leaked counts as one of the four for as long as any honest holder pins that key, even if apps no longer do. It already counted so for the votes.

## Attempts to break it

A model that did not write the argument read it and the code before they were merged, and found no break. It ran nothing. It tried makers that the operator names like a stand-in, one draw under two makers, names or strands, phones' names with a colon, false witnesses, two honest stand-ins in one bucket, and void plans. All but the last two are tests in `tests/privacy/test_stand_ins.py` or `test_several_draws.py`, or are refused by a voucher's pattern.

## Under faults

Chaos heals its holders too soon for a round to need stand-ins. So a scratch copy used them for one maker in three rounds of every five, and ran `chaos --masked --private --seconds 45` on seeds 71031 and 71032. The checker first crashed on both records, since it looked up terms that another model's record held. With that mended, it found no violation in their 868 receipts and 35 versions, and neither had stalled.
Apps of 0.6.0 take part in `tests/operator/test_released_masking_apps.py`: 29 of a split maker beside a hostile phone, and then 30 under stand-ins. Their updates reached the step at 99% of the period's length. That is the Python client. The phone library of 0.6.0 was not run.

## What it costs

- The bucket has five draws, so a round of nine makers has 13 in place of 9, and 1.2 times the noise. The least goal is not raised for that. With one maker and five holders it is 3 in place of 1, which the least goal already allows for.
- When the maker's holder is back, the five last draws stay in the weights. That adds 13% to the noise of a period of nine makers, once for each outage that needed stand-ins.
- The first such round closes late, by about one round.
- A split maker has one bucket while it is stood in for.
- If a holder fails between its greeting and its noise, the terms have room for a variance of 2 and the bucket has 5. Up to 0.16% of its values then wrap, which adds 6% to its variance, for that one round.
- Nobody stands in while a holder of release 0.6.0 answers, since it would give no share of such a bucket.

## Options

| Option | Why not |
|---|---|
| Stand in whenever a holder is down | Most outages stall nothing, and each would cost 13% of noise for good. |
| Stand-ins that take nothing back | Each round would leave five draws in the weights. Four such rounds double a period's variance. |
| Eight holders each add a quarter of the variance | Two draws in place of five. But each part is rounded by itself, so the sum is no function of one total, and the floors that apps of 0.6.0 count would be too few. |
| Room for stand-ins in all terms | One more bit in every upload at 5,000 phones, for an event that is rare. |
