# Very large buckets shrank in silence, and dropped honest phones

**Found by.** A model testing [the new terms](../masks-one-length.md), which caused it.

**How it showed.** With buckets of 800 to 2,400, a round dropped 662 of 1,500 phones as too small.

**Cause.** The largest bucket was cut to the 1,462 that 16 bits suit. Its cells were then smaller than `least_phones`.

**Fix.** A larger `most_phones` is refused. A stored one is cut only to 2,792, which phones still accept, and whose cells are never too small.

**Test.** `tests/masks/test_binding.py::test_buckets_that_no_bits_suit_are_refused`.

**Cost.** `least_phones` can be at most 487 without a budget.
