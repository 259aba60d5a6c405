# A model that moved invited a fraction of its phones

**Found by** a model that was taking a cluster from three aggregators to twelve under load.

**How it showed.** With 32 models, receipts fell from about 1,100 to 670 in five seconds just after the models had moved, in each run whose pace we kept. No request failed, and no wait grew.

**Cause.** Each server took its part of a round's invitations by the number of the model's members. But only homes get check-ins. A former home that has committed stays a member until the round ends, and every server is a member of the first model.
A server may also take as large a part as it has had so far, which hid this for homes that had served from the round's start. A new home has had none.

**Fix.** The invitations are shared among the members that are homes, and the server itself (`Residence.inviters`). Two servers that disagree about the table may each take too large a part for a moment. Both still go by the whole round's count.

| In virtual time, eight members, 125 wanted in each 5 s | Before | After |
|---|---|---|
| One home, from the round's start | 63, 60, 90, 106 | 154, 120, 132, 133 |
| Just after a move to another | 21, 22, 22 | 81, 145, 147 |
| Just after a move of three homes | 63, 63, 54 | 91, 131, 141 |

**Test.** `test_new_homes_invite_at_the_rounds_pace_though_the_former_ones_are_still_members` in `tests/simulation/test_moving.py`.

**Cost.** Rounds were late or small after any move, and the first model's began slowly on a large cluster. No update was lost. No release had placement.
