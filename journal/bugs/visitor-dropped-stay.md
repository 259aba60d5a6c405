# A visitor dropped `stay` from its home's refusal

**Found by** a model testing the clients.

**How it showed.** Phones that were refused through a visitor went round the other servers, which passed them to the same full home.

**Cause.** The visitor built the refusal again from three of its fields. A test had pinned that, against the protocol's page.

**Fix.** It passes the whole `Problem` on.

**Test.** `test_the_only_home_tells_a_phone_to_stay_when_it_is_full_and_a_visitor_passes_that_on`.

**Cost.** None.
