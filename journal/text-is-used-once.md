# Under masks without a budget, text is used once

## The problem

Eleven phones take a turn. The operator reverts, and ten take another with the same messages. The difference of the two sums had a cosine of 1.0 with the eleventh's update.
The manual told apps not to train twice on a text, while its own Android job handed over every message each time. An app could not have kept the rule well: it does not know which few windows the library drew.

## The design

Marks [have since grown to 24 tokens](bugs/used-marks-cut-words-out-of-new-text.md).

The phone notes *marks* of what it has trained on or scored, before the body exists. A mark is 48 bits of a hash of eight tokens in a row. For a text's first seven tokens it is of the name and the tokens so far.
Later turns test the mark that ends at every token, and leave out whatever is under a known one. With nothing left, the phone sends nothing, since zeros would count as another phone's cover.

- One file serves all models, or `init --from` would ask again under another name.
- A retry under the same terms and name may use the same text, since holders open only one such body for each slot.
- Scores are included: two means over the same held-out text, less one phone, give that phone's loss.
- If the file is damaged, all text that the next turn is given counts as used. Refusing for good would be as safe, and would lose the phone.
- Batches that an app cut cannot be trimmed. One is left out if over a quarter of it is used. With "any", a signature in every batch would silence the phone.
  My first version counted padding as text, and a model testing it found that a padded app sent once and never again. Runs of one token now count on neither side.

| What to note | Verdict |
|---|---|
| Whole texts that were handed over | A turn reads about 512 tokens, so nearly all text would be lost unread. |
| Names and positions | A renamed text, or one that lost its start, is new again. |
| A mark at every token | Whoever reads the file and knows seven tokens tries the vocabulary for the eighth, and so on through a deleted message. |
| **A mark at every eighth token, and at a stretch's last four** | Chosen. Going on from a known phrase takes a guess of eight tokens, except at a stretch's end. The last four are for a text that grows, whose end changes. |
| A sketch of the update, which would need no sight of the text | The operator changes the model a little, and the update with it. |

In the test of growing texts, no token is used twice, and over 90% are used once. The rest lie under a mark that reaches back past the start of a window.

## What only noise can close

A sum without noise is an exact function of its texts, and the operator chooses the function.

- A crafted model can send different texts to different weights, so that one sum shows each. No rule about repeats touches that.
- If the other phones' texts can be guessed, or are much like their last ones, their part can be estimated and taken off. A phone with only a few new tokens is thin cover.
- The same words under another tokenizer are other tokens. The library never sees the words.
- A text under eight tokens is new again under another name. An edit frees up to eight tokens, and a lost folder all of them. Past 131,072 marks the oldest turns are forgotten.
- The Python client cannot see the text of an app that gives `submit` its own deltas. That app must call `unused`.

Rounds with a budget note nothing, and may use any text: their noise already pays for repeats.

## Cost

A fleet with fixed text runs out of it, and of scores sooner, since a tenth is held out and a turn scores as much as it trains on. A phrase of eight tokens that a person repeats is trained on once.
Python notes text as it cuts it, under a lock, so a turn that then fails has still used it. The effect on learning, and the time, were not measured.
