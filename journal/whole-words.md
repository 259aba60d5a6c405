# Scoring whole words

A keyboard team judges by the words in its strip. Our scores counted tokens, and a model in the role of a first user found them 3 to 8 points above whole-word top-3.

## What counts

The strip takes the likeliest tokens that begin a word, and finishes each with the likeliest tokens. A word is a hit if the strip spells all of it, and then stops.
That needs no more than the forward pass that scores tokens: a word is spelled exactly if each of its later tokens is the likeliest after the true ones.
A beam search is closer to some keyboards, but costs a pass for each candidate. It was not built.

The first user's script knew words by `[A-Za-z]`. `client/training_words.py` asks the tokenizer what each token adds to a text, and takes letters and marks of any script.
A byte of a letter decodes like a byte of a quotation mark, so a word's end is checked by decoding the word. On distilgpt2 and 48 windows of 128 tokens:

| Text | The script, top-1 and top-3 | Ours | Tokens, top-3 |
|---|---|---|---|
| Overheard talk | 24.0%, 38.8% | 24.2%, 38.9% | 49.6% |
| Tweets | 18.1%, 30.0% | 18.2%, 30.0% | 29.6% |
| Film reviews | 24.2%, 38.3% | 24.3%, 38.5% | 39.3% |
| German | 5.2%, 9.3% | 5.3%, 9.4% | 34.2% |

The script leaves out each window's last eight tokens. We expected words always to read below tokens. On tweets they do not, since addresses and names are many tokens and no words. On German, tokens flatter the model by 25 points.
The table of pieces takes 0.4 s to make, once for a tokenizer.

No figure is better than a wrong one for scripts without spaces, and for tokenizers that mark where words end. A line's first word has no space before it, and is not counted. A word that the vocabulary lacks is a miss.

## A model of letters

Where every word begins with a lone space, one place for each first token leaves one word in the strip. A search for the three likeliest words needs a pass for each prefix, which no phone can afford.
So such a token may win all three places, and each later step shares the places that it has by highest averages: a token's second claim counts some nats less than its first. That needs only the chances along the true word.
`journal/experiments/letter_strips.py` trains a small recurrent model on this journal, and scores 790 words, in one run:

| Strip | Word 1 | Word 3 |
|---|---|---|
| An exact search | 11.1% | 18.7% |
| One place for the space | 10.4% | 10.4% |
| Claims 0.5 nats apart | 10.4% | 16.6% |
| 1 nat | 10.4% | 18.0% |
| **2 nats** | 10.4% | 18.2% |
| 3 nats | 10.4% | 18.4% |
| 99 nats | 10.4% | 18.2% |

The last four differ by three words. The last would never show "the", "that" and "this" together. First tokens with letters keep one place each, so other models' figures stay.

## Beside phones that send none

| Option | Why it lost |
|---|---|
| Five numbers in `score` | A server of 0.4.0 ignores the whole value. |
| Missing words count as zeros | The curve would show the share of new apps. |
| **A key of their own, and figures with their own count, which needs Q too** | Chosen. |

A median or an overall mean has words only if every maker in it has, so that all of its figures are of the same makers.
A sealed report keeps its 20-byte entries, and the words are further ones, so a round that is open in an upgrade needs no migration. A private one that is already sealed [gets no scores](bugs/an-upgrade-noised-scores-twice.md).

## Under privacy

A phone's row must keep norm 1, so new columns take weight from old ones. The loss decides verdicts and warnings, and keeps all of its own.

| Column | Share of the squared norm before | Now |
|---|---|---|
| Count, loss, its square | 0.16, 0.56, 0.12 | The same |
| Top-1 and top-3 of tokens | 0.08 each | 0.04 each |
| Top-1 and top-3 of words | | 0.04 each |
| Has a score, and no words | | 0.08 |

The shares add up to 1.08. The last column counts absence, and so is 0 whenever the words' columns are not: no row passes 1. A count of presence would have had to share the 0.08 with them.
The words' count is the difference of two noised counts, with 1.7 times the noise. Tokens' accuracies have 1.4 times the noise that they had, even where no phone sends words.

The audit's `budgets` drill, now with words, put one phone's cost at 135% of what a turn pays, within its limit of 150%. That looked like a leak, and is the drill's estimator: it takes a point's count for Gaussian, and a count is cut at the true number of phones.
On 20 sets of drawn points with the drill's noise, it reads 131% +/- 17 for the old rows and 132% +/- 19 for the new. With half the noise, both read 88%. The norm itself is tested directly.
