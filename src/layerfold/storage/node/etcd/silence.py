"""Whether a start may pass over silent nodes, under `start_without_silent_s`. No I/O.

Any majority of disks that forgot nothing has every commit. So this looks for signs of one that forgot.
"""

from collections.abc import Mapping
from typing import NamedTuple

from layerfold.storage.messages import Obstacle, Reached, Report, majority


class Survivor(NamedTuple):
    report: Report
    serving: bool
    reached: Reached | None
    is_copy: bool = False


def objection(voters: Mapping[str, str], survivors: Mapping[str, Survivor]) -> Obstacle | None:
    """Why the other voters must be waited for, if they must."""
    notes = [one.reached or {} for one in survivors.values()]
    known = {name: max(note.get(url, 0) for note in notes) for name, url in voters.items()}
    held = {name: _entries_held(one, voters[name]) for name, one in survivors.items()}
    if forgetful := [name for name, entries in held.items() if entries < max(1, known[name])]:
        return Obstacle(f"the ledger of {min(forgetful)} is gone, or older than it was", "forgot")
    # A node that fell behind has not seen how far the others came, so it cannot vouch for their disks.
    furthest = max(known[name] for name in voters.keys() - survivors.keys())
    unfit = [
        name
        for name, one in survivors.items()
        if one.reached is None or one.report.learner or one.report.in_rescue or held[name] < furthest
    ]
    if len(survivors) < majority(len(voters)):
        return Obstacle("most nodes are silent")
    if len(survivors) - len(unfit) < majority(len(voters)):
        return Obstacle(f"{min(unfit)} cannot tell how far the ledger had come")
    if copied := [name for name, one in survivors.items() if one.is_copy]:
        return Obstacle(f"the files of {min(copied)} are a copy, which may be an old one", "forgot")
    return None


def _entries_held(survivor: Survivor, url: str) -> int:
    """At least. A member that runs reports the log with which it started. An outgrown one has term 0."""
    position, own = survivor.report.position, (survivor.reached or {}).get(url, 0)
    return max(position.entry if position and position.term else 0, own if survivor.serving else 0)
