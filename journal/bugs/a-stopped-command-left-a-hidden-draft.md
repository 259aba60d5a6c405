# A command that was stopped left a hidden draft

**Found by** a model that tried other projects' bug reports on this one.

**How it showed.** Three exports were stopped by SIGTERM, and three folders `.export-*` with parts of the weights stayed beside the fourth. Every file that a command writes had the same gap, private keys included.

**Cause.** Drafts were `TemporaryDirectory`s, which SIGTERM's default action skips. Nothing could tell a dead run's draft from a live one's, so nothing removed them.

**Fix.** `support/drafts.py` makes every draft, and its process holds a lock on it. On SIGTERM or SIGHUP a command removes its drafts, and then ends by that signal as before. After SIGKILL or a power cut, the next process that writes in that folder removes the drafts that nobody has locked.

**Weighed.** Turning SIGTERM into an exception would wait for every worker thread, and would run each command's handlers of errors. Going by a draft's age or process id is wrong on a shared disk. Drafts of 0.6.0 are left alone, since `.export-` and eight letters could be a user's folder.

**Test.** `tests/support/test_drafts.py`.

**Cost.** A process lists a folder once before it first writes there.
