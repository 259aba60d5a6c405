"""The rule of placement, as `helm template` and `layerfold certs` apply it."""

import subprocess
from collections import Counter

import pytest
import tomli_w

from layerfold.operator import deployment
from layerfold.storage import sites
from layerfold.trust.hosts import Hosts
from tests.kit.kubernetes import ROOT, TOOLS

pytestmark = pytest.mark.usefixtures("only_loopback")

needs_helm = pytest.mark.skipif(not TOOLS.exists(), reason="run scripts/install-kubernetes.sh")


def refusal(folder, placed, role="storage", least=3):
    """`placed` has a letter for each node's site, or a dot for a node that is left to the spread."""
    listed = {"storage": {f"other-{n}": 7400 for n in range(3)}, "aggregators": {"aggregator": 8443}}
    listed[role] = {f"node-{n}": 7400 for n in range(len(placed))}
    (folder / "hosts.toml").write_text(tomli_w.dumps(listed | {"data_dir": "/var/lib/layerfold"}))
    given = [f"--set=sites.of.node-{n}={site}" for n, site in enumerate(placed) if site != "."]
    command = [TOOLS / "helm", "template", ROOT / "deploy/helm/layerfold", *given]
    command += [f"--set=image=layerfold:1,sites.least={least}", f"--set-file=hosts={folder}/hosts.toml"]
    done = subprocess.run(command, env={"HOME": str(folder)}, capture_output=True, text=True)
    assert not done.returncode or "site" in done.stderr.partition("): ")[2], done.stderr
    return done.stderr if done.returncode else None


def outlasts_any_site(placed):
    return all(2 * (len(placed) - held) > len(placed) for held in Counter(placed).values())


@needs_helm
@pytest.mark.parametrize("role", ["storage", "ledger"])
def test_given_sites_are_accepted_exactly_if_the_rest_are_a_majority(tmp_path, role):
    for placed in [
        "a",
        "ab",
        "abc",
        "aab",
        "aabc",
        "abcd",
        "aabbc",
        "aaabc",
        "aabbcc",
        "aaabbc",
        "aaabbbc",
        "aaaabbcc",
        "aaabbbcc",
    ]:
        assert (refusal(tmp_path, placed, role) is None) == outlasts_any_site(placed), placed


@needs_helm
@pytest.mark.parametrize("least", [3, 4])
def test_the_chart_spreads_the_numbers_of_nodes_that_certs_finds_enough_sites_for(tmp_path, least):
    for count in range(1, 10):
        is_safe = outlasts_any_site([n % least for n in range(count)])
        assert (refusal(tmp_path, "." * count, least=least) is None) == is_safe, count
        assert ((sites.sites_needed(count) or 99) <= least) == is_safe, count


@needs_helm
def test_a_given_site_is_judged_with_what_the_spread_may_put_there_first(tmp_path):
    assert "site a could get 2 of the 3" in refusal(tmp_path, "a..")
    assert "site a could get 4 of the 6" in refusal(tmp_path, "aa....")
    assert refusal(tmp_path, "a........") is None


@needs_helm
def test_an_operator_with_one_site_can_say_so(tmp_path):
    assert "sites.least=1" in refusal(tmp_path, ".")
    assert [refusal(tmp_path, placed, least=1) for placed in (".", "aaa", "....")] == [None] * 3


def test_certs_says_when_a_new_number_of_nodes_cannot_outlast_one_of_three_sites(tmp_path):
    def notes(storage, ledger=0):
        listed = Hosts().changed(
            storage=[f"s{n}" for n in range(storage)],
            ledger=[f"l{n}" for n in range(ledger)],
            aggregators="a",
        )
        return " ".join(deployment.write(tmp_path, listed).notes)

    assert "With 2 storage nodes, rounds stop whenever one is down" in notes(2)
    assert notes(3) == ""
    assert "4 storage nodes outlast the loss of a site only on 4 sites" in notes(4)
    assert notes(4) == notes(6) == ""
    assert "Give the ledger 3 or 6 nodes" in notes(5) and "Give the ledger 3 or 6 nodes" in notes(7)
    assert "4 ledger nodes" in notes(6, ledger=4)
    assert "With 5 ledger nodes" in notes(6, ledger=5)
    assert notes(11, ledger=6) == ""


def test_only_three_or_six_voters_can_do_without_any_one_of_three_sites():
    assert [n for n in range(1, 16) if sites.can_suspend_a_site(n) and sites.sites_needed(n) == 3] == [3, 6]
