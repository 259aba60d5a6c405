from types import SimpleNamespace

import numpy as np
import pytest
import torch

from layerfold.client.training_text import Text, is_held_out, text_files, windows
from layerfold.errors import LayerfoldError
from layerfold.protocol.recipe import Recipe
from tests.models.tiny import saved


class Letters:
    eos_token_id = 0

    def __call__(self, text, **_):
        return SimpleNamespace(input_ids=[ord(letter) for letter in text])


def read(folder):
    return "".join(map(chr, Text(text_files(folder), Letters()).tokens.tolist()))


def test_a_phone_with_no_file_has_an_empty_text(tmp_path):
    text = Text(text_files(tmp_path, required=False), Letters())
    module = SimpleNamespace(config=SimpleNamespace(get_text_config=object), named_modules=list)
    assert [cut(Recipe(), module, np.random.default_rng()) for cut in (text.batches, text.held_out)] == [
        [],
        [],
    ]


def test_files_as_people_save_them_give_the_clean_text(tmp_path):
    (tmp_path / "A.TXT").write_bytes("\ufeffcafe\u0301\r\nbar\r\n\r\n".encode())
    (tmp_path / "._A.TXT").write_bytes(b"\0\5\26\7")
    (tmp_path / "empty.txt").touch()
    (tmp_path / "more.txt").mkdir()
    (tmp_path / "more.txt" / "b.txt").write_text("baz")
    assert read(tmp_path) == "café\nbar\0baz\0"


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "cp1252"])
def test_another_encoding_is_named_with_its_file(tmp_path, encoding):
    (tmp_path / "notes.txt").write_text("café" if encoding == "cp1252" else "cafe", encoding)
    with pytest.raises(LayerfoldError, match=r"notes\.txt.*UTF-8"):
        read(tmp_path)


def test_a_folder_without_text_is_named(tmp_path):
    with pytest.raises(LayerfoldError, match=r"no \.txt file"):
        read(tmp_path)
    with pytest.raises(LayerfoldError, match="not a folder"):
        read(tmp_path / "missing")


@pytest.mark.parametrize("count", range(9))
def test_windows_predict_each_token_once(count):
    predicted = [token for run in windows(torch.arange(count), 3) for token in run[1:].tolist()]
    assert predicted == list(range(1, count))


@pytest.mark.parametrize(("window", "context", "length"), [(5, 64, 5), (64, 6, 6)])
def test_batches_follow_the_recipe_within_the_models_context(tmp_path, window, context, length):
    (tmp_path / "a.txt").write_text("a" * 20)
    module = saved(tmp_path / "model", "gpt2", n_positions=context)
    text = Text([tmp_path / "a.txt"], Letters())
    batches = text.batches(Recipe(steps=3, window=window), module, np.random.default_rng(0))
    assert [batch.shape for batch in batches] == [(1, length)] * 3


def test_held_out_text_is_never_trained_on_as_text_grows_and_the_window_changes(tmp_path):
    module = saved(tmp_path / "model", "gpt2", n_positions=64)
    letters = "".join(map(chr, range(0x4E00, 0x4E00 + 20_000)))  # Each occurs once.
    trained, scored, rng = set(), set(), np.random.default_rng(0)
    for count, window in ((5_000, 16), (12_345, 64), (20_000, 33)):
        (tmp_path / "a.txt").write_text(letters[:count], "utf-8")
        text, recipe = Text([tmp_path / "a.txt"], Letters()), Recipe(steps=10_000, window=window)
        for seen, cut in ((trained, text.batches), (scored, text.held_out)):
            seen.update(token for batch in cut(recipe, module, rng) for token in batch[0].tolist())
    assert trained & scored <= {Letters.eos_token_id}
    assert 0.05 < len(scored) / 20_000 < 0.15 and len(trained | scored) > 19_990


def test_linked_folders_are_read_and_a_broken_link_is_named(tmp_path):
    for name in "text", "delivered":
        (tmp_path / name).mkdir()
    (tmp_path / "delivered/notes.txt").touch()
    (tmp_path / "delivered/back").symlink_to(tmp_path / "text")
    (tmp_path / "text/bolt").symlink_to(tmp_path / "delivered")
    assert text_files(tmp_path / "text") == [tmp_path / "text/bolt/notes.txt"]
    (tmp_path / "text/acme").symlink_to(tmp_path / "gone")
    with pytest.raises(LayerfoldError, match="text/acme"):
        text_files(tmp_path / "text")


def test_no_trained_token_is_held_out_once_a_file_has_grown_or_lost_its_front():
    tokens, trained = np.arange(3000), np.zeros(3000, bool)
    for end in range(1, 3000):
        start = max(0, end - 500)
        marks = is_held_out(tokens[start:end])
        assert not (marks & trained[start:end]).any()
        trained[start:end] |= ~marks


@pytest.mark.parametrize("merging", [[], [0], [0, 0]])
def test_no_trained_token_is_held_out_once_a_file_with_an_end_of_text_token_has_grown(merging):
    trained, leaked = set(), set()
    for end in range(200, 3000):
        tokens = np.array([*range(2, end), *merging, Letters.eos_token_id])  # As `Text` reads a file.
        marks = is_held_out(tokens)
        leaked |= trained.intersection(tokens[marks].tolist()) - {Letters.eos_token_id}
        trained.update(tokens[~marks].tolist())
    assert not leaked


def test_a_short_file_that_was_trained_on_is_not_held_out_under_a_new_name(tmp_path):
    module = SimpleNamespace(config=SimpleNamespace(get_text_config=object), named_modules=list)

    def letters(cut):
        text = Text(text_files(tmp_path), Letters())
        batches = cut(text, Recipe(steps=100), module, np.random.default_rng(0))
        return {token for batch in batches for token in batch[0].tolist()} - {0}

    for number in range(100):
        (tmp_path / f"{number}.txt").write_text(chr(0x4E00 + number) * 5, "utf-8")
    trained = letters(Text.batches)
    for path in text_files(tmp_path):
        path.rename(path.with_stem(f"old-{path.stem}"))
    assert len(trained) > 80 and not trained & letters(Text.held_out)
