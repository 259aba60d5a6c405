"""With the tutorial's host names, the chart's PodMonitor gives Prometheus an address that only resolves in
the cluster's own namespace. A Prometheus in `monitoring` never scrapes it.

Needs prometheus, .tools/kubernetes and `unshare --net --mount`. About 30 s. The real Prometheus gets the
names that Kubernetes resolves from another namespace, and a real aggregator to scrape. --control: the hosts
are named NAME.fl.svc.
"""

import os
import subprocess
import sys

from tests.known_issues.rigs import contracts as rig

if not os.environ.get("RIG_IS_INSIDE"):
    unshare = ["unshare", "--net", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*unshare, "true"]).returncode:
        print("NO SETUP: this needs `unshare --net --mount`")
        sys.exit(2)
    sys.exit(
        subprocess.run(
            [*unshare, sys.executable, *sys.argv], env=os.environ | {"RIG_IS_INSIDE": "1"}
        ).returncode
    )


async def case(folder):
    domain = ".fl.svc" * rig.CONTROL
    certs = rig.certs(rig.tutorial_certs(folder / "certs", domain), "--data-dir", folder / "data")
    try:
        objects = rig.rendered(certs, "fl", "prometheus.enabled=true")
    except subprocess.CalledProcessError as error:
        assert b"execution error" in error.stderr and not rig.CONTROL, error.stderr
        return f"the chart refuses: {error.stderr.decode().splitlines()[0][:200]}"
    names = " ".join(f"aggregator-1.fl{end}" for end in ("", ".svc", ".svc.cluster.local"))
    for name, text in ("hosts", f"127.0.0.1 localhost {names}\n"), ("nsswitch.conf", "hosts: files\n"):
        (folder / name).write_text(text)
        subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    token = subprocess.check_output(
        ["layerfold", "token", "viewer", "--config", certs / "operator/operator.toml"]
    )
    job = rig.scrape_job(objects, "fl", certs / "operator/ca.crt", token.decode().strip())
    words = ["layerfold", "aggregator", "--config", certs / f"hosts/aggregator-1{domain}/aggregator.toml"]
    with subprocess.Popen(words, stderr=subprocess.DEVNULL) as aggregator:
        try:
            with rig.prometheus_in(folder / "prometheus", [job], []) as ask:
                rig.until(lambda: [one for one in rig.targets(ask) if one["health"] == "up"], 45)
                (target,) = rig.targets(ask)
            assert aggregator.poll() is None
        finally:
            aggregator.kill()
    if target["health"] != "up":
        raise rig.Bug(f"no scrape worked in 45 s: {target['lastError']}")
    return f"{target['scrapeUrl']} is scraped"


rig.run(case)
