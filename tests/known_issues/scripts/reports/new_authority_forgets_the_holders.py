"""In a masked cluster the operator runs `certs --new-authority`, and does all that it prints. The makers get
their holders' new files only if it, or `status`, says that they must. Masked rounds must outlast an
aggregator's restart. --control: the makers get the files anyway.

About a minute.
"""

import shutil
import time

from tests.known_issues.rigs.newcomer import CONTROL, Bug, layerfold, run, say, status, until

MAKERS = "acme", "bolt", "cora"


def case(site):
    site.certs(makers=MAKERS, holders=MAKERS)
    site.start_all()
    site.init("privacy=off goal=10 quorum=10")
    layerfold("settings --set masks.bits=8", quiet=True)
    layerfold("end-round")
    site.round(["acme"] * 10, masked=True)

    told = layerfold("certs certs --new-authority").text.splitlines()  # The servers read these very folders.
    time.sleep(4)
    told += [*layerfold("keys replace root.key", quiet=True).text.splitlines(), *status()["warnings"]]
    if CONTROL or any("holder" in line.lower() for line in told if not line.startswith("wrote ")):
        for name, host in site.holders.items():
            for file in ("ca.crt", "holder.key", "holder.crt"):
                shutil.copy(f"certs/holders/{host}/{file}", f"holder-{name}")
    site.stop(site.aggregators[0])
    site.start(site.aggregators[0], "aggregator")
    site.await_ready(site.aggregators)
    before = status()["version"]
    receipts = sum(not isinstance(one, str) for one in site.play(["acme"] * 10, masked=True))
    if not until(lambda: status()["version"] > before, 25):
        say(status()["waiting_for"])
        raise Bug(
            f"nothing told of the holders. After a restart, a round with {receipts} receipts stood still for 25 s"
        )
    return f"the holders got their files, and a round of {receipts} phones was published"


run(case)
