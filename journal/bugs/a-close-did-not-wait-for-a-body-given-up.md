# A close did not wait for a body that was given up

Found by a model recording requests under faults, at commit `49839a8d`. [Placement](../placement.md) brought it in, so it needs several models. No receipt is lost.

## How it showed

Storage is down as a model's deadline passes. A whole body reaches the model's home, or a visitor, and is told `unavailable`. When storage returns, the round seals at once, and the phone's next try, 5 s later, is `stale`.
[The guarantees](../../docs/guarantees.md#what-a-close-waits-for) promise that the close waits 20 to 60 s for such a phone. It happened to two of five placed models, and to none of six in 0.6.0.

## The cause

A home that is not serving passes its uploads on, as a visitor does (`PassingOn.counts_here`). If no server will take one, `PassingOn._upload` refuses it itself.
That refusal never reaches the path of uploads, which is what notes a body as given up.

## The fix

Every refusal that `PassingOn` gives by itself now goes to the path of uploads, which keeps the body's place as it does for its own refusals. That includes "the server that had this update has gone".
A member's beat then names the phone. A visitor has no beat, so it lists such phones in its answer when a close asks it to hand over, and the member waits for them as for its own.

Reading the code showed two more gaps, which the same change closes:

- A body stopped counting as "being passed on" while its server waited up to a second to join the model.
- A close asked every other server for the bodies that it was passing on, but not its own server.

We first meant to have a visitor say only *when* it last gave a body up. Every such close would then have waited 20 s, though most phones are back in 5.

## Test and cost

`test_a_close_waits_for_a_body_that_no_server_would_take_while_storage_was_down`, in `tests/aggregator/test_placement.py`, runs real processes, for a home and for a visitor. Both cases ended `stale` before the fix.
The simulated storms have no visitors' HTTP path, so they could not catch this. An upload that is passed on costs nothing more.
