# A maker's rollback shipped the release that it had kept out

**Found by.** A model testing shipping.

**How it showed.** A maker held at version 1 while the operator released 2 and 3, and then followed. Its `channel rollback` gave its phones version 2.

**Cause.** Following dropped the maker's earlier releases, and the next hold copied the operator's.

**Fix.** A channel keeps its earlier releases while it follows, and the operator's number at which it began to. Each earlier release bears the number that replaced it, so only those in force since then are added.

**Other ways.** A list of the versions that were kept out would wrongly pass over one that the operator releases again. It was not built.

**Cost.** Up to five more versions are kept for a maker that follows again.

**Test.** `test_a_makers_rollback_passes_over_what_its_hold_kept_out`, in `tests/operator/test_shipping_history.py`.
