# A visitor kept a phone waiting behind a cut link

**Found by** a model checking a record of requests.

**How it showed.** With `Prefer: wait=4`, the phone heard nothing for 28.5 s, and then `idle_timeout`.

**Cause.** The visitor left the phone's patience to the home, and gave a home up only once it had left the cluster.

**Fix.** While it awaits a home's answer, the visitor probes the line. If that is down when the phone's patience ends, or after 5 s, it answers `unavailable`. The same case then took 3.0 s.

**Test.** `test_a_visitor_answers_a_phone_whose_home_has_fallen_silent_but_is_still_a_member`.

**Cost.** At most two small messages a second on a line. A cut in the middle of a body that fills the sockets still takes `idle_s` to show.

**Tries and wrong guesses.** Ending every passage when its line goes down was weighed. A home that stalls for 1.5 s would then lose all the bodies on their way to it.
