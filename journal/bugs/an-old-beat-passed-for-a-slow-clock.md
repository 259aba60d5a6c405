# An old beat passed for a slow clock

- **Found by** a model watching the page in Chromium, twice of twice.
- **How it showed.** Two of three storage nodes were stopped for 45 s. For 2 to 4 s after they came back, an aggregator's clock was said to be 0.8 minutes
  behind, though all shared one clock.
- **Cause.** A clock is judged by the date in the aggregator's last beat, and that beat was from before the outage.
- **Fix.** An aggregator notes the ledger's revision at its first read, and at the first after a gap of 10 s. A beat that is no newer has no date in a status.
- **Test.** `test_a_beat_from_before_an_outage_is_not_taken_for_a_slow_clock`, in `tests/simulation/test_status.py`.
- **Cost.** None.
