import numpy as np
import pytest

from layerfold.client.training_text import is_held_out

END_OF_TEXT = 0


@pytest.mark.xfail(reason="a run with the end-of-text token can begin a passage")
def test_no_trained_token_is_held_out_once_a_file_with_an_end_of_text_token_has_grown():
    trained, leaked = set(), set()
    for end in range(200, 3000):
        tokens = np.array([*range(2, end), END_OF_TEXT])  # As `read_tokens` gives a file.
        marks = is_held_out(tokens)
        leaked |= trained.intersection(tokens[marks].tolist()) - {END_OF_TEXT}
        trained.update(tokens[~marks].tolist())
    assert not leaked
