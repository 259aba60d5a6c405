# An upgraded release is not in 8 bits (open)

**Found by.** A model testing the operator's tools.

**How it shows.** After an upgrade, a release "in 8 bits" shipped 82% of float32's bytes, against 27% on a new cluster, with no word. Private rounds train only the top layers, so there it lasts.

**Cause.** Nothing makes the 8-bit files of layers that were carried over, and `release` asks only that some layer has one.

**How bad.** Downloads are three times the stated size.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/upgrades/upgraded_release_is_not_in_8_bits.py`, an expected failure.
