# A renewal that did not load ended the warning

- **Found by** two models apart: one testing from outside, and one using the product as an operator would.
- **How it showed.** A new certificate arrived without its key, or with a key that only root could read. The server kept the old one, which ended in 20 days,
  while the metric said 90 and `status` had no warning.
- **Cause.** `tls.expires_at` read the files on disk, and not what the process had loaded. A half-copied file gave no date, which ended the warning too.
- **Fix.** The one class that reloads certificates keeps the public part of what it has loaded, and `expires_at` asks every live instance for that identity,
  after letting it reload. So both servers' gauges, the nodes' health and the check of the keyring's authority all follow what is served. A process that has
  loaded nothing still reads the files. The warning names the log's event.
- **A slip in the fix.** Each instance looks at the files only every 2 s, so the warning outlived a sound renewal by that long, and a test of renewals failed. Files
  that have not been tried are now tried at once.
- **Test.** `test_the_end_that_is_reported_is_that_of_the_certificate_in_use` and `test_a_renewal_shows_at_once_though_one_user_has_only_just_looked`, in `tests/support/test_wire.py`.
- **Cost.** None.
