# A kit can signal by time

## The problem

[Failures are hidden](bugs/a-private-turn-could-fail-by-its-text.md), but the operator writes the kit, and sees when the upload comes. A graph whose work grows with a token would spell that token in seconds.
This is reasoned, and was not run. Nothing below was built or measured.

## Options

| | Verdict |
|---|---|
| Upload at a time that is fixed before the text is read | It hides every run that ends in time. One that does not must be stopped, and ONNX Runtime stops only between a graph's nodes, so one long node still shows. It also keeps the app awake for the whole allowance. |
| Take the allowance from a rehearsal on made-up text | Twice the battery. An honest phone that is throttled after the rehearsal then sends zeros. |
| Round the time up to a power of two | A few bits a turn are left, and no budget pays for them. |
| Train in another process, and kill it at the fixed time | This would close it, and crashes too. An iOS app cannot start a process. |
| Have each maker sign the kits that its phones take | The operator could then craft only the weights. It needs a new key in every app, and makers who check kits. |

## Where it stands

It is open, and the manual lists it among what a budget does not protect. A phone now pays for a turn before it reads, so under masks `max_epsilon` bounds how many sets of terms can ask.
