"""A masked round counts 10 phones of acme and 4 of bolt, whose buckets are dropped as `too_small`.
docs/masks.md: "The manifest and the maker's figures say why". --control: bolt has 10 phones too.

Half a minute.
"""

import json

from tests.known_issues.rigs.newcomer import CONTROL, Bug, layerfold, run, say, status

MAKERS = "acme", "bolt", "cora"


def case(site):
    phones = ["bolt"] * (10 if CONTROL else 4) + ["acme"] * 10
    site.certs(makers=MAKERS, holders=MAKERS)
    site.start_all()
    site.init(f"privacy=off goal={len(phones)} quorum=10")
    layerfold("settings --set masks.bits=8", quiet=True)
    layerfold("end-round")
    site.round(phones, masked=True)
    dropped = status()["history"][-1].get("dropped") or {}
    say(text := "\n" + layerfold(f"figures {site.as_maker('bolt')}", quiet=True).text)
    say(json.loads(layerfold(f"figures --json {site.as_maker('bolt')}").stdout)["history"][-1])
    if any(why not in text and why.replace("_", " ") not in text for why in dropped):
        raise Bug(
            f"every layer of bolt's 4 phones was dropped, {dropped}, and `figures` shows 4 phones and no more"
        )
    return f"dropped: {dropped}, and `figures` agrees"


run(case)
