# The loss of an aggregator went unseen while another had its name

**Found by.** A model testing the operator's reports, as a lead.

**How it showed.** Two aggregators had one `name`, as when a settings file is copied. One died, and `status` warned of nothing.

**Cause.** An absence was hidden by any member of that name, since that is how a return is recognised.

**Fix.** An absence says how many members had the name when it went, and shows while fewer do. `status` also warns of a shared name, and the metric of that name is 0 if either is lost.

**What did not work.** On paper, knowing an aggregator by its address. One that restarts in a new container would be missed for a week. The first fix made that very mistake for one that came back at a new address before it was fenced, since both lives were listed then. A test of the page and a model testing the fix both found it. Only members whose beats overlapped count now. The second fix still counted addresses, and missed twins from one copied settings file, which state the same one.

**Test.** `test_a_lost_aggregator_is_missed_though_another_has_its_name` in `tests/simulation/test_status.py`.

**Cost.** Replacing an aggregator by first starting another of the same name at a new address leaves a warning, until `nodes forget`.
