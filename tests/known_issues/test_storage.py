"""What is still wrong with the storage nodes."""

from functools import partial

import pytest

from layerfold.protocol.records import StorageMap
from layerfold.storage import roles
from tests.storage.test_changes import named, risks, walk


@pytest.mark.xfail(reason="two minorities are half of the voters at a step that no order avoids", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))
