# A model stayed on the one of two aggregators whose scratch disk had failed

**Found by** a model checking a record of requests.

**How it showed.** For 90 s every slow upload to the sound aggregator was passed to the sick one, and refused. An only home that kept stalling was kept in the same way.

**Cause.** A sick server gives way only to another member, and the table moves a model only if two servers are well.

**Fix.** A well server joins while every member ails: [the rule](../handing-over.md). A home that has given way passes its own check-ins on too.

**Test.** `test_an_ailing_home_serves_only_while_no_other_server_is_well` and `test_an_only_home_that_keeps_stalling_steps_aside`.

**Cost.** A second member while the trouble lasts.
