"""`certs` made every folder two years ago, less 70 s. The operator has since renewed the cluster's
certificates as docs/operations.md says, which reaches no key holder. `status` must warn 60 days before a
certificate ends. --control: the makers have taken their renewed certificates too.

Needs `faketime`. About two minutes.
"""

import shutil
import time
from pathlib import Path

from cryptography import x509
from tests.known_issues.rigs.newcomer import CONTROL, Bug, layerfold, need, run, say, status

MAKERS = "acme", "bolt", "cora"


def case(site):
    need(shutil.which("faketime"), "faketime")
    site.certs(makers=MAKERS, holders=MAKERS, before=["faketime", "-f", f"-{730 * 86400 - 70}"])
    layerfold("certs certs", quiet=True)
    for name, host in site.holders.items() if CONTROL else ():
        shutil.copy(f"certs/holders/{host}/holder.crt", f"holder-{name}")
    ends = x509.load_pem_x509_certificate(
        Path("holder-acme/holder.crt").read_bytes()
    ).not_valid_after_utc.timestamp()
    site.start_all()
    site.init("privacy=off goal=10 quorum=10")
    layerfold("settings --set masks.bits=8", quiet=True)
    layerfold("end-round")
    site.round(["acme"] * 10, masked=True)

    warned = [one for one in status()["warnings"] if "certificate" in one.lower()]
    first = min(value for name, value in site.metrics().items() if "cluster_certificate_expiry" in name)
    left_s, told_days = ends - time.time(), (first - time.time()) / 86400
    need(left_s > 0, "a masked round before the certificates ended")
    say(
        f"the holders' certificates end in {left_s:.0f} s. Warnings: {warned}. The metric says {told_days:.0f} days"
    )
    if warned and told_days < 60:
        return f"`status` and the metric warned {left_s:.0f} s ahead"
    time.sleep(min(left_s, 70) + 2)
    site.stop(site.aggregators[0])  # A rolling restart. Open connections would hide the end for a while.
    site.start(site.aggregators[0], "aggregator")
    site.await_ready(site.aggregators)
    before = status()["version"]
    got = site.play(["acme"] * 10, masked=True, seconds=12)
    time.sleep(12)
    now = status()
    say(now["waiting_for"], now["holders"][0].get("trouble"))
    if now["version"] == before:
        raise Bug(
            f"{left_s:.0f} s before all 3 holders' certificates ended, `status` had no warning and the metric gave "
            f"{told_days:.0f} days. Then masked rounds stopped, with {sum(not isinstance(one, str) for one in got)} "
            "receipts waiting"
        )
    return f"the certificates have {left_s / 86400:.0f} days left, and version {now['version']} came"


run(case)
