# Each maker's holder adds its own noise

## The problem

In a [private round](privacy-accounting.md) the aggregators draw the noise from the seal key, so the operator can draw it again and subtract it. In a [masked round](masks.md) the operator opens each
maker's bucket, so noise that it added afterwards would hide nothing from it. The two were refused together. None of what follows has had an outside review.

## The design

1. The terms state the period's **schedule** (its rounds, the decay λ, and the length L of an update), the round's place in it, and a whole number G for each layer, the *grain*.
2. Each maker's holder draws `z`, a discrete Gaussian of variance σ² = 2^63. It masks `round((z - floor(λ z_before)) / G)` exactly as a phone masks an update, and splits the key among all holders.
3. The leader stores that like a commit, and only then invites the maker's phones.
4. A phone scales its layers so that its integers, each times G, have a norm of at most L. It sends no norm and no number of examples. Its scores are the row that servers would have made of them.
5. A maker has one bucket on each layer, [until one is spoiled](several-draws.md), which extends steps 1 to 6 of the proof. No holder releases a share for phones without their own maker's noise.
6. The step sees the sum of the buckets over the root of their number. The plan, turns, account and step are those of any private round (`schemes/budgeted.py`).

## The claim

Fix a phone of maker M. The adversary is the operator, with every key, disk and message, together with at most four of nine holders and every other phone, M's included. M's holder is honest. Its disk may be emptied or put back old at any time, and it may be restarted.
[One plan](masks-one-plan.md) is assumed to hold, which takes one honest voter that remembers. Compare a run in which the phone sends anything with one in which it sends zeros and no scores, in the same rounds.

- If the operator keeps to the turns and the account, the runs differ by at most the ρ that the manifest states.
- Otherwise they differ by at most the ρ of the app's `max_epsilon`, as long as the app requires masks and keeps its file of turns.

Both are computational: they rest on ring-LWE, HPKE, Ed25519, AES and BLAKE3.

## The proof

**1. Under one set of terms, and for each slot, the adversary learns at most one sum that has the phone's name, and it has M's noise.** The phone accepts only terms whose holders it pins. Four shares say nothing of a key, so any sum needs an honest holder's share.
That holder gives one only for a bucket of the one plan, in which no name comes twice, and which has an envelope that M's holder signed for these very terms, with a pinned identity or with the key in its offer, which the phone has checked. It also takes the word of five holders that they took the envelope: one of them is honest, and the first honest one to take it checked such a signature. A word is for the head's whole hash. That envelope is sealed to the same offers as the phone's.
The noise's name cannot come twice either, so it is in no second bucket. A ciphertext outside the plan has a key that is never opened, and is as good as random. Those inside it can be simulated from their sum, as in any masked round.
Two honest keys in a sum is the case that the lattice was sized for. The cut to the top bits is a public step. So the view follows from `x + round((z - floor(λ z_before)) / G)`, modulo the modulus.
This says nothing across slots: the sums of two layers may hold different bodies of one phone. Nor does it tie together two names that a maker has given one phone.

**2. That is a function of a private round's total.** `x` and G are integers, so it equals `round((G x + z - floor(λ z_before)) / G)`. Give the adversary what is inside the brackets, for every draw that M's holder ever makes, opened or not.
That covers terms that no phone would accept, whose offers are the operator's own, and noise that is opened alone. It can only gain. Wrapping, dropped buckets and the step are then post-processing.

**3. The draws form chains.** A holder makes one draw for a set of terms, from fresh random bytes. It takes back only a draw of the same schedule and layer sizes and of an earlier place, and forgets that draw as it does so.
It must also have seen that draw's plan certified, so what is opened with `z[t]` is fixed before any later sum tells of `z[t]`. A [void](#a-round-that-opens-nothing) draw is in no sum, and is left out here and in step 2.
Draws are never stored. So each `z` is in at most two sums: its own, and one at a later place. Across g places it takes back at most λ^g of it, so step 4's `e[t]` still bounds the shift, with fewer floors. A restart, with any disk, only ends chains. The operator can start as many chains as it likes, and choose where each goes on, but cannot fork one.
A second draw under the same terms, after a restart, begins or continues another chain. Each slot of the phone's update is opened with at most one of the two, by step 1. Its slots need not all choose the same.

**4. Along a chain this is [the seven steps](privacy-accounting.md#the-proof).** Given the past, each sum is a discrete Gaussian shifted by an integer vector `d`, with `‖d[t]‖ ≤ L e[t] + sqrt(D) / (1 - λ)`.
Here `e[t] = λ e[t-1]`, plus 1 in a turn, and D counts the padding too. Before the phone's first turn on a chain, `d` is 0. The norm `‖G x‖ ≤ L` holds for integers: the phone leaves 2^-16 for float32's error in the rotation, and `sqrt(n) / 2` for rounding.
A *turn* is all of a phone's bodies that have the same terms, name and set of m layers. Each gives each of those layers a norm of at most `L / sqrt(m)`, and by step 1 at most one is opened on each. So however the operator mixes them, `‖G x‖ ≤ L`.
Bodies that differ in the name or the layers are different turns at one place. By the triangle inequality each adds 1 to `e[t]`, and j of them shift the scores by at most j rows.

**5. Several chains cost no more than one.** Every term of `Σ e[t]²` is positive, so leaving out the pairs of turns that lie on different chains only lowers it. This holds layer by layer, so a turn whose layers lie on different chains gains nothing. Each chain has floors of its own, and on each layer k turns touch at most k chains. So a period of T rounds has

    ρ ≤ (L S + sqrt(k D T) / (1 - λ))² / 2σ²  +  K (g B)² / 2σ²

where S² is `Σ e[t]²` for the phone's places, as if on one chain. The last term is the scores: a row of norm at most B, with fresh noise divided by g, by steps 1 and 2. K is the sum of j² over the places, which is k if no two turns share one.

**6. The cluster's account is unchanged.** L is the period's length less what pays for the extra floors, so the line above is at most the stated ρ when turns are `gap` apart. For the first t rounds, an operator that keeps to the rules has one draw at each place, and the floors are those of one chain.
A period can so go on while masks are switched on or off: that only ends a chain.

**7. The phone's own account.** Before it hands over a body, the phone adds the turn to its file, works out that line for each schedule it has met, and refuses if the sum passes its limit. Every number in it comes from terms that the holder drew its noise for.
The bound then holds on every transcript, which is all that the supermartingale of the seven steps needs, even though the operator chooses schedules as it goes.

**Several models.** A holder may see many models' budgets for the same phones, and it checks none of them: it could not, since it cannot know which phones were counted. A chain never crosses models, and each model's noise is its own, so their ρ add.
Each manifest states only its model's. The phone's account ignores the model's name, which the operator writes, and so bounds the sum.
A model that had a round without masks costs its whole budget besides, [on the operator's word](bugs/an-apps-bound-was-for-each-model.md).

**Not covered.** Who took part, when and with which layers. A holder resumed twice from a snapshot of its memory, which forks a chain. An app that loses its file of turns starts from nothing. M's holder can be slow or wrong, and the sampler's timing is not hidden.

### Rounds out of order

Step 4 needs `d[t]` to be fixed before anything is known of `z[t]`. In 0.5.0 a holder did not enforce that. It drew for the next place whether or not the last had closed, and an operator could open that later noise alone.
It then knew `z[t+1] - λ z[t]` before it chose whom to invite at place t, on which layers, and which bodies to open. The model and the recipe are already fixed, by the terms.

With real numbers this gains nothing. The sums are jointly Gaussian, and in any order of opening, the squared shifts of the conditional laws add up to the same `Σ ‖d[t]‖²`. All 720 orders of six places agreed to 1e-14.
With the floors, the law of an earlier draw given a later sum is no longer exactly a discrete Gaussian, and we have no proof. We expect a second term of the floors' size, and know of no attack.

So a holder now takes back only a draw whose plan it has seen certified. A plan names every envelope, and so fixes `d[t]`.

| How it learns of the plan | Verdict |
|---|---|
| From its own vote | The others can certify another plan without it. |
| From a request for shares | Only six of nine are asked, so three chains would end in every round. |
| **The votes come with `finish`, and again with the next request for noise** | Chosen. A chain ends only if the holder misses the first, and the second is from an aggregator that did not close the round. |

### A round that opens nothing

A round that is ended thin keeps its place in the period, but its draw has already taken back the last one. That one then stayed in the weights: five rounds with an empty one between each two left 3.4 to 3.6 draws, where 1.2 are due.

| | Verdict |
|---|---|
| Give the next round the same noise | An operator that opens both has the difference of two totals, with no noise. |
| Open the noise alone, and add it to the next round's | The chain gets more steps than the period has rounds, and the account does not pay for those. |
| **Have the holders certify a plan with no bucket** | Chosen. |

With one plan for each set of terms, no honest holder then ever gives a share of that draw. It is *void*, and the one that it took back is free again. The next draw is fresh.
That holds only if shares are needed. So the holder also checks that the terms seat exactly the holders that it pins, each with an offer of its own, and [that no offer's key may have been discarded](bugs/void-draws-under-old-offers-gave-away-noise.md).
The leader asks for those votes after it has published, for at most 2 s, so `revert` still needs no holder. Without them the draw stays, and the log says `noise_left`.

## Options

| Who adds the noise | Verdict |
|---|---|
| Each phone a part | A phone is online once, so the parts must suffice for the fewest that might come. And the operator's own phones add none. |
| Every holder a fifth, to one bucket of all makers | 1.34 times the noise in place of 3. A prototype gained 0.467 against 0.434. But one hostile phone spoils the whole layer, and a maker must trust four rivals' noise. |
| **Each maker the whole, to its own bucket** | Chosen. |

| When | Verdict |
|---|---|
| After the seal, bound to the bucket | Nothing to store. But an acknowledged update would then depend on one machine. |
| With the terms, in one transaction | A holder that is down for ten seconds would keep its phones out of the round, and the round might never fill. |
| **After the terms, maker by maker** | Chosen. The leader asks again every second, and a maker's phones are invited once its noise is stored. |

| What a holder remembers | Verdict |
|---|---|
| Nothing: `z` follows from a key and the terms, which name the last round's | My first design, and broken. The operator draws up a thousand terms that all name one round, and the mean of their noise is `-λ z`. |
| The same, with a synced note of what was taken back | An old disk forgets the note, and a holder cannot tell that its disk is old. |
| **Only memory** | Chosen. A stolen disk then has no noise either. A restart leaves one draw of one maker in the weights for good. |
| Take nothing back | No state at all, but the weights then gather one draw in every round. |

A bucket that is too small is dropped, but its noise is opened alone, so that its chain goes on. No bucket is clipped, since the next round takes back the whole noise. One that is longer than honest phones and noise could be, by ten deviations of chance, is dropped.

**Steps and bits use no private figure.** The range allows for the largest maker's phones all agreeing on one layer. The cut's error is never taken back, so the bits are the fewest that keep it below `(1 - λ) σ`, the part of the noise that is not taken back either.

## What it costs

`experiments/holders_noise.py` runs the narrow study at ε = 8 for 300 rounds, with the product's draws, masks and step. Each maker's phones are added as floats, and masked once. The aim was 88% of the gain with the servers' noise.
Each figure is one run, in nats. No wider model was run.

| | 5,000 phones | 1,600, near the least goal |
|---|---|---|
| The servers' noise, without masks | 0.484, 0.484, 0.484 | 0.437 |
| Makers' noise, and the same step | Six runs from 0.438 to 0.439, and **0.399, 0.400, 0.401** | |
| The rate falls no faster than it rises, while a vote is within chance | 0.428, 0.429, on two of those three | 0.320, 0.325 |
| **In the first 12 steps it rises, while a vote is within chance** | **0.437, 0.438, 0.438, 0.439, 0.440: 90% to 91%** | **0.378, 0.378: 86%** |
| That, if each holder restarts in one round of a hundred | 0.435 | |
| That, with nothing taken back | 0.229 | |
| That at 8 bits, in place of the 14 that these small layers get | 0.158 | |

The three bad runs missed the aim, at 83%. In the two that I traced, the head ended its search at a third of its usual rate. That is what one early vote that falls by chance would do: the search rises as fast as it may for most of its length, so it never makes up a step.
The fix applies only with masks. A layer with no signal at all then ended about 36 times above its first rate, so it now [waits for one](bugs/noise-alone-raised-a-private-rate.md).

For four layers of 1,875,000 values, a holder spends 0.41 to 0.50 core-s on a round's noise, which is 11.3 MB. The rest of this table is computed, for a default period.

| Phones a round | 5,000 | 50,000 | 200,000 |
|---|---|---|---|
| Bits | 12 | 15 | 16, and the rule would want more |
| The share of an update's length that is left after paying for rounding | 98.7% | 96.7% | 87.7% |

## The checks

| Check | Result |
|---|---|
| The phone's account against `dp-accounting` 0.7.0, which composed each round's shift from the terms' own numbers, for three patterns of turns | Ours is higher by under 0.01%: 7.9998 against 7.9994. Its exact accountant gives 7.56. |
| The account against the exact shifts of 20,000 random schedules, with turns that share a place and layers on different chains | Never below them, and equal in the worst case |
| The integers that a phone masks, for four shapes, six scales and three grains | Never above L |
| 44 simulated storms, and 4 runs of `chaos --masked --private`, each with a rescue and a restore. Both work each step out again from the holders' secrets. | No violation |

## What I got wrong

- **The noise was taken back in another rotation.** Each round's terms gave new signs to the rotation, and the noise is added after it. So `-λ z_before` landed on other weights than `z_before` had, and doubled the noise where it should have cancelled it.
  Every test passed, since the checker made the same mistake. The narrow study gained 0.180 in place of 0.439. Under a budget the signs are now fixed. The prototype had modelled only the noise's size.
- **Only a holder's identity vouched for its noise.** Replace a lost holder in mid-round, restart the others, and they refused the noise, which lost that maker's acknowledged updates. The *life* in an offer is now a public key that signs too.
  That left a holder that restarts between its offer and its noise, [which now has witnesses](bugs/a-restarted-holders-noise-died-with-its-identity.md).
- **Witnesses first tagged only the mark,** which has 128 bits. That is enough in a plan, where one envelope of a colliding pair would have to be honest. But a rival holder makes both its own noise and a forged one, so about 2^64 hashes
  would have had honest holders vouch for a noise of zeros. A model that read the proof a second time found this, and the gap above.
- **A turn was a set of terms.** Step 1 is about one layer, and step 4 took it for the whole update. A model testing masks with a budget [opened four bodies for one turn](bugs/one-turn-opened-many-bodies.md).
- **The seat's key was taken for the holders' own pins,** which [dropped a new holder's phones](bugs/a-new-holders-noise-dropped-receipts.md).
- **Both checkers forgot the modulus.** One simulated storm failed in 11 of 62 runs, by 0.3 deviations on every weight, which looked like lost updates. One value of noise was 5.49 deviations out and had wrapped, as about one in 10^7 is meant to.
  That explained the error to three digits. The checkers now wrap too, within the same tolerance, and refuse a wrap below 4.5 deviations.
- **I first counted the floors once for a period.** An operator can put each turn on a chain of its own.
