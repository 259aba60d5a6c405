"""Nothing is stored or sent that the previous release would drop or misread, until an upgrade is finished."""

import contextlib
import json
import sqlite3
from pathlib import Path
from typing import Literal

import msgspec
import pytest
from msgspec import UNSET, UnsetType

from layerfold.errors import LayerfoldError
from layerfold.holder.disk import FILE_NAME, Disk
from layerfold.protocol import records
from tests.fixtures import fields

RULES = "see CONTRIBUTING.md, on changing a format"


def test_this_release_can_run_beside_the_previous_one():
    assert records.LEDGER_FORMAT - records.OLDEST_WRITTEN_FORMAT in (0, 1), RULES
    now = fields.of_this_release()
    assert now["protocol.settings.RoundSettings"]["quorum"] == ["Int", "dropped"]
    is_unfinished = "This release is not finished" in (Path(__file__).parents[1] / "CHANGELOG.md").read_text()
    assert is_unfinished or fields.path_of(records.LEDGER_FORMAT).exists(), "run `make fixtures`"
    for number in range(records.OLDEST_WRITTEN_FORMAT, records.LEDGER_FORMAT + 1):
        earlier = json.loads(path.read_text()) if (path := fields.path_of(number)).exists() else {}
        assert not list(fields.breaches(earlier, now, number < records.LEDGER_FORMAT)), RULES


OLD = [("phase", Literal["open"]), ("count", int, 0)]


@pytest.mark.parametrize(
    ("changed", "is_stored", "has_next_format", "breach"),
    [
        (OLD, True, False, None),
        ([*OLD, ("more", int, 0)], True, True, "more is new, and dropped"),
        ([*OLD, ("more", int | UnsetType, UNSET)], True, True, None),
        ([*OLD, ("more", int | UnsetType, UNSET)], True, False, "more is new, and dropped if set"),
        ([*OLD, ("more", int, 0)], False, False, None),
        ([("more", int), *OLD], False, True, "more is new, and required"),
        (OLD[:1], True, True, "count has changed"),
        ([OLD[0], ("count", int)], False, True, "count has changed"),
        ([OLD[0], ("count", list[int], [])], True, True, "count has changed"),
        ([("phase", Literal["open", "shut"]), OLD[1]], False, False, "phase has changed"),
    ],
)
def test_a_change_deep_in_a_record_is_found(changed, is_stored, has_next_format, breach):
    def described(own):
        inner = msgspec.defstruct("Inner", own, module="made_up")
        roots = [msgspec.defstruct("Outer", [("parts", dict[str, inner | None])], module="made_up")]
        return fields.described(roots) if is_stored else fields.described((), roots)

    found = list(fields.breaches(described(OLD), described(changed), has_next_format))
    assert found == [f"made_up.Inner.{breach}"] * bool(breach)


def test_a_holders_file_of_a_later_format_is_refused_untouched(tmp_path):
    Disk(tmp_path, "acme").close()
    with contextlib.closing(sqlite3.connect(path := tmp_path / FILE_NAME)) as database:
        database.executescript("UPDATE own SET format = 99; ALTER TABLE promises ADD COLUMN more")
    before = path.read_bytes()
    with pytest.raises(LayerfoldError, match=r"has format 99, .* use the newer release"):
        Disk(tmp_path, "acme")
    assert path.read_bytes() == before
