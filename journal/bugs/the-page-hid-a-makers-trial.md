# The page hid a maker's trial, and showed one that reached nobody

**Found by.** A model testing the web page in a browser.

**How it showed.** After a `rollback` it said that phones use version 2, while half of a holding maker's still got version 3. A trial aimed at that maker showed as reaching all of its phones, in `release` too. A release in 8 bits looked like any other.

**Cause.** The page had its own copy of the commands' sentences, which had fallen behind. Both described a trial by its audience, and not by who follows the operator.

**Fix.** The server now sends the sentences, from `protocol/shipping_report.py`, and a trial names only the makers that it reaches.

**Test.** `test_each_trial_is_shown_with_the_phones_that_it_reaches` in `tests/operator/test_page.py`.

**Cost.** None.
