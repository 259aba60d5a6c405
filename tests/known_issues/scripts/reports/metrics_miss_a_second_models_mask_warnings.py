"""The first model has no masks, and a second has. A maker's new key is added, and no holder lists it. `status
--name de` warns that its phones sit out, so `layerfold_cluster_warnings{model="de"}` must count that.
--control: the holders list the key.

Under two minutes.
"""

from tests.known_issues.rigs.newcomer import CONTROL, Bug, layerfold, run, say, status, until

MAKERS = "acme", "bolt", "cora"


def case(site):
    site.certs(makers=MAKERS, holders=MAKERS)
    layerfold("keys generate dune.pem", quiet=True)
    for name in MAKERS if CONTROL else ():
        site.write_holder(name, (*MAKERS, "dune"))
    site.start_all()
    site.init("privacy=off goal=10 quorum=10")
    layerfold("makers add dune dune.pem.pub")
    site.init("privacy=off goal=10 quorum=10 masks.bits=8", "de")
    say(warnings := status("de")["warnings"])

    def counts():
        return {name: value for name, value in site.metrics().items() if "cluster_warnings" in name}

    if not until(
        lambda: sum(counts().values()) >= len(warnings), 70, 3
    ):  # An idle model is read once a minute.
        raise Bug(f"`status --name de` has {len(warnings)} warning, and for 70 s the metrics had {counts()}")
    return f"{len(warnings)} warnings, and {counts()}"


run(case)
