# `models delete`, `resume --spent` and `makers rotate` can still act after a later command

**Found by** a model testing the fixes to commands and reports.

**How it showed.** `models delete` waited at its question while a version was pinned and released, and then destroyed it. An overtaken `resume --spent` said that it had changed nothing, and had taken ε from 1.55 to 7.25. With storage silent, `makers rotate` undid a rotation that was confirmed after it began.

**Cause.** By reading: the first two write to the ledger themselves, and never see a mark. The third asks storage for 3 s before it takes its own. The test of every pair goes through the servers' routes, and so has none of the three paths.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/commands/`, expected to fail.

**Cost.** None.
