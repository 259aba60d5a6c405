import contextlib

from layerfold.client.training_text import text_files
from layerfold.errors import LayerfoldError


def test_a_phone_finds_its_text_beside_a_dead_link_to_a_photo(tmp_path):
    (tmp_path / "a.txt").write_text("some text")
    (tmp_path / "photo.jpg").symlink_to(tmp_path / "deleted.jpg")
    found = None
    with contextlib.suppress(LayerfoldError):
        found = text_files(tmp_path, required=False)
    assert found == [tmp_path / "a.txt"]
