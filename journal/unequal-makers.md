# A rule for makers that are not alike

## The problem

The rule was tuned on nine makers whose phones have the same amount of text, and whose hardware overlaps. A model that tested it on other fleets found drift, stalls and honest makers cut. The arithmetic was right in every case. Each of four mechanisms read what another had changed, or counted makers where phones matter.

| Mechanism | It went by | It now goes by |
|---|---|---|
| [The cut of a heavy maker](bugs/cutting-one-maker-cut-the-honest-too.md) | The others' weights after their cuts | Weights before any cut, among phones that reach the layer |
| [The hold on rates](bugs/a-large-honest-maker-held-every-rate.md) | A share of the weight that the cut never reached | Nothing. It is deleted. |
| [The limit by reach](bugs/one-cheap-maker-set-no-limit-by-reach.md) | A vote among makers | Phones, [the top block's too](bugs/phones-that-reach-only-the-head-limited-no-block.md) |
| The floor | An anchor in the units of that day's settings | The search's [text](bugs/less-text-a-phone-undid-training.md) and [setting](bugs/a-cautious-start-raised-every-floor.md) |

## The grid

[The grid](../benchmarks/learning.md#unequal-fleets) is there so that no rule is tuned on one fleet again. Its first run found two bugs more: [a pusher that came back](bugs/a-pusher-came-back-when-a-third-maker-was-away.md), and [one that set its own bound](bugs/a-masked-pusher-of-three-set-its-own-bound.md).

Its masks are buckets without rounding, and it works their agreements out by itself. `tests/learning/test_masked_figures.py` covers the servers' own.

## Beside release 0.7.0

Keeping the whole old rule for rounds of ledger format 7 would double the policy. So we asked what two servers must agree on.

| Decision | May two releases differ? |
|---|---|
| A weight | Yes. The receipt has it, and a replay uses the logged multiplier. |
| A rate, and masked figures | Yes. They are stored with the layer's result, and the first result stands. |
| The next learning state | Yes. Only the leader makes it. |
| A clip or a grid | No. Neither has changed. |
| A plain round's damping | No. The leader states its own, and any bookkeeper may step with its own. So such rounds keep the old reach. |
| A pace's new fields | No. They are set only from format 8. |
