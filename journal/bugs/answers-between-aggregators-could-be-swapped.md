# Answers between aggregators could be swapped

**Found by.** A model that read the code of the scale-out.

**How it showed.** Only by reading, at first. In the simulation, a link that gave a reducer one layer's sum in answer to a question about another had a version published with a wrong total. That needs a writer on a network without TLS.

**Cause.** Every answer of a round was sealed under one key, and two layers with the same phones have the same count.

**Fix.** Each frame of an answer has its own key, derived from the sealed request and the frame's place.

**Test.** `test_an_answer_to_another_question_is_not_taken` in `tests/simulation/test_live_sums.py`.

**Cost.** A key for each frame. Aggregators of 0.3.0 cannot read the answers, and have left before any is sent.
