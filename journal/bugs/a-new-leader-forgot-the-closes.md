# A new leader forgot the closes under way

Found by a model testing overload.

**How it showed.** One server was storing 40M values, slowly. The leader of the first model, which keeps the queue, was killed. A second close of 40M values then began at once.

**The cause.** The queue dropped news of a close that it had not let in itself.

**The fix.** Such news makes a place. A round that was waiting asks a new leader only after two seconds, by when every close that moves has sent some. Each server also times its own closes, so none gets a second minute.

**The tests.** The two about a new leader in `tests/aggregator/test_queue_of_closes.py`.

**The cost.** A round that waits during a change of leader may begin up to two seconds later.
