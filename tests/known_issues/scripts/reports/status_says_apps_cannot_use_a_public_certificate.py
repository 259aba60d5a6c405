"""After the tutorial's first two steps, the aggregator gets a public certificate as docs/operations.md says.
SSL_CERT_FILE stands for the system's authorities. `status` must not say that apps cannot connect while they
do. --control: it keeps the certificate from `certs`.

Needs `openssl`. Half a minute.
"""

import os
import re
import subprocess
from pathlib import Path

from tests.known_issues.rigs.newcomer import CONTROL, Bug, need, run, say, status, until


def case(site):
    site.certs()
    site.start_all()
    site.init("privacy=off goal=2 quorum=2")
    host, new = (
        site.aggregators[0],
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 300",
    )
    for line in (
        f"{new} -subj /CN=public -keyout system.key -out system.crt -addext keyUsage=keyCertSign",
        f"{new} -subj /CN=fold -CA system.crt -CAkey system.key -addext subjectAltName=IP:{host} "
        f"-addext basicConstraints=CA:FALSE -keyout certs/hosts/{host}/public.key -out certs/hosts/{host}/public.crt",
    ):
        subprocess.run(line.split(), check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(Path("system.crt").resolve())
    own, operators = Path(f"certs/hosts/{host}/aggregator.toml"), Path("certs/operator/operator.toml")
    if not CONTROL:
        own.write_text(own.read_text().replace("phones.", "public."))
        operators.write_text(re.sub(r"(?m)^ca = .*\n", "", operators.read_text(), count=1))
    site.stop(host)
    site.start(host, "aggregator")
    need(until(lambda: "round" in status(), 40), "a status")
    receipts = site.round(["acme"] * 2)  # They pin the root key, and have no `ca`.
    say(warnings := status()["warnings"])
    if false := [one for one in warnings if "apps that pin the root key cannot connect:" in one]:
        raise Bug(
            f"{len(receipts)} of 2 apps that pin the root key got receipts, and `status` says: {false[0]}"
        )
    return "2 of 2 apps got receipts, and `status` does not say that they cannot connect"


run(case)
