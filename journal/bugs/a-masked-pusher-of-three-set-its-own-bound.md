# Under masks, a pusher among three makers set its own bound

**Found by.** A model testing the learning rule, by arithmetic. [The grid of unequal fleets](../unequal-makers.md) then showed it.

**How it showed.** With [the masked agreements mended](masked-pushers-were-never-cut.md), a pusher among four makers was cut. Among three it was never named, and the loss went from 2.5 to 10.

**Cause.** Masks hide how a maker's phones scatter, so luck is estimated from how far the makers are from their median. Of three, only two are off it, and the estimate was the mean of those two. So the allowance for luck grew with the push.

**Fix.** The lower of two middle values is taken. That fleet now ends at 2.35, against its twin's 2.33.

**Test.** The masked fleets with a pusher among three, in `tests/learning/test_fleets.py`.

**Cost.** The allowance is a little lower for honest makers too. The least bound, and the one by the median maker, still apply. Two honest masked fleets of three makers were named for two and four rounds on one seed of five, and this may be why.
