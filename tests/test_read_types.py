"""mypy keeps a read that may be stale from an answer that must not be."""

import re
import subprocess
import sys
from pathlib import Path

MISUSES = """
from layerfold.aggregator.admission.checkin import require_version
from layerfold.aggregator.closing.listing import Lister
from layerfold.aggregator.state.notary import Notary
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.uploads.verdicts import Verdicts
from layerfold.protocol.tickets import Ticket


async def use(tracker: Tracker, notary: Notary, verdicts: Verdicts, lister: Lister, ticket: Ticket) -> None:
    await notary.latest(await tracker.fresh())
    await notary.latest(await tracker.fresh_soon())
    await notary.latest(await tracker.fresh_in_time())
    await notary.latest(await tracker.lately())  # refused
    await notary.latest(await tracker.recent())  # refused
    require_version(await tracker.lately(), 1)  # refused
    await verdicts.decided(await tracker.fresh(), ticket, "")
    await verdicts.decided(await tracker.lately(), ticket, "")
    await verdicts.decided(await tracker.recent(), ticket, "")  # refused
    await lister.begin(await tracker.fresh())  # refused
    if booked := (await tracker.recent()).booked():
        await lister.begin(booked)
        await notary.latest(booked)  # refused
"""


def test_each_kind_of_read_is_refused_where_it_is_too_weak(tmp_path):
    (source := tmp_path / "misuses.py").write_text(MISUSES)
    checked = subprocess.run(
        [sys.executable, "-m", "mypy", "--cache-dir", tmp_path / "cache", "--follow-imports=silent", source],
        cwd=Path(__file__).parents[1],
        capture_output=True,
        text=True,
    )
    found = re.findall(r"misuses\.py:(\d+): error: .*\[([\w-]+)\]", checked.stdout)
    marked = [str(number) for number, line in enumerate(MISUSES.split("\n"), 1) if line.endswith("# refused")]
    assert found == [(number, "arg-type") for number in marked], checked.stdout + checked.stderr
