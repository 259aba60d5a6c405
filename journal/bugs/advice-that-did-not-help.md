# Advice that was refused, spent a budget, or sent the user elsewhere

Models using 0.7.0 as a new user, and testing its reports, found these. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `simulate --text` advised a goal below the quorum, which `settings` refused. | It looked only at the goal. | It advises a goal and a quorum that the users can fill. | `test_the_settings_that_simulate_advises_are_valid_and_can_be_filled` |
| Its advice to run `end-round` spent 1.28 of a budget of 8 on no phones. | Neither command looked at the budget. | Under a budget or masks it advises `rehearse`. The question of `end-round` names the spending. | The same, and `tests/operator/test_ending_early.py` |
| It waited out a deadline of 600 s for a user with too little text. | Such a user counted as a place. | It names the files and stops, unless the deadline is within a minute. | `test_simulate_names_the_users_for_whom_a_round_would_wait_in_vain` |
| `rehearse` left out files, and whole users, unnamed. | It looked one level deep. | It looks at every depth. | `test_files_are_named_at_any_depth` |
| `--phones 16` played 3, and gave no reason. | `max_maker_share` shrank the goal, unsaid. | A note says so. | `tests/rehearsal/test_users.py` |
| `learning.rte` was answered with `recipe.rate`. | One name was kept for each last part. | The table that the error names comes first. | `tests/test_config.py` |
| `status` sent a stopped local cluster to `systemctl`. | It knew one way to start a node. | It names `layerfold up` too. | `tests/storage/test_outage.py` |
