# A kit can signal by time

## The problem

[Failures are hidden](bugs/a-private-turn-could-fail-by-its-text.md), but the operator writes the kit, and sees when the upload comes. A graph whose work grows with a token would spell that token in seconds.

[Such a kit](../tests/known_issues/run_kit_timing.py) was run on a crowded machine. These are the seconds from the kit's download to the upload, as a front end saw them:

| The token | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 1.6 | 3.1 | 3.5 | 5.8 | 5.9 | 6.6 | 7.4 | 8.6 | 8.6 | 13.8 | 15.2 |
| Rounded up | 2.1 | 2.0 | 8.1 | 8.1 | 8.1 | 8.1 | 16.1 | 16.1 | 16.1 | 16.1 | 16.1 |

Only the rounding was built. The other verdicts are reasoned.

## Options

| | Verdict |
|---|---|
| Upload at a time that is fixed before the text is read | It hides every run that ends in time. One that does not must be stopped, and ONNX Runtime stops only between a graph's nodes, so one long node still shows. It also keeps the app awake for the whole allowance. |
| Take the allowance from a rehearsal on made-up text | Twice the battery. An honest phone that is throttled after the rehearsal then sends zeros. |
| Round the time up to a power of two | Chosen. A few bits a turn are left, and no budget pays for them. |
| Allow only graphs whose shapes are fixed | It would stop this kit. But subnormal numbers, slow paths of `Sin` and early failures also depend on values. |
| Train in another process, and kill it at the fixed time | This would close it, and crashes too. An iOS app cannot start a process. |
| Have each maker sign the kits that its phones take | The operator could then craft only the weights. It needs a new key in every app, and makers who check kits. |

## Where it stands

The library and `train_and_submit` wait until 1, 2, 4 or more seconds have passed since they began to read. Four more steps lie just before the deadline. A round of ten minutes then shows one of 14 times or no upload, which is under 4 bits. That is enough to ask whether a word was typed, so the signal is narrower and not closed. Whether a phone had any text can still show, if training takes it over a second. A job that the system stops shows more, by whether it must train again.

It costs a private turn up to twice its time, spent idle, so it can miss a round that fills early. The first version had no steps near the deadline, and a model testing it saw a phone that was ready after 17 s of 23 sleep until 32. It also read that a kill in the wait was reported as one in the upload, so the wait is now part of the reading. The tests are the last three of `tests/phone/test_private_turns.py`. The manual lists what remains among what a budget does not protect. A phone now pays for a turn before it reads, so under masks `max_epsilon` bounds how many sets of terms can ask.
