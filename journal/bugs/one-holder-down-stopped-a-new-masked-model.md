# With one holder down, a new masked model invited nobody

**Found by** a model testing masked rounds under faults.

**How it showed.** The first model went on with eight of nine, and the second said that each holder must have answered once.

**Cause.** A silent holder's offer came only from that model's last terms.

**Fix.** A server's models share the last offer of each holder, from any greeting or terms.

**Test.** `test_first_terms_take_a_silent_holders_offer_from_what_the_server_has_heard` in `tests/simulation/test_holder_faults.py`.

**Cost.** A holder that no model has ever heard is still waited for, since apps refuse an empty seat.
