# Three empty holders lost a maker's updates

**Found by** a model testing masked rounds under faults.

**How it showed.** Seven of nine holders listed a new key. Three of those lost their disks, and its 10 updates were dropped.

**Cause.** A key was taken once seven listed it, which leaves room for two losses and not four.

**Fix.** It is taken once every holder that answers lists it, and `status` names those that do not.

**Test.** `test_a_key_is_taken_once_every_holder_lists_it_and_an_empty_round_then_makes_way` in `tests/simulation/test_holder_faults.py`.

**Cost.** One holder can keep a new key out by not listing it. A holder that is down when the round opens is still trusted to list it.
