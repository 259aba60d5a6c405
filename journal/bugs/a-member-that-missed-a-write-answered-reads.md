# A member that had missed a write answered reads from before it

- **Found by** the model that fixed [the write that landed on one member alone](write-landed-on-one-member-alone.md), and shown on three real nodes.
- **How it showed.** One bit of a record's stored revision flipped on one member. A write that was guarded by the true revision landed on the other two.
  The first member went on giving the old records, `latest` among them, until a comparison found it, up to about 15 s later. It also told the writer that its guards had failed.
- **Cause.** Reads were believed from one member. A checksum shows that a record was once written, and not that it is the newest.
- **Fix.** Every answer needs two members. After the first has answered, a second is asked for the same keys as they are now. If revision and records are equal, that is all.
  If not, the later of the two answers is taken, once another member has the same records, and no others, at that revision. A read that rides on a write needs only that last step,
  with one of the written records: a member that is behind gives the write a revision at which no other has it. A refused write that has a witness is looked up, and
  counts as landed if the witness is newer than the refusing member's revision. A member that is outvoted is told to compare its ledger.
- **Not enough:** asking the second member for the records at the first one's revision. It confirms them, since they were true then.
- **A trap.** The second member was first taken from the client's own list. A client that had slept through two replacements could then never confirm the read that would
  have renewed its list. The list is now the answering node's.
- **Left as it is.** A storage node reads its own member unconfirmed, since its list is where that chain ends, and it answers no phone. From five members up, [more than two must agree](a-write-rested-on-an-unaware-voter.md).
- **Tests.** `test_a_member_that_missed_a_write_answers_no_read_from_the_past`, `test_a_write_that_only_a_damaged_member_refused_is_known_to_have_landed` and
  `test_a_client_whose_list_is_old_finds_a_second_member`, in `tests/storage/test_damage.py`.
- **Cost.** From three members up, a read is two calls in a row, or three if a write lands between them, and a beat is two. With only one member serving, nothing can be read.
