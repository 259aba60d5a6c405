# A new host was told to stop for its predecessor's restarts

- **Found by** a model checking its record of a cluster against the promises.
- **How it showed.** A node that kept restarting was replaced under its name, as `status` advises. For up to ten minutes `status` then said the same of the sound new host.
- **Cause.** The dates of a node's starts are kept by its name, and outlived it.
- **Fix.** The write that lists a name deletes that name's dates.
- **Test.** `test_a_node_that_works_is_replaced_under_its_name_without_a_step_down`, in `tests/storage/test_membership.py`.
- **Cost.** None. Planned restarts still count, since a node cannot tell them from others.
