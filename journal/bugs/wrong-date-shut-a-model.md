# One aggregator's wrong date shut a model at every aggregator

**Found by** a model checking a record of requests.

**How it showed.** The only home's date was two days ahead. All 186 check-ins at the two sound aggregators got the final refusal `bad_token`.

**Cause.** Visitors relayed the home's verdict, and nothing took a date for trouble.

**Fix.** A server whose date is over five minutes from that of most clocks, the storage nodes' included, says so in its beat: `aggregator/dates.py`. It leaves check-ins to others, its models move, and it answers `unavailable` where it would have said `bad_token`.

**Test.** `test_a_server_whose_date_is_wrong_loses_its_models_and_the_others_keep_theirs`, and two in `tests/simulation/test_handing_over.py`.

**Cost.** No call while the dates agree. With as many clocks on each side, nobody is taken to be wrong.

**Tries and wrong guesses.** Letting the visitor vouch for the token was weighed. It leaves out the phones that go straight to the home, and a visitor's view of the keys can be 24 s old.
