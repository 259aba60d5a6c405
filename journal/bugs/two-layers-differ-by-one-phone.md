# Two layers' sums can differ by one phone

**Found by.** A model testing the secrecy of masks.

**How it shows.** With a model whose blocks get one gradient, one block's sum less another's has a cosine of 1.0 with the one phone that trained only the first.

**Cause.** Phones choose their layers, so layers' sums overlap.

**Fix.** None without a budget. [Three rules were weighed](../what-masks-cannot-hide.md#two-layers-that-differ-by-one-phone). The sound one drops 89% of honest updates at 5,000 phones, and the others are easily got round. The manual states the limit.

**Cost.** None, since it is open.
