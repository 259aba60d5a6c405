"""A folder of users' files, as people save them."""

import os
import re
from collections import Counter

import pytest

pytest.importorskip("torch")

from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal import live, users
from layerfold.sim.rehearsal.scale import Scale


def folder_of(place, files):
    for name, data in files.items():
        (place / name).parent.mkdir(parents=True, exist_ok=True)
        (place / name).write_bytes(data)
    return place


@pytest.mark.parametrize(
    ("name", "data", "words"),
    [
        ("acme/bob.txt", "grüße".encode("latin-1"), "bob.txt as UTF-8"),
        ("acme/bob.txt", "hello".encode("utf-16"), "bob.txt as UTF-8"),
        ("acme/bob.txt", "hello".encode("utf-16-le"), "bob.txt holds NUL"),
        ("acme/bob.txt", b"a " * users.MOST_BYTES, "bob.txt gives one user 8,000,000 bytes"),
        ("bob.txt", b"hello", "bob.txt belongs to no maker"),
        ("Acme Ltd/bob.txt", b"hello", "Acme Ltd: a maker's name is"),
    ],
    ids=["latin-1", "utf-16", "utf-16-le", "huge", "no maker", "odd maker"],
)
def test_a_bad_file_is_named(tmp_path, name, data, words):
    with pytest.raises(LayerfoldError, match=re.escape(words)):
        users.read(folder_of(tmp_path, {"acme/ann.txt": b"hello", name: data}))


def test_files_that_are_left_out_are_named(tmp_path):
    left_out = {"acme/bob.txt": b"\xef\xbb\xbf \r\n", "acme/cy.docx": b"PK", "acme/.DS_Store": b"\0"}
    found = users.read(folder_of(tmp_path, {"acme/ann.txt": b"hello"} | left_out))
    assert found.makers == {"acme": 1}
    assert [note.rpartition("/")[2] for note in found.notes] == ["bob.txt", "cy.docx"]
    (tmp_path / "acme/ann.txt").unlink()
    with pytest.raises(LayerfoldError, match=r"has any text: .*bob\.txt"):
        users.read(tmp_path)


def test_files_are_named_at_any_depth(tmp_path):
    left_out = "acme/bob/export.json", "acme/dee/2020/old.csv", "everyone.jsonl"
    (folder_of(tmp_path, dict.fromkeys(["acme/ann.txt", *left_out], b"hello")) / "acme/loop").symlink_to(
        tmp_path
    )
    assert users.read(tmp_path).notes[0].endswith(", ".join(str(tmp_path / name) for name in left_out))


def test_a_silent_users_place_goes_to_no_maker_that_has_its_share(tmp_path):
    names = [f"{maker}/{n}.txt" for maker in ("acme", "bolt") for n in range(12)]
    folder = users.read(folder_of(tmp_path, dict.fromkeys(names, b"hello")))
    settings = RoundSettings(goal=8, quorum=1)
    for silent, due in (folder.users[:7], {"acme": 4, "bolt": 4}), (folder.users[:12], {"bolt": 8}):
        for number in range(10):
            waiting, seated = folder.arrivals(settings, 0, number), []
            while coming := folder.next_seated(settings, waiting, seated):
                seated += (user for user in coming if user not in silent)
            assert Counter(user.maker for user in seated) == due


@pytest.mark.parametrize("quorum", [1, 20])
@pytest.mark.parametrize("sizes", [(6, 6), (40, 1), (40, 3, 3), (1,)])
def test_the_settings_that_simulate_advises_are_valid_and_can_be_filled(tmp_path, sizes, quorum):
    names = [f"m{maker}/{n}.txt" for maker, size in enumerate(sizes) for n in range(size)]
    folder = users.read(folder_of(tmp_path, dict.fromkeys(names, b"hello")))
    said = live._too_few(folder, RoundSettings(goal=1000, quorum=quorum))
    advised = {name: int(value) for name, value in re.findall(r"--set (\w+)=(\d+)", said)}
    settings = RoundSettings(**{"quorum": quorum} | advised)
    assert settings.quorum <= settings.goal <= folder.seats(settings)
    private = RoundSettings(fleet=1_000_000, privacy=BudgetSettings(epsilon=8, rounds=1200))
    assert "end-round" not in live._too_few(folder, private)


def test_any_name_makes_a_phone_and_a_user_may_be_a_folder(tmp_path):
    names = "Zoë [1].TXT", os.fsdecode(b"\xff.txt"), "a\nb.txt", "dee/1.txt", "dee/2020/2.txt"
    found = users.read(folder_of(tmp_path, {f"acme/{name}": b"hello" for name in names}))
    assert sorted(len(user.paths) for user in found.users) == [1, 1, 1, 2]
    assert len({user.phone for user in found.users if tokens.PHONE_NAME.fullmatch(user.phone)}) == 4


def test_windows_line_ends_and_a_byte_order_mark_change_nothing(tmp_path):
    plain = users.read(folder_of(tmp_path / "a", {"acme/ann.txt": b"one\ntwo"}))
    saved = users.read(folder_of(tmp_path / "b", {"acme/ann.txt": b"\xef\xbb\xbfone\r\ntwo\r\n"}))
    other = users.read(folder_of(tmp_path / "c", {"acme/ann.txt": b"one\nthree"}))
    assert plain.digest == saved.digest != other.digest


def test_a_round_keeps_each_maker_to_its_share_and_shrinks_to_what_the_folder_fills(tmp_path):
    names = [f"big/{n}.txt" for n in range(30)] + [f"small/{n}.txt" for n in range(4)]
    folder = users.read(folder_of(tmp_path, dict.fromkeys(names, b"hello")))
    scale = Scale.of(RoundSettings(goal=1000, quorum=200), folder, None)
    assert (scale.played.goal, scale.played.quorum, scale.real_phones) == (9, 2, 1000)
    assert Counter(user.maker for user in folder.arrivals(scale.played, 0, 1)[:9]) == {"big": 5, "small": 4}
    assert "9 of each round's 1,000 phones" in scale.notes(34, 1)[0]
    assert "can fill only 9 places" in scale.notes(34, 1)[1]
    resting = RoundSettings(fleet=1_000_000, privacy=BudgetSettings(epsilon=8, rounds=1200))
    assert Scale.of(resting, folder, None).real_phones == 2500
