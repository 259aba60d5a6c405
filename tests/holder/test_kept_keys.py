"""Which box keys a holder's disk keeps for open rounds."""

import contextlib
import sqlite3

import pytest

from layerfold.holder.disk import FILE_NAME, Disk


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(Disk(tmp_path, "acme")) as made:
        for _ in range(3):
            made.add_key(0, "", keep=3)
        yield made


def kept_for_rounds(disk):
    disk.add_key(0, "", keep=1, more_if_open=90)
    return [key.number for key in disk.keys()[:-1]]


def test_a_former_leaders_late_requests_do_not_free_the_open_rounds_key(disk):
    disk.note_open("model", 8, b"open", 2)
    disk.note_open("model", 7, b"published", 1)
    disk.note_finished(b"published")
    assert kept_for_rounds(disk) == [2]


def test_a_finished_round_frees_the_keys_of_its_models_unused_and_earlier_terms(disk):
    disk.note_open("other", 1, b"another model's", 1)
    disk.note_open("model", 7, b"missed its finish", 2)
    disk.note_open("model", 8, b"stored", 3)
    disk.note_open("model", 8, b"lost the race", 3)
    disk.note_finished(b"stored")
    assert kept_for_rounds(disk) == [1]


def test_a_model_keeps_keys_for_a_bounded_number_of_terms(disk):
    for number in range(100):
        disk.note_open("model", number, bytes([number]), 1 if number < 50 else 2)
    assert kept_for_rounds(disk) == [2]


def test_a_file_of_format_2_keeps_its_open_rounds_key(disk, tmp_path):
    disk.close()
    with contextlib.closing(sqlite3.connect(tmp_path / FILE_NAME)) as database:
        database.executescript("""
            UPDATE own SET format = 2;
            DROP TABLE promises;
            CREATE TABLE open_rounds (model TEXT PRIMARY KEY, terms BLOB, key INTEGER);
            INSERT INTO open_rounds VALUES ('model', x'00', 2);
        """)
    with contextlib.closing(Disk(tmp_path, "acme")) as upgraded:
        assert kept_for_rounds(upgraded) == [2]
