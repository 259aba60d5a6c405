# One counted turn opened many bodies

**Found by.** A model testing masks with a budget.

**How it showed.** An operator invited one phone once for each of four layers, under the same terms. Each body had the whole length, and real holders opened them all in one plan. A phone with `max_epsilon=8` spent 17.6.

**Cause.** The phone counted one turn for each hash of terms. But the layers that it is asked for are not in the terms, and holders keep a name from coming twice only within one slot.

**Fix.** In both clients a turn is the terms, the set of layers and the phone's name, since a voucher that is renewed under another name opens a second body too. Two turns at one place may share the scores' noise, so their rows now add before they are squared.
[The proof](../holders-noise.md#the-proof) says so in steps 1, 4 and 5. The Python client's caches of accepted terms and of masked bodies also ignored the layers, and no longer do.
Holders could instead demand one envelope for a name across slots, but they see a plan one slot at a time, and may restart between two.

**Test.** `tests/operator/test_noised.py::test_each_body_that_one_plan_could_open_is_a_turn`, and `tests/phone/test_noised.py::test_a_body_of_other_layers_under_the_same_terms_is_another_turn`.

**Cost.** A phone that loses its body, and is honestly asked for other layers in the same round, counts two turns where one was spent.
