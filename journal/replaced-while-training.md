# The main job, while a node is replaced under its own name

In release 0.4.0, `nodes replace NAME NAME URL` could stop the ledger for good, and scores could be wrong for real text. Each fix has its own test.
This run asks whether they hold together, with a real model and real text: [`experiments/replaced_while_training.py`](experiments/replaced_while_training.py).

Three storage nodes with etcd 3.5.30 and two aggregators ran as processes on loopback, with TLS. They shared three cores of a busy machine with six phones, which trained up to three of distilgpt2's six blocks for eight rounds, with the default recipe.
The text was up to 400,000 characters each of NLTK's overheard conversations and Twitter samples. The last 60,000 of each corpus were held out.

In round 3, with one phone counted, a new node took the name of a working one. Starting it and the command took 14 s. Then the old node was killed and its disk erased.
All 48 updates got receipts, and all eight versions were published. The last five closes took 1.4 to 2.2 s.

The export, loaded by transformers and scored on all of the held-out text, beside the hub's model:

| Text | Loss | Tokens, top-3 | Words, top-1 | Words, top-3 |
|---|---|---|---|---|
| Conversations | 3.761 to 3.649 | 48.7% to 50.2% | 23.2% to 24.0% | 37.5% to 38.5% |
| Tweets | 5.429 to 5.348 | 29.3% to 29.7% | 17.7% to 17.5% | 28.9% to 28.9% |

`evaluate`, on 16 windows of each, went from 4.398 to 4.332. That is one run.

On tweets the loss fell and whole words did not gain. A verdict goes by the loss, so read [the words' columns](whole-words.md) too.
Three phones a maker are too few for the phones' own curve: its intervals were 1.6 to 3.1 nats.
