# `models delete`, `resume --spent` and `makers rotate` can still act after a later command

**Found by** a model testing the fixes to commands and reports.

**How it showed.** `models delete` waited at its question while a version was pinned and released, and then destroyed it. An overtaken `resume --spent` said that it had changed nothing, and had taken ε from 1.55 to 7.25. With storage silent, `makers rotate` undid a rotation that was confirmed after it began.

**Cause.** By reading: the first two write to the ledger themselves, and never see a mark. The third asks storage for 3 s before it takes its own. The test of every pair goes through the servers' routes, and so has none of the three paths.

**Fix.** Each has a mark from its first request. `models delete` refuses if the model's config, release or channels were written since. `resume` looks for a pause before it pays, under the payment's own guards, and if one comes after the payment it says what was paid. `makers` asks the aggregators and storage at once.

The same mistake was in `keys adopt`, `keys endorse`, `keys replace` and `makers` before `init`, which simply tried again after losing to a rival. They now refuse. `kit` read its stamp only in its second request, and now goes by the mark.

**Test.** `test_the_later_command_line_stands` in `tests/operator/test_every_pair.py` takes its commands from the command line's table, and found the case of `kit`. Also `test_a_resume_that_a_pause_overtakes_pays_nothing_or_says_so` and `test_a_rotation_before_init_yields_to_a_later_one`.

**Cost.** `models delete` must also be given again after a change that all models share, such as a new maker.

**Weighed.** Moving these commands behind the aggregators' routes would have given them the mark for nothing. But they must work when no aggregator does.
