# Cutting one maker made the honest ones look heavy

**Found by.** A model testing the learning rule on real servers.

**How it showed.** Of three makers, one pushed and was cut. On the blocks that a second could not reach, the third was then cut from a weight of 171 to 2, and named. The loss rose from 2.41 to 3.06. Makers of unequal size did the same with every phone on every layer. And where only two of nine makers reached a block, both were cut without end, until one phone of a third was 80% of the mean.

**Cause.** A maker's fair part came from the others' weights after their cuts, spread over all their phones. So each cut lowered everyone else's fair part, and phones that cannot reach a layer lowered it too. Apart from that, the factors for coverage put every trainer of such a block at two ninths of a usual weight, so a limit of four usual weights was 18 of theirs.

**Fix.** `weighting.excess` takes weights before any cut and at the usual examples, among the phones that a layer's trainers can stand for. A credit follows from that directly, and no longer from its own last effect. Factors average 1 over each layer's trainers. The first case now ends at 2.27, and the lone phone weighs four usual ones.

**Test.** `test_no_maker_looks_heavy_because_another_is_light` and the two tests after it, in `tests/learning/test_unequal_makers.py`.

**Cost.** A maker whose phones all have four usual phones' examples is cut by up to a quarter, even if one other maker's have as many. During an upgrade, the two releases may give different weights on a block that few makers reach. Each receipt states its own.

**Tries.** We first took the others' examples as they were, and only raised the low ones. One phone's examples then showed in another maker's weights, which an existing test forbids.
