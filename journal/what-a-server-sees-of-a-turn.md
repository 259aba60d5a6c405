# What a server sees of a turn

**The problem.** A private round promises that nothing a phone visibly does depends on its text. Earlier fixes hid each failure as it was found: in training, in scoring, in a comparison.
Then a model testing masked rounds gave twelve phones a tokenizer with no token for unknown words. The five that had typed "divorce" were exactly the five that sent nothing.
The text was tokenized *before* the part that hides failures, and the manual told both kinds of app to do it there. So we listed what a server can observe, and made one test of the whole list.

## The list

`tests/client/observer.py` stands between a phone and its server. It keeps every request's method, path, headers and length, the check-in's whole body, and all of an upload that is in the clear. It counts repeats.
`test_unseen_text.py`, in `tests/client/` and `tests/phone/`, requires the same record for each of 14 texts in Python, 14 in C and 9 in Java.

| A server can observe | How the text reached it | Now, in a private round | Now, under masks without a budget |
|---|---|---|---|
| Whether the phone checks in | `text_files` raised for a missing folder or a dead link. `Text` raised for a word or an encoding. An Android app tokenized before `turn`. A NULL list of texts was refused before the check-in. | Always | Always |
| Whether it uploads | The same failures after an invitation. Also a tokenizer's panic, which is no `Exception`, and a `dropped_per_token` of 0/0. | Always | Only if it could train on some new text |
| The models that it offers | The manual said to offer those that the phone has text for. | The manual says to go by the keyboard's settings. | The same |
| Its profile | The manual measured "the largest batch". | The manual measures a window of zeros. | The same |
| The files that it fetches | A scorer that failed ended a masked comparison after one of its two downloads. | The same files | The same files, if it uploads |
| The upload's length | A masked report has 0 to 4 parts. | One length | One length for the same layers |
| `examples` | A masked phone gave its number of batches. | 1 | The recipe's steps |
| The layers | Gradient importance | The invitation's | **Shown**, since phones are meant to choose by importance |
| Which scores it has | The envelope names the report's slot. | One slot for all | **Shown** to the operator and the holders |
| The next check-in's report | A kit that failed on a token gave `runtime`. | `finished` | `finished` |
| Retries and cancellations | Nothing new. A failure on the text is not retried. | The same | A lack of memory or disk is still retried. |
| When it uploads | A kit, or a huge text | [Rounded up](a-kit-can-signal-by-time.md). Python reads at most 2 MB. | Shown |

## Where the text is read

| Option | Verdict |
|---|---|
| Refuse at `init` a tokenizer that can raise | It closes one trigger. A dead link, a locked database and a file in cp1252 remain, and the app brings its own tokenizer. |
| Tell apps to catch their own errors | Every app must get it right, and the programs in the released manuals would stay wrong. |
| `train_and_submit` takes a function that makes the `Text` | Sound, but those programs would again stay wrong. |
| **`Text` reads nothing until it is used** | Chosen. Those programs are mended without a change. The price: in a plain round, a bad file now raises after the invitation, and not before. |
| **The library calls the app's reader** | Chosen for C and Java, where the tokenizer is the app's. An app must move its loop into the reader. The JNI copies moved in with it, so a lack of memory for a huge text is hidden too. |

A failure used to cost the whole text. That hides it in a private round, but the phone then sends zeros for as long as it keeps the word. Under masks alone it would still be silent.
So Python leaves out only the word or the file, and both clients only the batch that has a token which the model lacks. Python does that last step only under masks without a budget.

Reading inside the turn made its time count. A phone with very much text could miss the deadline, which is as visible as a failure. So in a private round Python reads the newest megabyte or two. The library cannot bound an app's reader, and its manual says so.

## What masks alone still show

**A phone that cannot train sends nothing.** Zeros would count as one of a bucket's ten and hide nobody. All such phones look alike, whatever the cause.

**The operator still reads which scores a phone has.** Padding hides that from the network, but the envelope names its slots, since holders must count real reports. We looked for a way to hide the slot too. None of these was built:

| Option | Why not |
|---|---|
| Every phone sends the fullest report, with a count of 0 for what it lacks | Blanks would count as cover, and one phone's score could be opened among nine of them. |
| The same, but holders first open the count, and the scores only if it is ten | One phone on the operator's side claims a count of nine. Today that takes nine phones. A proof of range would mend it, and is new cryptography. |
| A phone with no held-out text scores some other new text | That text may have been trained on before masks were turned on, so scores would flatter. A text with no whole words would need made-up scores of words. |
| A phone sends nothing unless it has held-out text too | The same bit moves to whether it uploads, and most short texts are lost. |
| A phone withholds its scores at random | Having none is then deniable. Having some is not, and the verdicts lose phones. |

Each of the first three would weaken a promise to hide one bit. A budget hides it at no such cost.

### A second attempt: blanks that are noise

The first two options fail because a blank is known to be zero. So let a phone without a score send the fullest report, with a count of 0 and noise of mean zero for each score. The mean stays unbiased, holders need no count, and the body's format stays as it is. A blank hides a neighbour as well as a real score does, if its noise is as wide as real scores are spread.

[`experiments/blank_reports.py`](experiments/blank_reports.py) draws 20,000 sums of 60 reports, half of them blank. The last column is the error of the best guess at one real score among nine blanks, over that of a guess with no sum at all. Nine real phones give 0.95.

| Scores' spread | Blanks' noise | A verdict's margin, over today's | The guess's error |
|---|---|---|---|
| 1.0, as of losses | 1.0 | 1.43 | 0.95 |
| 0.3, as of two versions far apart | 0.3 | 1.45 | 0.95 |
| 0.02, as of two that are close | 0.3 | **15.7** | 1.00 |
| 0.3 | 0.02 | 1.00 | **0.20** |

It works for a version's own scores, and fails for comparisons. Their spread depends on the two versions, which the operator chooses, and a phone with no text cannot measure it. Wide noise makes close verdicts useless, and noise that the operator sets can bare one phone. Hiding only the first kind would leave the bit for every phone that is asked to compare, and the operator can ask them all. So it was not built.

### What a fix needs

A holder must refuse a sum with fewer than ten real scores, without learning whose are real. It must therefore add up hidden counts and know that each is 0 or 1. Shares of a count do not show that: one phone of the operator's could claim nine. With five of nine shares opening a value, the test `b(b - 1) = 0` has degree eight, so it would take all nine holders and no liar. That leaves a proof by the phone, in a new format of the envelope.
A fix is thus possible, but not in this format. We later [took the third option of the first table](bugs/the-operator-read-which-scores-a-phone-had.md) instead.

## Padding and older programs

A padded body has more zeros before its codes, as many as the round's fullest report would add. With nine holders that is at most 1,492 bytes, or 2,052 in a round with a comparison.
Servers of 0.6.0 refuse such a body, and an app may ship before its cluster is upgraded. So phones pad only if the terms say `pads`. Servers take both lengths, so apps of 0.6.0 take part as before.
A new format of the terms would have been simpler, but those apps refuse any format but 2.
