# 512 odd check-ins shut a model's phones out of a visitor

**Found by** a model checking a record of requests.

**How it showed.** After 600 check-ins with no token and a `seen_version` of 2^64, the visitor answered `overloaded` to all 80 honest requests for that model.

**Cause.** An ask took its place on the line before it was encoded, the encoding failed, and nothing freed the place. Nothing had checked the caller.

**Fix.** An ask is encoded first. A check-in's numbers have a bound that a line can carry. A visitor checks a token's signature and a request's digest before it passes anything on, and callers that are still unchecked wait in places of their own.

**Test.** `test_an_ask_that_cannot_be_sent_takes_no_place`, and `test_odd_requests_get_the_homes_answers_at_a_visitor_and_a_strangers_are_not_passed_on`.

**Cost.** One more check of a signature for each check-in that is passed on. A `seen_version` over 10^18 is now `bad_request`, where a home said `behind`.

**Tries and wrong guesses.** The bound alone made a new hole: a visitor of 0.7.0 passes such numbers on, and the home ended the line on an ask that it could not decode. It now refuses that ask alone.
