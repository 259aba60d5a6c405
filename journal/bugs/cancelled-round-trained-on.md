# A cancelled round trained on under the next

**Found by.** A model testing the clients.

**How it showed.** An app gave a round up with `wait_for`, and began the next. All 8 steps of that one ran on the older version's weights, and the update was counted with 0.51 times the right norm.

**Cause.** Cancelling `asyncio.to_thread` does not stop the thread. It went on writing its own start plus its delta into the module, and at its end put the old weights back.

**Fix.** `in_thread` sets a flag that the trainer and the scorer check before each batch, and holds the cancellation back until the thread has ended. That does not cover an app that calls `to_thread` itself, as the manual had advised, or that cancels a task without awaiting it. So each module also has a lock. It is not the trainer's, because the manual makes a new trainer for each round. `train_and_submit` holds it from the load to the end of training.

**Test.** Both tests of cancellation in `tests/client/test_training_round.py`.

**Cost.** A cancellation waits for up to one step.
