# A planted second attempt sometimes did no harm

Found by the full test suite, once. The product had no part in it.

The planted bug `second_attempt` frees a claim that another server holds. The run switched it off two rounds after it had first *run*. But it harms only if both servers then commit that phone, which is a race, so the checker sometimes had nothing to find and its test failed.

Like [the other planted bugs](../racy-tests.md), it now stays on until the servers' own marks show one phone committed twice. The checker's rules have no part in that. Twelve runs of twelve then passed, after five to nine rounds.
