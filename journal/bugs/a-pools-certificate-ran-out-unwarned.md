# `status` did not warn of a pool's certificate

**Found by.** Nobody met it. The manual stated it as a limit.

**How it showed.** An aggregator warns only of its own certificates, and `status` asks only those in the operator's settings. A pool's machines are not there. So without Prometheus, a whole pool would have been shut out on one day with no warning.

**Fix.** An aggregator of a pool tells of its due certificates in its `Traffic` record, which every `status` reads. Machines with the same certificates give one warning between them.
Its `Member` record would not do, since that is written once and certificates are renewed with no restart.

**Test.** `test_a_pools_certificate_is_warned_of_although_none_of_its_machines_is_asked`, in `tests/trust/test_renewal.py`. It also sees the warning end after a renewal.

**Cost.** One field, which is stored only while a certificate is due. A pool that is scaled to nothing still tells nobody.
