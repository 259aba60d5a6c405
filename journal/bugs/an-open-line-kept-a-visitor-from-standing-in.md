# An open line kept a visitor from standing in

**Found by** a model trying to break [the fix for slow tunnels](one-slow-tunnel-closed-the-line.md), which caused it.

**How it showed.** A firewall began to drop new connections between aggregators, and kept the open ones. A visitor went on inviting phones, and refused all 56 of their uploads, with no warning. Release 0.7.0 had counted them.

**Cause.** A failed tunnel no longer ended the line, so the visitor was never cut off. It would still have stood in after 5 s with nothing served, but each check-in over the open line began that time again.

**Fix.** Asks and uploads are timed apart, and only an accepted upload ends the time of failed ones.

**Test.** `test_check_ins_that_pass_do_not_hide_that_no_upload_does`, in `tests/aggregator/test_placement_rules.py`.

**Cost.** A visitor whose uploads a full home keeps failing to accept for 5 s now joins, even while check-ins pass.
