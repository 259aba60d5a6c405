"""Tells an operator why fewer phones are invited than the round wants, and what helps."""

from layerfold.aggregator.state.view import View
from layerfold.protocol.records import Limit

_CAUSES: dict[Limit, str] = {
    "downloads": "downloads are queueing. Put a CDN in front (files_url), add aggregators, or lower the goal",
    "uploads": "uploads are queueing. Add aggregators, or lower the goal",
    "commits": (
        "receipts would take too long. If that is so everywhere, add storage nodes, retire dead ones or "
        "lower the goal. If not, look at those machines"
    ),
    "trips": (
        "phones took too long from invitation to receipt, and many missed the deadline. Look at the CDN, or "
        "raise phone_s if phones are that slow by themselves"
    ),
}


def warnings(view: View) -> list[str]:
    found = []
    for limit, cause in _CAUSES.items():
        held = (key for key, told in view.traffic.items() if told.limit == limit and key in view.members)
        if names := ", ".join(sorted(view.members[key].name for key in held)):
            found.append(
                f"Overloaded, so rounds may be smaller. Invitations are held back at {names}: {cause}."
            )
    return found
