# Makers could not list all the receipts that a rescue dropped

**Found by** a model testing backup, restore and rescue.

**How it showed.** `layerfold receipts` failed with `no_longer_known` for the rescue's number. After a second rescue within seconds, the route itself listed 1 of 3.

**Cause.** The command first asked for a round's record, which a rescue's version lacks. And a version that no node had marked was taken for a failed try, with its list.

**Fix.** The command asks for the unhonoured first. A rescue adds the lists of such tries to its own.

**Test.** `test_a_second_rescue_keeps_the_list_of_a_first_that_no_node_had_marked` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.
