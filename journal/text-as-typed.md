# Text as it was typed, and words that the vocabulary lacks

A model that tried other teams' bug reports on release 0.4.0 found that `Text` and `score` assumed English in a byte-level vocabulary.
The options below were reasoned, unless they have figures.

## What an unknown word costs

A word-level model scored top-1 99.97% and a loss of 0.25 on text of which it could suggest no word, against 49.6% and 0.79 on text that it knew.
It foresaw `<unk>` after `<unk>`. That such a token is never a hit, and takes no place among the three suggestions, is plain. The loss is not.

| Option | Why it lost |
|---|---|
| Leave unknown tokens out | A maker with nothing else is scored on its punctuation. |
| Its own loss, plus a blind guess (adjusted perplexity) | A version that only learns to expect `<unk>` is "better". |
| A flat cost | A version that learns to expect `<unk>` is "worse", since known tokens lose that mass. With half the text unknown, that is up to 0.35 nats, and the watch warns at 0.02. |
| A flat cost, and `<unk>` out of the softmax | Right between versions, but text with no unknown word no longer has the loss that transformers gives. |
| The same, only for text with an unknown word | One such word would lower the loss of all the others. |
| **A flat cost, and up to a nat of that mass given back for each unknown word** | Chosen. |

A model that gives `<unk>` the chance p takes -ln(1-p) from each known token. If p is true, that is -(1-p) ln(1-p) <= p a token, so at most one nat for each unknown word.
Such a model gets all of it back, which is the fourth row. Text with no unknown word gets nothing back, which is transformers' loss. The flat cost is a nat above a blind guess, so no word gains by being unknown.
The first example now scores top-1 0 and a loss of 8.3.

Masking `unk_token_id` was our first plan, and it misses four cases:

- A tokenizer may have an unknown token and not declare it, or share it with the start of text. GPT-2's declares its end of text, and never needs it. So we ask what it gives for two letters that no vocabulary has.
- SentencePiece writes an unknown word as a lone space and `<unk>`. The spaces alone would score 50%.
- A BPE with no unknown token drops the letters, and leaves a run of spaces. Dropped words are counted in the text, and added as misses.
- A byte-level BPE that was trained without the whole alphabet drops some bytes of a letter.

A text with unknown words has a new mark in `evaluate`, so that its scores are not compared with those of 0.4.0.

## Mending without respelling

NFC was there for files that a program had decomposed. It also splits U+09DF in Bengali and U+095B in Hindi, reorders Arabic marks, and replaces CJK compatibility letters. Half of a Bengali sample became `<unk>`.

| Option | Why it lost |
|---|---|
| No normalising | A decomposed file gives other tokens than the clean one. |
| Compose, and never split or reorder | Vietnamese keyboards type tones as marks. |
| Compose a word if that gives fewer tokens | The same, with any byte-level vocabulary. |
| Compose only a file that is wholly NFD | One typed Bengali letter keeps a decomposed `café` broken. |
| For each script that is wholly NFD in the file | Built first. It left one pasted line decomposed, which release 0.4.0 had mended. |
| **For each script that is wholly NFD in a line, unless the file has a word in it that is neither NFC nor NFD, or the vocabulary prefers the word as it stands** | Chosen. |

Marathi with र and a separate dot is wholly NFD as typed, so that dot is never joined. A short line that happens to be NFD is still ambiguous, and is composed. No-break spaces and spaces at a line's end are typed too, and stay.
`strip()` also took the ideographic space that opens a Japanese paragraph. And for some model types `AutoTokenizer` rebuilds a team's own tokenizer as the stock one, so `evaluate` now loads the class that was saved.

## A tenth of short messages

The split never holds out a file's first ten tokens, because they decide it. Of 3,000 messages in files of their own, none was held out.
The hash for long files had to stay, or an upgraded app would score what it had trained on. So some files of up to 128 tokens are held out whole, with a chance of 10/length of a tenth.

| The lot is drawn from | Why it lost |
|---|---|
| The whole message | A file that grows draws again. |
| Its first token | Every phone would hold out, and never learn, all messages that begin with "I". |
| The path | An app's folder moves. |
| The name | With `1/body.txt` and `2/body.txt`, all or none. |
| **The name and the first token** | Chosen. 2,107 of 20,908 tokens are held out. A short file that is renamed or cut at its front draws again. |

Hashing characters would make the split independent of a sampling tokenizer, but it changes the split too. Sampling is switched off in a copy, and a tokenizer that still gives two answers is refused.
