# Steering starved low layers that had phones enough

**Found by.** A model testing learning and exports.

**How it showed.** 18 of 90 phones reached the 3 lowest of 12 layers, and Q was 12. Those layers got 6 to 8 phones, and never reached Q.

**Cause.** The targets themselves were below Q, because no layer's odds could pass the top layer's. Deep phones spent most of their slots on layers that anyone can train.

**Fix.** The cap is gone. All served layers aim at one floor, so where it cannot be met the poorest outgrow the others. The layers that a round serves now also depend on the slots that reach them: 15 deep phones fill three of six low layers, where they filled none.
Layers with no phone to spare move by their joint shortfall, and prices that pass one bound use the room at the other.

**Test.** `tests/learning/test_steering.py`.

**Cost.** Where deep phones are scarce they train only low layers, so the upper ones see less of their text. Phones still draw alone, so a layer that expects under about `Q + √Q` misses Q in some rounds unless late invitations fill it.

**Tries and wrong guesses.** Lifting the cap was not enough. These are the mean phones on each of 4 low layers, in rounds 26 to 65 of one simulated run. 30 of 600 phones reach them, so 22.5 is the most, and Q is 20.

| | By prices alone | With gradients 20 times smaller at the bottom |
|---|---|---|
| Before | 10 to 11 | 11 |
| No cap | 20 | 18 to 20 |
| And the joint shortfall | 22 to 23 | 18 to 21 |
| And the whole range of prices | 22 | 22 |

At 22 they had Q in 75% to 93% of rounds, with no late invitations. With 36 deep phones that was 97% or more.
