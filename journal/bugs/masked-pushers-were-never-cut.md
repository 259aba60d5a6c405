# Under masks, a maker that pushed was never cut

**Found by.** A model testing the learning rule on real servers.

**How it showed.** Four makers trained a small word model under masks. From round 31 one added a sixth of the clip along a fixed direction. The others' shipped loss went from 2.42 to 3.17 in 50 rounds, and `status` never named it. Without masks it was named in 45 of those rounds.

**Cause.** `Meter.direction` holds the gain that turns a sample's sum into a length along the whole layer. `unmasking.in_steps` took a maker's product with it, and passed that to `Meter.agreement_of`, which applies the gain again. So every masked agreement was too small by the sample's size over the root of the layer's: 45 times on that model, and about 17 on a block of the stand-in. Leans, habits, reversals, damping and the bounds on feedback all use those figures. It had been so since 0.6.0.

Two things hid it. The study of masks works its agreements out by itself, and the only test of the servers' had a layer of four values, where the factor is 2.

**Fix.** `probe.agreement` takes a length that already has the gain, and the masked path calls that. The same case now ends at 2.32, and names the pusher in 45 rounds.

**Test.** `tests/learning/test_masked_figures.py` opens real buckets, and compares each maker's norm and both agreements with those of the same phones unmasked. Without the fix it finds an agreement of 45 where 3,763 is due.

**Cost.** None. A layer's figures are stored with its result, so a server of 0.7.0 beside this one only gives its own layers too small a lean.
