# The guard on useless budgets judged the wrong account

**Found by.** A model testing privacy accounts through restores and upgrades.

**How it showed.** After `resume` or `adopt`, what was left was spread over a new period whose noise drowned the goal, and only `status` said so. By reading, a true declaration of spending was refused for the same reason.

**Cause.** `resume` judged the account from before its payment, and `adopt` judged none. `settings` took a declaration for a choice.

**Fix.** `resume` and `adopt` judge what they leave, and refuse. A declaration is taken, with the warning, since refusing it leaves the account too low.

**Test.** `test_resume_judges_the_budget_that_is_left_after_the_lost_rounds`, and `test_what_leaves_too_little_is_refused_if_it_is_a_choice_and_told_if_it_is_a_fact` in `tests/operator/test_one_account.py`.

**Cost.** After a loss, an operator may have to raise `goal` before `resume`.

**Tries and wrong guesses.** I first had `resume` only warn, so that nothing more would stand in a recovery's way. But the manual says that such settings are refused, and raising `goal` is one command.
