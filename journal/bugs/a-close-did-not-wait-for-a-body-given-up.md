# A close did not wait for a body that was given up

**Open.** Found by a model recording requests under faults, at commit `49839a8d`. [Placement](../placement.md) brought it in, so it needs several models. No receipt is lost.

## How it showed

Storage is down as a model's deadline passes. A whole body reaches the model's home, or a visitor, and is told `unavailable`. When storage returns, the round seals at once, and the phone's next try, 5 s later, is `stale`.
[The guarantees](../../docs/guarantees.md#what-a-close-waits-for) promise that the close waits 20 to 60 s for such a phone. It happened to two of five placed models, and to none of six in 0.6.0.

## The cause, from reading the code

A home that is not serving passes its uploads on, as a visitor does (`PassingOn.counts_here`). If no server will take one, `PassingOn._upload` refuses it itself.
That refusal never reaches the path of uploads, which is what notes a body as given up.

## The fix to make

- A member lets its own path refuse the body, even while it is not serving.
- A visitor has no beat in which to name the phone. It can remember when it last gave a body up, and say so when a close asks it to hand over.

The simulated storms did not catch this, since they have no visitors' HTTP path. The fix needs a test on real processes.
