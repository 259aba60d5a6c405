# The median improved while every maker got worse

- **Found by** a model watching the page in Chromium, with known scores.
- **How it showed.** Nine makers scored the release. In a later round eight scored 0.05 higher and the ninth sent too few scores. The page showed eight rows of
  +0.050 and a median of −0.050.
- **Cause.** Each stored median is of the makers that scored in its round, and the page subtracted two of them. Its black line, and the columns of `status` and
  `scores`, put the same medians side by side. It also subtracted across a change of `recipe.window`, which shifts every loss.
- **Fix.** A status restates every median, the baseline's too, over the makers of its newest scores, and gives none where one of them is missing. A baseline
  that was scored on another basis is not given. Stored files are unchanged.
- **Test.** `test_the_median_does_not_improve_because_a_maker_is_missing` and `test_no_change_is_given_across_a_change_of_the_window`, in
  `tests/simulation/test_status.py`.
- **Cost.** When a maker begins to score, earlier versions show no median. An older version's median can differ between two statuses.
