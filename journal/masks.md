# Masks: the formats, the key holder, and what they cost

Makers must trust whoever runs the servers with every update. With masks, a phone is online once, and no server can read what it sends. This entry covers
`masks/`, and `layerfold holder` with its client. The construction has had no outside review. Three entries go further: [one plan](masks-one-plan.md), [the arithmetic](masks-arithmetic.md) and [the steps](masks-steps.md).

## The design

1. A round's **terms** are alike for all phones. They name the cluster, model, version, recipe, clips, weights, steps and scales, and hold each holder's signed offer of a key.
2. A phone clips, scales and rotates each layer, and sends the top 8 to 16 bits of `a·s + e + x`, under a fresh ring-LWE key `s`.
3. It splits each key 5-of-9, seals a box for each holder, and signs the **envelope** with a key that its maker vouches for.
4. Aggregators check the envelope, and add codes into *cells*, by maker and layer.
5. The receipts fix a **plan** of buckets, each of one maker's cells. Holders vote for one plan, and then release the sum of their shares for each bucket.

A prototype chose this over DAP with norm proofs (60 MB a phone), Flower's SecAgg+ (60 MB, and online four times) and one AES seed for the phone's own maker (one lost server loses its updates).
It also set the lattice: degree 1,024, modulus 8,380,417, and Gaussians of 4.5 and 6.4, for which it got 2^169 from the lattice estimator. I kept those, and did not run the estimator again.

## Who learns what

Take an operator who lies, up to four of nine holders, and all makers but the phone's own. Of that phone's layer they learn its part in one sum of at least ten phones of its maker, in which none has over a third of the weight.

| The operator tries to | What stops it |
|---|---|
| Read the codes | Ring-LWE. Cutting a ciphertext is a public step, and four shares say nothing of a key. |
| Invent the other nine phones | Each holder checks every voucher against makers' keys that it pins itself. |
| Swap the others' boxes for its own | The signed head has each box's hash. |
| Have its own phone send the victim's boxes | A box is bound to the terms, the voucher and its position. |
| Give the others a dead model, no weight or a rate of zero | Holders add only phones that signed one set of terms. The prototype left the recipe out of them. |
| Offer its own keys, or old ones that have leaked | The app pins the holders, and allows at most two offers that are over a week old. |
| Open two sums that differ by one phone | [One plan](masks-one-plan.md). |

These are not stopped:

- **The operator with the phone's own maker, or with nine real phones of that maker.** Buying them is enough, unless `least_phones` is raised.
- Asking the same phones again under new terms, less one. An app must not train twice on one text.
- One crafted model for all, which draws single texts out of a sum. Only a budget helps.
- A hostile phone spoils its bucket, and can make its maker's next step three times too coarse. No maker's total is longer than honest phones' could be.
- Holders see every maker's phone names and counts, and every phone sees every maker's steps.
- Three lying holders can outvote the figures of a bucket, though not its key. Four can have a bucket dropped while two others are down.
- The Python around the C makes no promise about timing.

## The envelope: from 112 kB to 29

It must be stored before a receipt, kept until the publish, and sent to holders. The sizes are for four layers and nine holders. The first and last were measured.

| Change | Alone | With those above |
|---|---|---|
| The prototype: nine shares of each value, in 24 bits | 112 kB | |
| Four shares are random anyway, so those holders get a 32-byte seed | 63 | 63 |
| A sum of 256 keys fits in 10 bits, so six values share one word of a 61-bit field | 52 | **29.5** |

One large field also holds the figures whole, so log norms and scores need no second scheme. Two ideas lost. A uniform key that follows from five seeds needs four full shares of 23 bits, or 47 kB. A seed for each set
of five holders needs only about 10 kB, but each holder would expand 70 of them for every layer, and that number explodes with the committee.

## Choices that the prototype did not face

- **A voucher is not the phone's token.** I meant to add `cnf` to the token. But every holder reads it, holders are the maker's rivals, and a token is all that it takes to check in and upload as that phone. So `cnf` is in a second token with its own audience.
- **A voucher expires by the median of the offers' dates.** By a server's clock it could be good at the receipt and bad when a restarted holder hears it again.
- **Scores have buckets of their own.** Beside one layer's key, a bucket might hold one phone's score. Beside every layer's, two layers' buckets could differ by one phone.
- **A wrong share is found by opening.** A liar can move the key by 1, which is still small and may have more backers than the truth. But a wrong key gives garbage in the first 16,384 values. So five right shares are enough, whatever the other four are.
- **A bucket is dropped only once seven holders with keys have answered, or all.** Otherwise four wiped holders and two slow ones would lose it.
- **A holder's certificate can only serve.** With a cluster certificate it could change the ledger, and ask other holders for votes.
- **Makers' noise** is an envelope that the maker's holder signs. With a budget in the terms, no holder adds up a bucket without it. [Its own entry](holders-noise.md) has the rest.

## Several models

Models share holders, makers, round numbers and phones. The terms name the model and its scope, and every envelope, box, vote and plan is bound to the terms' hash. So an upload that is called another model's opens no box,
and a vote for it opens nothing (`tests/holder/test_models.py`). The name itself guards nothing, since the operator writes it. What had to change was the sharing of a holder, all found by reading:

| One model could | Now |
|---|---|
| Queue 256 releases ahead of another's close | Rounds take turns at the shares' thread. |
| Keep every place for requests | A round keeps at most half. |
| Be paused or deleted in mid-round, and keep its shares while a larger model was refused memory for ever | Shares that nobody has used for a minute go first. They are only a cache. |

Each model's aggregator keeps its own links, and so its own queue of envelopes. An idle link has no timer.

## What it costs

`python -m benchmarks.masks parts`, in turns with the prototype. Each range is of three medians, on one core of an AMD EPYC whose load average was over 50. A phone has four layers of 1,875,000 values, at 8 bits.

| ms | Prototype | Now |
|---|---|---|
| A phone | 408 to 473 | 81 to 113 |
| An aggregator's checks | none | 0.29 to 0.48 |
| Its fold, where an int4 update takes 1.3 | 0.56 to 0.61 | 0.47 to 0.59 |
| One holder, for a phone | 0.23 to 0.33 | **0.31 to 0.38** |
| Opening a bucket | 26 to 34 | 2.2 to 2.8 |

`python -m benchmarks.masks round` uses nine real holders with TLS, and checks every bucket's key. All of them shared one core, so only core-seconds mean anything.

| Core-seconds | 5,000 phones, three runs | 200,000, one run |
|---|---|---|
| Holders, as phones come | 15.5 to 19.0, and 12.1 on a quieter machine | 601 |
| Sending to them | 0.9 to 1.1 | 37 |
| The plan | 0.06 | 4.1 |
| Votes | 0.13 | 0.14 |
| Shares, at each holder that is asked | 0.11 to 0.14 | 7.6 |
| The largest holder, MB | 106 | 809 |

After that large run, holders came to file rows by slot as they hear them, and a plan to keep its buckets in columns. In one process at 200,000 phones, a holder's part of the close went from 4.5 to 8.1 s
to 2.9 to 4.1, and the plan from 1.9 to 4.4 s to 1.7 to 2.1. It takes about 200 MB more.

With the checks, the fold and 1.5 for opening, a round of 5,000 spends 22 to 28 core-seconds here, and is spared today's fold of 6.7. The larger bodies' TLS and storage are not in that.

**My wrong guess** was that the lattice would be the cost. It is signatures. Of a holder's 0.3 ms, two Ed25519 checks take 155 µs and HPKE 53. PyJWT took 56 more, of which caching its header and key spared 24. So a holder is slower than the prototype's, which had no real token.

| To check fewer signatures | Gain | Verdict |
|---|---|---|
| **Only six holders hear envelopes ahead.** The others are sent what they need, when one fails or a bucket stays shut. | A third: 25.9 to 12.1 core-s in one run each, of which the rest was the machine's load | Kept. If two of the six fail in a close, feeding a spare takes about 2 s, or 70 s at 200,000 phones (computed). |
| Check only each bucket's ten heaviest phones | About half (computed) | Unsafe as it stands. With a head that nobody checks, the operator gives one honest holder the victim's box and another its own, and four colluders subtract. A MAC of the head in each box would mend that. It is worth 2% of a round, and I left it for after a review. |
| ECDSA on P-256 | 56 µs against 77 | Makers' keys are Ed25519. |

## The written format

[The reference](../docs/reference/masked-body.md) was checked by a third writer of bodies, in NumPy, that follows the page and calls none of the product's code. Its author had read that code, so the check shows that the page is right, and less that it is enough.
With one, four and nine holders, at 8, 13 and 16 bits, with scales and with a budget, its integers were within 1 of the product's, and its buckets opened. It did not try slots -2 to -4.
