# Aggregators could pass `memory_gb`

**Found by.** A model reading the plan against the manual.

**How it showed.** By arithmetic. One real round of float32 uploads against a recipe of 4 bits, with 100M parameters and 119 phones, stayed at 1.36 GB of 2: too few of its sums grew wide. So we planted a wide part in every sum, and killed one of two aggregators in the close. The other then reached 2.88 GB of 2 before the fix, and 1.19 after it. That is one verified run each, and the close took 12 and 21 s on busy cores.

| Case | Cause | Fix |
|---|---|---|
| Phones send float32 against the recipe | A sum that outgrows 32 bits takes 8 more bytes a value, which the plan lacked. | That part takes spare memory, and else a scratch file. Each block is sealed under a key that never leaves the process, so the disk can neither read nor change it. Damage ends the incarnation, and storage has the sum. |
| A dead peer had a larger setting | Its logs were sized by its own memory. | Each sizes its commits for the smallest member that it has seen in the round. |
| Masked cells beside a failed disk | They took fresh memory without limit. | They borrow half of the pool's room for a replay. Then the server answers `overloaded`, unless the round needs the phone to reach Q or to fill a bucket. |
| One update larger than the pool | No bug: the least plan has room for the largest that is allowed, and a test showed it already. | |

**Test.** `tests/support/test_spill.py` and the last tests of `tests/simulation/test_memory_plan.py`.

**Cost.** One small aggregator makes everyone's commits smaller. A wide part in a file is opened on the event loop when it is stored or asked for. Neither was timed.

**Not chosen.** Planning for wide sums always would take the least from 14 to 34 bytes a parameter, and stop clusters at their upgrade. Refusing other types would break the promise that a round counts them all.

**The masked close** stayed open for longer, and has [its own entry](a-masked-close-passed-memory-gb.md).

**What is left.** An update with a receipt is never dropped, so beside a failed disk these still take memory: wide sums, and the cells of the phones that a round needs to reach Q or to fill its buckets. Logs that were stored before a smaller aggregator joined keep their size for that round. The setting's text lists them.
