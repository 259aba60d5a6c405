"""The Helm chart, against a real API server, scheduler and controllers. No pod runs."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections import Counter

import pytest
import tomli_w
import yaml
from cryptography import x509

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
        """No Job runs here, so Helm would wait for the hooks for ever."""
        hosts = self.folder / "hosts.toml"
        command = ["helm", "upgrade", "--install", "layerfold", CHART, "-n", self.namespace, "--no-hooks"]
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

    def with_env(self, spec):
        """As a kubelet fills it in when it starts the container."""
        for one in spec["containers"][0]["env"]:
            if source := one.pop("valueFrom", {}).get("configMapKeyRef"):
                one["value"] = self.get("configmaps")[source["name"]]["data"][source["key"]]
        return spec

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


def on_three_sites(kubernetes, tmp_path):
    add_disks(kubernetes, 9)
    for site in "abc":
        add_machines(kubernetes, site, 3)
    (release := Release(kubernetes, "fl", certs(tmp_path, **hosts()))).install()
    eventually(lambda: len(machines(release)) == 5)
    return release


def test_a_stopped_node_counts_against_a_drain(kubernetes, tmp_path):
    release = on_three_sites(kubernetes, tmp_path)
    release.kubectl("scale", "statefulset", "storage-1", "--replicas=0")
    eventually(lambda: "deletionTimestamp" in release.get("pods")["storage-1-0"]["metadata"])
    kubernetes.attempt("kubectl", "delete", "pod", "storage-1-0", "--force", "-n", "fl")
    for number, pod in enumerate(release.pods(4), 1):
        kubernetes.report("fl", pod, f"198.51.100.{number}", True)
    eventually(lambda: release.get("pdb")["layerfold-storage"]["status"]["currentHealthy"] == 2)
    assert "disruption budget" in release.evict("storage-2-0").stderr


def test_after_any_change_of_nodes_the_rest_are_a_majority_without_any_site(kubernetes, tmp_path):
    """No garbage is collected here, so a replaced node's pod goes on counting in the spread."""

    def site_of(name):
        return eventually(lambda: machines(release, name))[0][0]

    release = on_three_sites(kubernetes, tmp_path)
    first, second, last = (site_of(f"storage-{n}") for n in (1, 2, 3))
    certs(tmp_path, storage=["storage-4", "storage-5"], forget=["storage-3"])
    assert "one storage node at a time" in release.refusal()
    certs(tmp_path, forget=["storage-5"])
    assert f"site {first} would have 2 of the 3" in release.refusal(f"sites.of.storage-4={first}")
    kubernetes.run("kubectl", "taint", "nodes", *(f"{last}{n}" for n in range(3)), "dear:PreferNoSchedule")
    release.install()
    assert site_of("storage-4") == last

    certs(tmp_path, storage=["storage-5"])
    assert "one site would have 2 of the 4" in release.refusal()
    assert f"site {first} would have 2 of the 4" in release.refusal(f"sites.of.storage-5={first}")
    certs(tmp_path, storage=["storage-6"])
    given = f"sites.of.storage-5={first},sites.of.storage-6="
    assert f"site {first} would have 3 of the 5" in release.refusal(given + first)
    release.install(given + second)
    assert (site_of("storage-5"), site_of("storage-6")) == (first, second)
    certs(tmp_path, forget=["storage-2"])
    assert f"site {first} would have 2 of the 4" in release.refusal()
    certs(tmp_path, forget=["storage-4"])
    assert f"site {first} would have 2 of the 3" in release.refusal()


def test_the_heir_of_one_of_six_nodes_is_barred_from_sites_that_have_two(kubernetes, tmp_path):
    add_disks(kubernetes, 9)
    for site in "abc":
        add_machines(kubernetes, site, 4)
    (release := Release(kubernetes, "fl", certs(tmp_path, **hosts(6)))).install()
    eventually(lambda: len(machines(release, "storage")) == 6)
    ((site, _),) = machines(release, "storage-6")
    kubernetes.run("kubectl", "taint", "nodes", *(f"{site}{n}" for n in range(4)), "dear:PreferNoSchedule")
    certs(tmp_path, storage=["storage-7"], forget=["storage-6"])
    release.install()
    assert eventually(lambda: machines(release, "storage-7"))[0][0] == site


def rendered(tmp_path, *options):
    command = [TOOLS / "helm", "template", CHART, "--set=image=layerfold:1,prometheus.enabled=true", *options]
    text = subprocess.check_output(command, env={"HOME": str(tmp_path)})
    return {one["kind"]: one.get("spec") or one.get("data") for one in yaml.safe_load_all(text)}


def test_the_backup_job_sends_to_an_object_store_only_under_a_key(tmp_path):
    listed = f"--set-file=hosts={certs(tmp_path, **hosts())}/hosts.toml"
    store = "-n=fl", listed, "--set=backup.to=s3://vault/fl,backup.storeSecret=aws"
    job = rendered(tmp_path, *store, f"--set=backup.encryptTo={'ab' * 32}")["CronJob"]["jobTemplate"]
    [container] = job["spec"]["template"]["spec"]["containers"]
    assert container["args"][-2:] == ["--to=s3://vault/fl", f"--encrypt-to={'ab' * 32}"]
    assert container["envFrom"] == [{"secretRef": {"name": "aws"}}]
    with pytest.raises(subprocess.CalledProcessError):
        rendered(tmp_path, *store)


def test_each_release_gets_the_projects_rules_for_its_own_namespace(tmp_path):
    listed = f"--set-file=hosts={certs(tmp_path, **hosts())}/hosts.toml"
    releases = [rendered(tmp_path, "-n=fl", one) for one in (listed, "--set=holder.enabled=true")]
    groups = [group for one in releases for group in one["PrometheusRule"]["groups"]]
    (tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": groups}))
    for rule in (rule for group in groups for rule in group["rules"]):
        assert not re.search(r'\b(layerfold_\w+|process_\w+|up)\b(?!\{namespace="fl",)', rule["expr"])
        rule["expr"] = rule["expr"].replace('namespace="fl",', "").replace("{}", "")
        assert rule["labels"].pop("namespace") == "fl"
    assert groups == yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())["groups"]

    ups = {"fl": "0x9", "staging": "1x9"}
    series = [{"series": f'up{{job="layerfold", namespace="{n}"}}', "values": up} for n, up in ups.items()]
    paged = {"expr": 'count(ALERTS{alertstate="firing"})', "eval_time": "5m", "exp_samples": [{"value": 1}]}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [paged]}
    (tmp_path / "test.yml").write_text(yaml.safe_dump({"rule_files": ["rules.yml"], "tests": [test]}))
    if shutil.which("promtool"):
        subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_prometheus_needs_no_name_resolved_and_aws_gets_no_affinity(tmp_path):
    listed = f"--set-file=hosts={certs(tmp_path, **hosts())}/hosts.toml"
    usual, on_aws = (
        rendered(tmp_path, listed),
        rendered(tmp_path, listed, "--kube-version=v1.33.5-eks-113cf36"),
    )
    assert [one["Service"]["sessionAffinity"] for one in (usual, on_aws)] == ["ClientIP", "None"]
    (scrape,) = usual["PodMonitor"]["podMetricsEndpoints"]
    assert "__address__" not in [one["targetLabel"] for one in scrape["relabelings"]]
    shown = x509.load_pem_x509_certificate((tmp_path / "certs/hosts/aggregator-1/phones.crt").read_bytes())
    names = shown.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert x509.DNSName(scrape["tlsConfig"]["serverName"]) in names


def test_servers_get_the_one_limit_that_stops_a_piped_core_dump(tmp_path):
    found = rendered(tmp_path, "--set=holder.enabled=true")
    (container,) = found["StatefulSet"]["template"]["spec"]["containers"]
    env = {"PATH": PATH, "OTHERS_RUN": found["ConfigMap"]["runs"]}
    look = [*container["command"], "cat", "/proc/self/limits", "/proc/self/coredump_filter"]
    for before in [], ["prlimit", "--core=0"]:
        seen = subprocess.check_output([*before, *look], env=env, text=True)
        assert re.search(r"core file size +1 +1 ", seen) or seen.endswith("\n00000000\n")
    assert ["\nLimitCORE=1\n" in unit.read_text() for unit in ROOT.glob("deploy/*.service")] == [True] * 3


def as_release_0_6_0(tmp_path):
    """This chart, with that one's number, guard and lack of jobs."""
    shutil.copytree(CHART, old := tmp_path / "old-chart")
    (old / "Chart.yaml").write_text(
        re.sub(r"ersion: [\d.]+\n", "ersion: 0.6.0\n", (old / "Chart.yaml").read_text())
    )
    (old / "templates/upgrade.yaml").unlink()
    (old / "templates/upgrade-guard.yaml").write_text("""
{{- if ne .Values.stop "all" }}
{{- range list (dict) (dict "helm.sh/hook" "pre-rollback" "helm.sh/hook-delete-policy" "hook-failed") }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: layerfold-image-changes-only-with-stop-all, annotations: {{ toJson . }}}
immutable: true
data: {runs: "layerfold 0.6.0 from layerfold:0"}
{{- end }}
{{- end }}
""")
    return old


def test_release_0_6_0_is_left_only_once_every_server_has_gone(kubernetes, tmp_path):
    def install_the_old(stop):
        values = f"--set=image=layerfold:0,stop={stop}", f"--set-file=hosts={release.folder}/hosts.toml"
        kubernetes.run("helm", "upgrade", "--install", "layerfold", old, "-n=fl", *values)

    add_machines(kubernetes, "a", 2)
    release, old = Release(kubernetes, "fl", certs(tmp_path, **hosts())), as_release_0_6_0(tmp_path)
    install_the_old("none")
    release.pods(5)
    eventually(lambda: len(machines(release, "aggregator")) == 2)
    claims = {one["metadata"]["uid"] for one in release.get("pvc").values()}
    for stop in "none", "aggregators":
        assert "stops every server first" in release.refusal(f"stop={stop}")

    install_the_old("aggregators")
    assert [one["spec"]["replicas"] for one in release.get("statefulsets").values()] == [0, 0, 1, 1, 1]
    assert (backups := release.get("cronjobs")["layerfold-backup"]["spec"])["suspend"]
    assert backups["jobTemplate"]["spec"]["template"]["spec"]["containers"][0]["args"][3:] == ["--keep=8"]
    install_the_old("all")
    draining = release.pods(2)  # Those on a machine stay until its kubelet says that they have ended.
    assert "aggregator-1 still runs layerfold:0" in release.refusal()

    assert kubernetes.attempt("kubectl", "delete", "pods", *draining, "--force", "-n", "fl").returncode == 0
    release.install()
    assert {pod["spec"]["containers"][0]["image"] for pod in release.pods(5).values()} == {"layerfold:1"}
    for _ in range(2):
        assert (
            "only-with-stop-all" in kubernetes.attempt("helm", "rollback", "layerfold", "1", "-n=fl").stderr
        )
    assert "layerfold:0" not in json.dumps(release.get("statefulsets"))
    assert release.get("configmaps"), "no server starts without it"
    kubernetes.run("helm", "rollback", "layerfold", "4", "-n=fl", "--no-hooks")
    assert release.get("configmaps")
    release.install("stop=all")
    assert not release.get("configmaps")
    kubernetes.run("helm", "uninstall", "layerfold", "-n", "fl")
    left = [one["metadata"] for one in release.get("pvc").values()]
    assert {one["uid"] for one in left if "deletionTimestamp" not in one} == claims and len(claims) == 4


def test_no_server_starts_from_another_releases_image_or_beside_0_6_0(kubernetes, tmp_path):
    def start(path=PATH):
        (one,) = release.with_env(release.get("statefulsets")["storage-1"]["spec"]["template"]["spec"])[
            "containers"
        ]
        env = {each["name"]: each["value"] for each in one["env"]} | {"PATH": path}
        done = subprocess.run([*one["command"], "true"], env=env, capture_output=True, text=True)
        return done.stderr if done.returncode else "started"

    def apply(chart):
        options = (
            "-n=fl",
            "--no-hooks",
            "--set=image=layerfold:1",
            f"--set-file=hosts={release.folder}/hosts.toml",
        )
        text = kubernetes.run("helm", "template", "layerfold", chart, *options)
        kubernetes.attempt("kubectl", "apply", "-n=fl", "-f", "-", text=text)

    release = Release(kubernetes, "fl", certs(tmp_path, **hosts()))
    apply(as_release_0_6_0(tmp_path))
    apply(CHART)
    assert "the cluster runs layerfold 0.6.0" in start()
    kubernetes.attempt("kubectl", "delete", "configmaps", "--all", "-n=fl")
    apply(CHART)
    assert start() == "started"

    (under_the_same_tag := tmp_path / "layerfold").write_text("#!/bin/sh\necho layerfold 99.0.0\n")
    under_the_same_tag.chmod(0o755)
    assert "the image has layerfold 99.0.0," in start(f"{tmp_path}:{PATH}")


def test_the_charts_job_replaces_one_pod_at_a_time_and_stops_at_a_broken_one(kubernetes, tmp_path):
    release, broken = on_three_sites(kubernetes, tmp_path), {"layerfold:2"}
    (account := tmp_path / "account").mkdir()
    server = json.loads(kubernetes.kubeconfig.read_text())["clusters"][0]["cluster"]
    shutil.copy(server["certificate-authority"], account / "ca.crt")
    (account / "namespace").write_text("fl")
    (account / "token").write_text(release.kubectl("create", "token", "layerfold-upgrade"))

    def images():
        return Counter(pod["spec"]["containers"][0]["image"] for pod in release.pods(5).values())

    def sets():
        return release.get("statefulsets").values()

    def as_a_kubelet():
        """Ends and starts pods. Returns how many were not ready."""
        pods, away = release.get("pods"), 0
        for name, pod in pods.items():
            if "deletionTimestamp" in pod["metadata"]:
                kubernetes.attempt("kubectl", "delete", "pod", name, "--force", "-n=fl")
            elif "nodeName" in pod["spec"] and pod["status"]["phase"] != "Running":
                kubernetes.report(
                    "fl", name, "198.51.100.1", pod["spec"]["containers"][0]["image"] not in broken
                )
            ready = [one["status"] for one in pod["status"].get("conditions", ()) if one["type"] == "Ready"]
            away += ready != ["True"] or "deletionTimestamp" in pod["metadata"]
        return away + 5 - len(pods)

    def run_the_job(wait_s, most_away=1):
        hooks = yaml.safe_load_all(kubernetes.run("helm", "get", "hooks", "layerfold", "-n=fl"))
        jobs = {one["metadata"]["annotations"]["helm.sh/hook"]: one for one in hooks if one}
        assert jobs.keys() == {"pre-upgrade,pre-rollback", "post-upgrade,post-rollback"}
        for job in jobs.values():
            kubernetes.run("kubectl", "create", "--dry-run=server", "-n=fl", "-f-", text=json.dumps(job))
        (own,) = jobs["post-upgrade,post-rollback"]["spec"]["template"]["spec"]["containers"]
        here = f"--account={account}", f"--api={server['server']}", f"--wait={wait_s}"
        with subprocess.Popen(
            [*own["args"], *here],
            env={"PATH": PATH},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as running:
            try:
                while running.poll() is None:
                    assert as_a_kubelet() <= most_away
            finally:
                running.kill()
            return running.stdout.read()

    eventually(lambda: not as_a_kubelet())
    eventually(lambda: [one["status"]["disruptionsAllowed"] for one in release.get("pdb").values()] == [1, 1])
    release.install("image=layerfold:2")
    while "storage-1 is not ready again" not in (said := run_the_job(3)):
        assert "has not taken up" in said
    eventually(lambda: as_a_kubelet() and images() == {"layerfold:1": 4, "layerfold:2": 1})

    kubernetes.run("helm", "rollback", "layerfold", "1", "-n=fl", "--no-hooks")
    assert run_the_job(180).count("replaced") == 1 and images() == {"layerfold:1": 5}

    release.install("image=layerfold:3")
    assert run_the_job(180).count("replaced") == 5 and images() == {"layerfold:3": 5}
    assert "replaced" not in run_the_job(180)

    release.install("image=layerfold:2")  # As after an install with a mistyped image: no pod has ever run.
    eventually(
        lambda: all(one["status"]["observedGeneration"] == one["metadata"]["generation"] for one in sets())
    )
    release.kubectl("delete", "pods", "-l", "layerfold/server", "--wait=false")
    eventually(
        lambda: as_a_kubelet() == 5 and len(release.get("pods")) == 5 and images() == {"layerfold:2": 5}
    )
    release.install("image=layerfold:4")
    assert run_the_job(180, most_away=5).count("replaced") == 5 and images() == {"layerfold:4": 5}
    eventually(lambda: not as_a_kubelet())


def test_each_pod_has_only_its_own_keys(kubernetes, tmp_path):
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
    (inner := folder / "hosts/aggregator-1/public").mkdir()
    refused = kubernetes.attempt(CHART.parent / "secrets.sh", folder, "-n", "fl")
    assert refused.returncode and str(inner) in refused.stderr
    inner.rmdir()
    inner.symlink_to(folder / "operator/ca.crt")
    release.put_secrets()

    everything = "image=layerfold:1,operator.enabled=true,prometheus.enabled=true"
    options = CHART, "--set", everything, f"--set-file=hosts={folder}/hosts.toml"
    kubernetes.run("helm", "lint", CHART)
    kubernetes.run("helm", "lint", "--strict", *options)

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
    pods = {
        host: {"spec": release.with_env(pod["spec"]), "namespace": "fl", "secrets": secrets}
        for host, pod in found.items()
    }
    for name, place in places.items():
        settings = place / "holder.toml"
        settings.write_text(tomli_w.dumps(read_toml(settings) | trust | {"name": name}))
        (own := Release(kubernetes, name, place)).install("holder.enabled=true")
        pods[place.name] = {
            "spec": own.with_env(own.pods(1)["holder-0"]["spec"]),
            "namespace": name,
            "secrets": own.get("secrets"),
        }

    (tmp_path / "pods.json").write_text(json.dumps({"pods": pods, "pins": pins}))
    play = [*network.ENTER, sys.executable, "-m", "tests.deploy.play", tmp_path]
    said = subprocess.check_output(play, cwd=ROOT, env=os.environ | {"PATH": PATH}, text=True, timeout=500)
    assert "The backup is whole" in said
