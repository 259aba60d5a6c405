"""A limit of what phones score. docs/scores.md states it."""

import numpy as np
import pytest

from layerfold.client.training_text import is_held_out


@pytest.mark.xfail(strict=True, reason="a passage's side comes from its first tokens, and nothing is saved")
def test_no_trained_token_is_held_out_once_a_line_is_deleted():
    tokens = np.arange(3000)
    trained = tokens[~is_held_out(tokens)]
    for start in range(100, 2900, 15):
        edited = np.delete(tokens, range(start, start + 15))
        assert not np.isin(edited[is_held_out(edited)], trained).any()
