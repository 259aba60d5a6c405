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
| The layers | Gradient importance | The invitation's | **Shown**, as the brief asks for importance |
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

Each of the first three would weaken a promise to hide one bit. A budget hides it at no such cost, so the manual states it as a limit of masks alone.

## Padding and older programs

A padded body has more zeros before its codes, as many as the round's fullest report would add. With nine holders that is at most 1,492 bytes, or 2,052 in a round with a comparison.
Servers of 0.6.0 refuse such a body, and an app may ship before its cluster is upgraded. So phones pad only if the terms say `pads`. Servers take both lengths, so apps of 0.6.0 take part as before.
A new format of the terms would have been simpler, but those apps refuse any format but 2.
