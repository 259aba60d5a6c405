# A rehearsal played other phones than the cluster

- **Found by** a model using 0.7.0 as a new user.
- **How it showed.** With users who have one short message, `rehearse --exact` showed a third more gain than the cluster had.
- **Cause.** A silent user's place went to the next in line, even of a maker that had filled its share.
- **Fix.** `Folder.next_seated` keeps each maker to its share. As in a cluster, the share grows if a maker has no phone in the round at all.
- **Test.** `test_a_silent_users_place_goes_to_no_maker_that_has_its_share`.
- **Cost.** None.
