# A command with no mark could still act late

**Found by.** The model that gave commands their marks, while reading its own fix.

**How it showed.** `resume` was sent with no `Layerfold-Command` header, as release 0.3.0 sends it. The operator then paused the cluster, a proxy delivered a copy of the first request, and rounds went on.

**Cause.** The mark was optional, so that old clients kept working. Such a request was only dropped if its connection had closed.

**Fix.** A change with no header is `bad_request`, with a message that names the step. The token is judged first, so a stranger still hears `bad_token`. The operator's machine is now upgraded before the aggregators: the new client commands both kinds. When an old aggregator has no marks to give, it sends mark 0, which an old one ignores and a new one answers with `stale`.

**What did not work.** Protecting the request by its token, on paper. A token of 0.3.0 has an end but no start and no id, a `token_file` or a long-running `OperatorClient` sends the same one with every command, and two that are made in one second are equal. So a late copy of `resume` and a new `resume` are the same bytes, and no server can tell them apart.

**Test.** `test_a_request_with_no_mark_changes_nothing_and_is_told_what_to_send` in `tests/operator/test_once.py`. `tests/test_rolling_upgrade.py` runs the new command against each old release, and theirs against the new.

**Cost.** Commands of 0.3.0 and earlier can read a new cluster, but not change it. That includes an `evaluate --follow` that is left running.

**Since.** Rolling upgrades and their test went in `49d0b121`.
