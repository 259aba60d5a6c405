"""The Helm chart, against a real API server, scheduler and controllers. No pod runs."""

import json
import os
import subprocess
import sys
from collections import Counter

import pytest
import tomli_w
import yaml

from layerfold.operator import deployment
from layerfold.protocol import tokens
from layerfold.sim.chaos import network
from layerfold.support.config import read_toml
from layerfold.trust.keys import load_key
from tests.kit.kubernetes import PATH, ROOT, TOOLS, control_plane, eventually
from tests.kit.pods import files_of

pytestmark = pytest.mark.skipif(not TOOLS.exists(), reason="run scripts/install-kubernetes.sh")
CHART = ROOT / "deploy/helm/layerfold"


@pytest.fixture
async def kubernetes(tmp_path):
    (folder := tmp_path / "kubernetes").mkdir()
    async with control_plane(folder) as started:
        yield started


class Release:
    def __init__(self, kubernetes, namespace, folder):
        self.kubernetes, self.namespace, self.folder = kubernetes, namespace, folder
        labels = {f"pod-security.kubernetes.io/{mode}": "restricted" for mode in ("enforce", "warn")}
        kubernetes.create({"kind": "Namespace", "metadata": {"name": namespace, "labels": labels}})
        self.put_secrets()

    def put_secrets(self):
        self.kubernetes.run(CHART.parent / "secrets.sh", self.folder, "-n", self.namespace)

    def _helm(self, values):
        hosts = self.folder / "hosts.toml"
        command = ["helm", "upgrade", "--install", "layerfold", CHART, "-n", self.namespace]
        return [
            *command,
            "--set",
            f"image=layerfold:1,{values}",
            *[f"--set-file=hosts={hosts}"] * hosts.exists(),
        ]

    def install(self, values=""):
        self.kubernetes.run(*self._helm(values))

    def refusal(self, values=""):
        done = self.kubernetes.attempt(*self._helm(values))
        assert done.returncode
        return done.stderr

    def kubectl(self, *words):
        return self.kubernetes.run("kubectl", *words, "-n", self.namespace)

    def get(self, kinds):
        return self.kubernetes.get(self.namespace, kinds)

    def pods(self, count):
        eventually(lambda: len(self.get("pods")) == count)
        return self.get("pods")

    def evict(self, pod):
        eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}})
        path = f"/api/v1/namespaces/{self.namespace}/pods/{pod}/eviction"
        return self.kubernetes.attempt("kubectl", "create", "--raw", path, "-f", "-", text=eviction)


def certs(tmp_path, **changes):
    folder = tmp_path / "certs"
    deployment.write(folder, deployment.read_hosts(folder).changed(**changes))
    return folder


def hosts(storage=3, ledger=0, aggregators=2, domain=""):
    counts = {"storage": storage, "ledger": ledger, "aggregators": aggregators}
    return {
        role: [f"{role.removesuffix('s')}-{n + 1}{domain}" for n in range(count)]
        for role, count in counts.items()
    }


def add_machines(kubernetes, site, count):
    room = {"cpu": "64", "memory": "256Gi", "ephemeral-storage": "1Ti", "pods": "99"}
    labels = {"topology.kubernetes.io/zone": site}
    kubernetes.create(
        *(
            {
                "kind": "Node",
                "metadata": {"name": name, "labels": labels | {"kubernetes.io/hostname": name}},
                "status": {"capacity": room},
            }
            for name in (f"{site}{n}" for n in range(count))
        )
    )
    kubernetes.run(
        "kubectl",
        "taint",
        "nodes",
        "-l",
        f"topology.kubernetes.io/zone={site}",
        "node.kubernetes.io/not-ready-",
    )


def add_disks(kubernetes, count):
    spec = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
    kubernetes.create(
        *({"kind": "PersistentVolume", "metadata": {"name": f"d{n}"}, "spec": spec} for n in range(count))
    )


def machines(release, role=""):
    pods = release.get("pods").items()
    return [
        pod["spec"]["nodeName"] for name, pod in pods if name.startswith(role) and "nodeName" in pod["spec"]
    ]


def test_servers_are_spread_named_before_they_are_ready_and_drained_one_at_a_time(kubernetes, tmp_path):
    add_disks(kubernetes, 15)
    add_machines(kubernetes, "a", 14)
    add_machines(kubernetes, "b", 5)
    release = Release(kubernetes, "fl", certs(tmp_path, **hosts(9, 5, 3)))
    release.install()
    pods = release.pods(17)
    eventually(lambda: all(pod["status"].get("conditions") for pod in release.get("pods").values()))
    eventually(lambda: len(machines(release, "storage")) >= 2)
    assert sorted(machine[0] for machine in machines(release, "storage")) == ["a", "b"]

    add_machines(kubernetes, "c", 5)
    eventually(lambda: len(machines(release)) == 17)
    for role, shares in ("storage", [3, 3, 3]), ("ledger", [1, 2, 2]):
        assert sorted(Counter(machine[0] for machine in machines(release, role)).values()) == shares
    assert len(set(machines(release, ("storage", "ledger")))) == 14
    assert len(set(machines(release, "aggregator"))) == 3

    def endpoints():
        return {
            (
                one["metadata"]["labels"]["kubernetes.io/service-name"],
                end["targetRef"]["name"],
                end["conditions"]["ready"],
            )
            for one in release.get("endpointslices").values()
            for end in one["endpoints"] or ()
        }

    for is_ready in False, True:
        for number, pod in enumerate(pods, 1):
            kubernetes.report("fl", pod, f"198.51.100.{number}", is_ready)
        wanted = {(pod.removesuffix("-0"), pod, True) for pod in pods}
        wanted |= {("layerfold", pod, is_ready) for pod in pods if pod.startswith("aggregator")}
        eventually(lambda wanted=wanted: endpoints() == wanted)

    def budgets():
        found = release.get("poddisruptionbudgets").values()
        return [(one["status"]["currentHealthy"], one["status"]["disruptionsAllowed"]) for one in found]

    eventually(lambda: budgets() == [(3, 1), (5, 1), (9, 1)])
    for role in "storage", "ledger", "aggregator":
        assert release.evict(f"{role}-1-0").returncode == 0
        assert "disruption budget" in release.evict(f"{role}-2-0").stderr


def test_the_image_changes_only_once_every_server_has_gone(kubernetes, tmp_path):
    add_machines(kubernetes, "a", 2)
    release = Release(kubernetes, "fl", certs(tmp_path, **hosts()))
    release.install()
    release.pods(5)
    eventually(lambda: len(machines(release, "aggregator")) == 2)
    claims = {one["metadata"]["uid"] for one in release.get("pvc").values()}
    for stop in "none", "aggregators":
        assert "stops every server first" in release.refusal(f"image=layerfold:2,stop={stop}")

    release.install("stop=aggregators")
    assert [one["spec"]["replicas"] for one in release.get("statefulsets").values()] == [0, 0, 1, 1, 1]
    assert release.get("cronjobs")["layerfold-backup"]["spec"]["suspend"]
    release.install("stop=all")
    draining = release.pods(2)  # Those on a machine stay until its kubelet says that they have ended.
    assert "aggregator-1 still runs layerfold:1" in release.refusal("image=layerfold:2")

    assert kubernetes.attempt("kubectl", "delete", "pods", *draining, "--force", "-n", "fl").returncode == 0
    release.install("image=layerfold:2")
    assert {pod["spec"]["containers"][0]["image"] for pod in release.pods(5).values()} == {"layerfold:2"}
    kubernetes.run("helm", "uninstall", "layerfold", "-n", "fl")
    left = [one["metadata"] for one in release.get("pvc").values()]
    assert {one["uid"] for one in left if "deletionTimestamp" not in one} == claims and len(claims) == 4


def test_each_pod_has_only_its_own_keys_and_the_rules_are_the_projects(kubernetes, tmp_path):
    folder = certs(tmp_path, **hosts(), holders=["acme.example"])
    release = Release(kubernetes, "fl", folder)
    assert "maker's own" in release.refusal("holder.enabled=true")
    assert "stop" in release.refusal("stop=true") and "replicas" in release.refusal("storage.replicas=5")
    assert "set `image`" in release.refusal("image=")
    for wrong, why in ("storage-1.other.svc", "cannot be a Service's name"), ("storage-1.fl", "is taken"):
        certs(tmp_path, storage=[wrong])
        assert why in release.refusal()
        certs(tmp_path, forget=[wrong])
    certs(tmp_path, public_names=["fl.example"])
    release.put_secrets()

    everything = "image=layerfold:1,operator.enabled=true,prometheus.enabled=true"
    options = CHART, "--set", everything, f"--set-file=hosts={folder}/hosts.toml"
    kubernetes.run("helm", "lint", CHART)
    kubernetes.run("helm", "lint", "--strict", *options)
    rendered = {one["kind"]: one for one in yaml.safe_load_all(kubernetes.run("helm", "template", *options))}
    assert rendered["PrometheusRule"]["spec"] == yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())

    release.install()
    release.kubectl("create", "job", "backup-0", "--from=cronjob/layerfold-backup")
    pods = release.pods(5) | {"backup": release.get("jobs")["backup-0"]["spec"]["template"]}
    secrets = {name: one for name, one in release.get("secrets").items() if one["type"] == "Opaque"}
    assert len(secrets) == 6 and not any("annotations" in one["metadata"] for one in secrets.values())
    for name, pod in pods.items():
        (volume,) = (one for one in pod["spec"]["volumes"] if one.keys() & {"secret", "projected"})
        own = (folder / "hosts" / name.removesuffix("-0")).glob("*")
        if name == "backup":
            own = (folder / "operator" / n for n in ("operator.toml", "ca.crt", "cluster.crt", "cluster.key"))
        assert files_of(volume, secrets) == {path.name: path.read_bytes() for path in own}


def new_public_key(path):
    subprocess.run([sys.executable, "-m", "layerfold", "keys", "generate", path], check=True)
    return tokens.public_hex(load_key(path))


def test_the_pods_commands_play_a_masked_round_through_a_drain_and_a_full_stop(kubernetes, tmp_path):
    if why := network.why_unavailable():
        pytest.skip(why)
    makers = "acme", "bolt", "core"
    folder = certs(tmp_path, **hosts(3, 3, 2, ".fl.svc"), holders=[f"{name}.example" for name in makers])
    places = {name: folder / "holders" / f"{name}.example" for name in makers}
    pins = {name: [new_public_key(place / "identity.key")] for name, place in places.items()}
    trust = {"holders": pins, "makers": {"acme": [new_public_key(tmp_path / "acme.pem")]}}

    release = Release(kubernetes, "fl", folder)
    release.install("operator.enabled=true,operator.withBackups=true")
    release.kubectl("create", "job", "backup", "--from=cronjob/layerfold-backup")
    found = {f"{pod['spec']['subdomain']}.fl.svc": pod for pod in release.pods(9).values()}
    found["operator"] = found.pop("operator.fl.svc")
    found["backup"] = release.get("jobs")["backup"]["spec"]["template"]
    secrets = release.get("secrets")
    pods = {host: {"spec": pod["spec"], "namespace": "fl", "secrets": secrets} for host, pod in found.items()}
    for name, place in places.items():
        settings = place / "holder.toml"
        settings.write_text(tomli_w.dumps(read_toml(settings) | trust | {"name": name}))
        (own := Release(kubernetes, name, place)).install("holder.enabled=true")
        pods[place.name] = {
            "spec": own.pods(1)["holder-0"]["spec"],
            "namespace": name,
            "secrets": own.get("secrets"),
        }

    (tmp_path / "pods.json").write_text(json.dumps({"pods": pods, "pins": pins}))
    play = [*network.ENTER, sys.executable, "-m", "tests.deploy.play", tmp_path]
    said = subprocess.check_output(play, cwd=ROOT, env=os.environ | {"PATH": PATH}, text=True, timeout=500)
    assert "The backup is whole" in said
