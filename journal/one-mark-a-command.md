# One mark a command

**The problem.** A command must never act after a later one about the same thing. Eleven scripts broke that, with a proxy that held one request, or with a slow answer to a question. Each request was safe by itself: it named a mark, and landed only while the mark stood. But a *command* took a new mark whenever it liked: after its question, after each `stale`, for each model, for each step, and after a lost answer.

**The decision.**

- A mark is a moment, namely the ledger's revision, and no longer the revision of one model's last change. So one mark serves every model, and a command takes it in its first request. That answer also has the model's id.
- A `stale` answer carries the next mark, up to which the server has seen no rival.
- A pause of all and a pause or resume of one read each other's lists of commands. They need no new guard, since each writes the config that the other compares.
- `makers rotate` is one request.

| Weighed and not built | Why not |
|---|---|
| Ask for a new mark after `stale`, as before | A rival that lands between the two requests is missed. No script had shown that, and a test now does. |
| Send the first mark in a second header | The list holds 32 commands, so 33 unrelated ones would fail a command that is only retrying. |
| Let the server carry out a stale command itself | One whose caller had given up would act after any number of later ones. |
| Enter a shared command in every model's list | With 60 models that is 120 keys and up to 1,920 answers in one transaction. |
| `resume --all` as one transaction | A model that waits for a privacy choice would keep all the others paused. With one mark, each part yields to a later `pause`, which is what matters. |

**Test.** `tests/operator/test_every_pair.py` delays and repeats each of the 21 changing routes across every other, and fails if the table of routes gains one. With the lists not read across models, it fails.

**Cost.** A command that changes something makes the same number of requests, but for `resume` without `--name`, which lists the models once more. A pause or a resume reads the configs once more, and the list of any model whose config has changed since its mark. Not timed.
A question that is left open across 32 other commands fails with `no_longer_known`.
A program that sends a name, and asks for a new mark after `stale`, works as before, with the same gaps.
