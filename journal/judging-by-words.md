# Judging a version by words

A model that tried 0.6.0 as a new user was told "better for 3 of 3 makers", while Word 1 had moved by 0.2 to 0.3 points, within margins of 2 to 3. `promote` also shipped a trial that nobody had compared, without a question. This was decided by reasoning, and nothing was measured.

| Option | Verdict |
|---|---|
| A flag on `compare`, `promote` and `release` | One forgotten flag ships by the wrong test. |
| A setting, by which every stored result is judged again | Verdicts that makers have seen would change. The list of harms across models keeps only what was harm when it was filed. |
| **A setting, which each comparison copies when it is asked for** | Verdicts stay as they were given. `promote` wants a win by today's test, and also reads old figures for harm by that test. |

The copy is of the newest settings, and not of the round's. Otherwise a comparison that joined the open round would go by the test that the operator had just left.

The default stays the loss. In that user's run its verdict was clear where the words' margins were ten times their change, so most small clusters would never get a verdict by words.
Old apps and unspaced scripts send no word scores. Such a maker has no vote, and its loss still counts as a warning, since silence is not safety.
