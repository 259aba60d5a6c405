# A member that could not start kept its place

- **Found by** a model testing the storage nodes.
- **How it showed.** One etcd of five could not open its database for writing. With `start_without_silent_s = 10`, no round closed in 120 s.
- **Cause.** Its log could be read, so it was among the best at every try. Each exit also made the others stop and begin their wait again.
- **Fix.** Under that setting, after three starts that failed through no fault of the folder, the node gives no report for the setting's time and 15 s. The others then pass over it, and it replaces its folder beside them.
- **Test.** `test_a_member_that_exits_at_each_start_is_passed_over`, in `tests/storage/test_sound_majority.py`.
- **Cost.** Such a node tries again that much more seldom. Without the setting it is still waited for, since it may hold the only copy of a write.
