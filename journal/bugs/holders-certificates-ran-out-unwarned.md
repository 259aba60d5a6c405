# Key holders' certificates ran out with no warning

**Found by.** Two models, one testing the alerts and one following the manual.

**How it showed.** 25 s before all three ended, `status` had no warning, and the metric gave 730 days. After the next restart of an aggregator, masked rounds stopped.

**Cause.** The list of certificates was older than the holders, and had only aggregators and nodes.

**Fix.** A holder's greeting has its date, which joins that list, and so the warning, the metric and the alert. The handshake would have missed a renewal under an open connection, and the holder's copy of the authority. A new rule reads the holder's own gauge, for its maker.

**Test.** `test_a_key_holders_certificate_is_warned_of` in `tests/trust/test_renewal.py`, and `deploy/alerts_test.yml`.

**Cost.** One optional field in the greeting.
