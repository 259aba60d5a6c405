# A better log that returns as a rescue ends parts the nodes (open)

**Found by.** A model running the whole suite under load.

**How it showed.** `test_a_second_rescue_is_joined_though_a_member_of_the_first_has_come_back` failed once, with all three nodes saying that a rescue had parted their ledgers. Twelve more runs did not show it.

**Cause.** From the logs and by reading: the node with the better log asked both rescuers to stop, so that the rescue would begin anew. One of them began to serve 20 ms later, since `_Watch.look` heeds that request only as a step begins. The other stopped first, so neither history had a majority.

**Fix.** None yet. `_serve` could look again just before it ends the rescue. That would still leave the time between the survey and the request.

**Test.** Only that test in `tests/storage/test_rescuing.py`, by chance. It is unchanged.

**Cost.** None.
