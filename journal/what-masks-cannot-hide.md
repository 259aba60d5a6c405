# What masks cannot hide without noise

[Terms of format 2](masks-one-length.md) take away every way that we know to make a phone *quiet*. They cannot make a phone *unpredictable*. An opened sum is nearly exact, so whoever can predict all of its parts but one has that one.
This entry has the leaks that are left, what was tried against each, and why the manual states them as limits of rounds without a budget.

## Two layers that differ by one phone

The operator builds a model whose blocks get one gradient. Ten phones train three blocks, an eleventh reaches only two, and one block's sum less another's is the eleventh's update, at a cosine of 1.0.

[`experiments/overlapping_buckets.py`](experiments/overlapping_buckets.py) counts the honest layers that two rules would drop. The phones are the simulator's, on 24 layers, with no steering.

| Phones a round | Today | A bucket for each set of layers | No two crowds differ by under ten |
|---|---|---|---|
| 1,000 | 7.9% | 95.5% | 9.3% |
| 5,000 | 0.9% | 88.6% | 0.9% |
| 50,000 | 0.0% | 62.4% | 0.0% |

- **A bucket for each set of layers** is sound: any two sums then have the same phones or none in common. It drops most acknowledged updates. It could work only if servers chose each phone's layers, and phones choose them by their own gradients and means.
- **The rule on pairs** is cheap in large rounds, and stops that very case. It closes nothing. Put ten phones on layers 0 and 2, ten on 1 and 2, and the target on 2 alone. Any two crowds then differ by eleven or more, and the third sum less the other two is the target. Prices let the operator arrange that. In a small round, where most phones train the same layers, the rule would also drop honest layers for one phone's short reach. We left it out.
- **Phones could refuse deltas that are alike across layers.** A permutation between the blocks defeats that, and the operator knows its own permutation. This was not built.

Even the first rule would not help against the same operator, because of the next leak.

## A crafted model or kit

A model can give one known gradient unless the text has some trigger. Every phone signs the same terms and sends its full length. The operator subtracts the known parts, and has the rest.
A phone sees only its own gradient, so it cannot tell whether the others' are predictable, and a holder sees no gradient at all. So no rule for phones or holders separates this from an honest round.
Noise that the operator does not know does, and that is [a budget](holders-noise.md).

Leaving out a layer of zeros has a price of the same kind. A crafted model can make a layer's gradient zero unless the text has a trigger, and the envelope's list of layers then shows that bit. Gradient importance already showed it, by the choice of layers.
Sending the zeros instead would let nine such phones count as cover for a whole update.

## Two sums of norms

A layer's bucket gives two sums of its phones' norms, which are two equations. An operator with eight of its ten phones solves them for the two other norms, though not for whose they are, and learns nothing of their directions.
Scores had the same leak, and [no longer do](bugs/eight-phones-bared-two-losses.md). Norms keep it, since the clip could not rise from a low start without the sum that is taken before the clip.

## Which scores a phone has

Holders must know which phones have a score, or one phone's could be opened among nine blanks. The operator may have a holder on its side, so it knows too. Padding all reports to one length hides this only from the network, and [phones now do that](what-a-server-sees-of-a-turn.md).

## Old apps

An app of 0.6.0 shows whether it had held-out text. We looked for a way to keep it out that lets 0.7.0 in, by comparing the two releases' source.

- **By its check-in.** Both send the same fields, but for `homes`, which most check-ins of 0.7.0 leave out too. Neither names its release.
- **By terms that only it refuses.** Both accept the same terms. The one new field, `pads`, is ignored by the old app.
- **By its unpadded body.** The server has then seen it. And an old app's fullest report has the padded length, so refusing the others would publish the very fact in the list of receipts.

An app of 0.1.0 has the check-in of 0.2.0 to 0.4.0, which keep a private round's rules. So only makers, who know their apps' releases, can keep either out.

## Fewer than ten reports of one kind

A model that checked a record of clients' requests found 60 scores on the curve of a maker with 69 counted phones. The first 60 had compared two versions, and the other nine were too few for a bucket.

- **One sum of all 69 base scores** was the first design. The operator compares the base with a version whose loss it knows, subtracts, and has the nine's sum, or one phone's. That leak is why kinds are apart.
- **Ask every phone to compare** in such a round. Each then downloads two more versions. [This is now done](bugs/a-masked-comparison-left-scores-out.md) for a maker whose other phones might not fill a bucket.
- **Spare a maker's first ten phones** from comparing. A maker with 20 to 29 would then lose its vote, which matters more than nine scores on a curve.

That leaves kinds that the servers did not ask for: phones with no whole word to score, phones that could not finish a comparison, and a maker with far more or fewer phones than lately.

- **Pool the rare kind with a common one,** with zeros for the parts that it lacks. That is the first design again: the parts that only the common kind has give that kind's sum, and the rest is the few.
- **Pool only the part that all have, and drop the others.** Nine phones' base scores would cost sixty phones' comparison. A phone also commits to all its parts together, so one part cannot be checked alone.
- **Carry the reports over to the next round.** They score another version, under other terms and keys. Their sum with the next round's would be the mean of neither version.

So those stay out. The point states how many phones it has, and the updates are applied.

## What holders learn

A holder sees each phone's name, layers, kinds of scores and number of examples. It needs the first three to tell that a bucket has ten different phones that really sent that slot: with less, the operator could fill a bucket with one phone's blanks.
A name need only be the same in the token and the voucher, so a maker can use one that means nothing to a rival. The number of examples could leave the head, but any holder may be on the operator's side, which has it from the receipt. We left it.
