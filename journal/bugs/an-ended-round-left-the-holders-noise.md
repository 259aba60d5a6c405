# An ended round left the holders' noise in the weights

**Found by.** A model testing masked rounds.

**How it showed.** Under masks and a budget, with an empty round ended between full ones, five rounds left 3.4 to 3.6 draws of noise in the weights. With none ended they left 1.2.

**Cause.** A holder uses up the last draw as a round opens. A round that releases nothing keeps its place, so the next found nothing to take back.

**Fix.** The holders [certify that the round opens nothing](../holders-noise.md#a-round-that-opens-nothing), which frees that draw.
At first they heard of the votes only with the next request for noise. A model testing that paused the cluster and restarted the aggregator, and 2.3 draws stayed. They now hear at once.

**Test.** `tests/simulation/test_noised.py::test_a_round_that_is_ended_thin_or_reverted_opens_nothing_and_costs_nothing`, which used to assert the loss.
`tests/privacy/test_holders_noise.py::test_a_draw_is_free_again_only_if_nobody_can_open_the_one_that_took_it_back`.

**Cost.** One vote, which delays the next round's noise by up to 2 s if too many holders are silent.
