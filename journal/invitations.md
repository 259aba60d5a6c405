# Pacing invitations

Two million phones check in for 5,000 places, and turning one away must write nothing. So each aggregator takes a share of
what the cluster still wants, once a window, from counts that ride on the heartbeats. A phone's lot is a hash of its token
and the round, so asking more often does not help.

## What went wrong

- **A kill over-invited.** Counts were kept by aggregator name, with each server reporting its own "recent" invitations.
  A restarted server forgot both, and the cluster made them again: 124 invitations against a schedule of 94 in simulation. The
  round reached its goal early, and only 78% to 86% of on-time phones were counted in shortened paced runs. Counts are now
  kept by process, only rise, and are passed on for processes that have gone. "Recent" is worked out from the history of the
  total. A full paced round with a kill then counted every on-time phone.
- **Small rounds waited three minutes.** With a goal of 20, chance often leaves a round one phone short, and a vanished
  phone was replaced only after `phone_s`. Once half the goal is in, patience now follows how quickly phones really came back.

## Not done

The return rate is a setting and is not learned, because a round that closes at its goal cuts off the phones that would
correct the estimate. A wrong rate costs time or a few late phones, and never a wrong answer.
