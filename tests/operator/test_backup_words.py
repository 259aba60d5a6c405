"""Which backup has the last word on a deleted model, and on a key holder's seat."""

from pathlib import Path
from types import SimpleNamespace

from layerfold.operator import backup_history
from layerfold.protocol.masking import Seat


def index(number, lost_rounds=(), holders="", deleted=(), scopes=()):
    seats = {name: Seat(f"https://{name}.test", (name * 64,)) for name in holders}
    return SimpleNamespace(
        newness=(number, number),
        sequence=number,
        taken_at=number,
        secrets=SimpleNamespace(lost_rounds=lost_rounds),
        config=SimpleNamespace(holders=seats, release_floor=0),
        deleted=deleted,
        models={scope: SimpleNamespace(scope=scope) for scope in scopes},
    )


def seated(*indexes):
    return "".join(backup_history.History({Path(str(one.sequence)): one for one in indexes}, {}).holders())


def test_a_cluster_that_went_back_gives_no_removed_holder_its_seat_again():
    before, removed = index(1, holders="abc"), index(5, holders="ab")
    assert seated(before, removed, index(900, lost_rounds=((2, 899),), holders="abc")) == "ab"
    assert seated(before, removed, index(6, holders="abc")) == "abc"


def test_a_model_that_came_back_after_its_deletion_is_not_deleted_when_a_later_backup_lacks_it():
    live, deleted, lacking = index(1, scopes=["de"]), index(2, deleted=("de", "fr")), index(4)
    assert backup_history.deleted_scopes([live, deleted, lacking]) == {"de", "fr"}
    assert backup_history.deleted_scopes([live, deleted, index(3, scopes=["de"]), lacking]) == {"fr"}
