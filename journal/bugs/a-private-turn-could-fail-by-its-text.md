# A private turn could fail by its text, in plain sight and for free

**Found by.** A model testing the secrecy of masks and budgets, in the phone library. One running other testers' leads found it in Python.

**How it showed.** A phone with masks and `max_epsilon` 1 got nine kits, each of which failed if one bit of one token was set. Which turns uploaded spelled the token, and all nine fitted a bound that affords one.
In Python it took no lie: a tokenizer had one word more than the embeddings, and exactly the five phones of twelve that had typed it sent nothing.

**Cause.** Both clients turned only divergence into zeros, as if no other error could depend on the text. Scoring was not guarded at all, a failed comparison stopped the next download, and a turn was counted only once its body was made.

**Fix.** A private turn now has three parts.

1. It fetches everything, both compared versions too. The library also checks the kit against the model. Failures here are reported, and cannot depend on the text.
2. It counts the turn on the disk. Python does so as `download` returns, so that an app with its own training pays too.
3. It reads. Any failure of cutting, scoring, training, comparing or packing leaves that part blank, and goes only to the app: in the result's message, or Python's log.

The library reports no kill or cancellation in the third part. After two kills there it sends zeros, since a crash on the text would otherwise keep the upload away for good. After one it trains again, because phones kill apps for many reasons.

**What remains.** Time. See [the attempts](../a-kit-can-signal-by-time.md).

**Test.** `tests/phone/test_private_turns.py`, and the first two of `tests/client/test_secret_text.py`.

**Cost.** During a private comparison a phone holds both versions at once: on the disk in the library, and in memory in Python. A turn that is paid for and then cut off stays paid.
An operator no longer sees that a kit fails as it runs in a private round, only that nothing is learnt. Time was not measured.
