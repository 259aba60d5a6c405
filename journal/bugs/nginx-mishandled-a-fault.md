# The settings for nginx turned one fault into an outage

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** With one of two aggregators frozen, 12 of 24 phones behind the balancer gave up their check-in.
With one storage node frozen, two requests for missing files made the CDN answer 502 for every uncached file, for 5 or 6 s.

**Cause.** The balancer waited 60 s for a handshake. Phones hang up after 4 to 10 s, and their next try is hashed to the same server.
The CDN counted a 503 as a server's failure, and one request that got it from each server set them all aside.

**Fix.** Both files wait 1.5 s for a connection and then try the next server. Neither sets a server aside (`max_fails=0`).

**Test.** The last two tests of `tests/client/test_balancer.py`.

**Cost.** While an aggregator is dark, each request that goes there first takes 1.5 s more.

**Tries and wrong guesses.** Letting the balancer set a dark server aside would save that wait. It was not tried: nginx cannot be told to count only failed connections, so a moment of slow handshakes at every server would shut the cluster for 10 s.
