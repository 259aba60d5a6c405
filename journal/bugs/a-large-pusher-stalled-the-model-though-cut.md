# A large pusher stalled the model, though it was cut

**Found by.** A model that checked [the fixes for unequal makers](../unequal-makers.md) on a transformer.

**How it showed.** On the quarter model, a maker with 47% of the phones added 5% of the clip along the trace. It was named and cut, but the others' loss ended at 3.96, against 3.51 with no push. Rates in the middle blocks rose over tenfold. The grid's word model had shown none of this.

**Cause.** The cut was the square of the trust, which left that maker about 0.055 of its weight. What is left of a push grows with the maker's share, and a transformer's honest mean is faint. The rule had been measured only on a maker with a tenth of the phones.

**Fix.** Below a quarter, where `status` names the maker, the cut steepens to the sixth power. Makers that are not named are cut as before. The case now ends at 3.47.

| The power below a quarter, on another seed | Loss | Rise |
|---|---|---|
| 2 | 3.844 | 0.139 |
| 4 | 3.546 | 0.004 |
| **6** | 3.449 | 0 |
| No push | 3.520 | 0 |

The others do better than with no push, because the model no longer serves the pusher's text.

**Test.** `test_the_cut_steepens_once_a_maker_is_named` in `tests/learning/test_unequal_makers.py`.

**Cost.** An honest maker that is named for unusual text also loses more of its weight. In the worst fleet of the grid, one had 0.02 of it for some early rounds, and the gain was 0.99 of the twin's.

A large maker that pushes just too faintly to be named is not helped by this, and was not measured.
